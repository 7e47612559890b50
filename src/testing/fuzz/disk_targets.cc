// A memory node starts on the sample's files, with some of their spans replaced.

#include "common/base/check.h"
#include "protocol/log/write_coder.h"
#include "testing/fuzz/sample.h"
#include "testing/fuzz/target.h"

namespace weir::fuzz {
namespace {

struct Sample {
  const Files files = WriteSample();
  const uint64_t journal_end = StoredNode(files).node().journal->durable_end();
};

const Sample& TheSample() {
  static const Sample sample;
  return sample;
}

std::vector<Span> SpansNamed(std::initializer_list<std::string_view> prefixes) {
  std::vector<Span> spans = SpansOf(TheSample().files);
  std::erase_if(spans, [&](const Span& span) {
    return std::ranges::none_of(prefixes, [&](auto one) { return span.file.starts_with(one); });
  });
  return spans;
}

const std::vector<Span>& AllSpans() {
  static const std::vector<Span> spans = SpansNamed({""});
  return spans;
}

const std::vector<Span>& JournalSpans() {
  static const std::vector<Span> spans = SpansNamed({"journal-", "extent"});
  return spans;
}

const std::vector<Span>& SortedSpans() {
  static const std::vector<Span> spans = SpansNamed({"sorted-", "range-0", "scrub-place"});
  return spans;
}

Inputs SeedsOf(const std::vector<Span>& spans, size_t first_number = 0) {
  Inputs seeds;
  for (const Span& span : spans) {
    seeds.push_back(InputOf({static_cast<uint16_t>(first_number + seeds.size()), span.bytes}));
  }
  return seeds;
}

// The file keeps its size.
void Overwrite(std::string& file, const Span& span, std::string_view bytes) {
  const size_t size = file.size();
  std::string padded(bytes);
  padded.resize(std::max(bytes.size(), span.bytes.size()));
  file.replace(std::min(span.offset, size), padded.size(), padded).resize(size);
}

// Whatever a node has accepted, it can work on, and start from again.
void Exercise(StoredNode& node) {
  for (const RangeId range : node.ranges()) {
    replica::Replica& replica = node.replica(range);
    node.Read(range).IgnoreError();
    replica.Fence({.range = range, .epoch = replica.promised() + 1, .take_over = true});
    if (!replica.failure().empty()) continue;
    replica.contents()->tree().MiddleKey();
    replica.Summary();
    const std::string key =
        std::max<std::string>(replica.contents()->state().range.bounds.start, "t/b");
    node.Write(range, key, "more");
    node.Flush(range);
    if (!replica.failure().empty() || !replica.Inspect({}, 0).can_merge) continue;
    store::Tree& tree = replica.contents()->tree();
    const Position end = replica.contents()->applied();
    replica.Absorb({end, end});
    store::Complete(tree, tree.PlanSweep()).IgnoreError();
    node.Read(range).IgnoreError();
    node.Log(range, log::Kind::kSplit, Encoded(log::Split{key + "x", 0}));
    node.Log(range, log::Kind::kJoin, Encoded(log::Join{"", 1, Encoded(log::RetryTable::Image{})}));
  }
  for (int step = 0; step < 4; ++step) node.node().engine->ScrubNext(/*save_place=*/false);
  node.Run(5ms);
  WEIR_CHECK(StoredNode(node.files()).started().ok());
}

// With checksums that hold, files may say anything, so there is no right answer.
template <auto Spans>
void RunMended(std::string_view input) {
  Files files = TheSample().files;
  for (const Part& part : PartsOf(input)) {
    const Span& span = Spans()[part.number % Spans().size()];
    Overwrite(files.at(span.file), span, part.bytes);
  }
  MendChecksums(files, TheSample().files);
  StoredNode node(files);
  if (node.started().ok()) Exercise(node);
}

// Parts from these numbers on cut the span's file short, or remove it.
constexpr size_t kCutNumber = 0x4000;
constexpr size_t kRemoveNumber = 0x8000;

// The node starts, and each replica is right or knows that it may not be.
void RunDamage(std::string_view input) {
  Files files = TheSample().files;
  for (const Part& part : PartsOf(input)) {
    const Span& span = AllSpans()[part.number % kCutNumber % AllSpans().size()];
    if (part.number >= kRemoveNumber) files.erase(span.file);
    if (!files.contains(span.file)) continue;
    std::string& file = files.at(span.file);
    if (part.number < kCutNumber) Overwrite(file, span, part.bytes);
    if (part.number >= kCutNumber) file = file.substr(0, span.offset + part.bytes.size());
  }
  StoredNode node(files, StoredNode::kOptions, TheSample().journal_end);
  // A whole small file in the place of another is a mistake rather than damage.
  if (!node.started().ok()) return WEIR_CHECK(input.find("Wsml") != std::string_view::npos);
  for (const RangeId range : node.ranges()) {
    const absl::StatusOr<Rows> rows = node.Read(range);
    WEIR_CHECK(rows.ok() || absl::IsDataLoss(rows.status()));
    if (!rows.ok() || node.replica(range).standing() == wire::Standing::kForgetful) continue;
    Rows written = SampleRows();
    std::erase_if(written,
                  [&](const auto& row) { return (row.first < "t/m") != (range == kSampleRange); });
    WEIR_CHECK(*rows == written);
  }
  Exercise(node);
}

Inputs DamageSeeds() {
  Inputs seeds = SeedsOf(AllSpans());
  for (size_t i = 0; i < AllSpans().size(); ++i) {
    if (i > 0 && AllSpans()[i].file == AllSpans()[i - 1].file) continue;
    seeds.push_back(InputOf({static_cast<uint16_t>(kCutNumber + i), "some bytes"}));
    seeds.push_back(InputOf({static_cast<uint16_t>(kRemoveNumber + i), "some bytes"}));
  }
  return seeds;
}

// Each part is the kind and the body of a further record. A restart must change nothing.
void RunLog(std::string_view input) {
  StoredNode node(TheSample().files);
  for (const Part& part : PartsOf(input)) {
    if (!node.replica(kSampleRange).failure().empty()) break;
    node.Log(kSampleRange, static_cast<log::Kind>(part.number), part.bytes);
    if (part.number > UINT8_MAX) node.Flush(kSampleRange);
  }
  node.Run(2ms);
  StoredNode next(node.files());
  WEIR_CHECK(next.started().ok());
  for (const RangeId range : node.ranges()) {
    WEIR_CHECK(next.replica(range).contents() != nullptr);
    const absl::StatusOr<Rows> rows = node.Read(range);
    WEIR_CHECK(rows.ok() && rows == next.Read(range));
    WEIR_CHECK(node.replica(range).contents()->state().Serialize() ==
               next.replica(range).contents()->state().Serialize());
  }
  Exercise(next);
}

Inputs LogSeeds() {
  Buffer writes;
  log::WriteCoder coder;
  for (const log::Write& write : {log::Write{5, 40, 2, "", 1}, {6, 39, 9, "\x02", 1}}) {
    coder.Put(writes, write);
    Encode(writes, log::Mutation{"t/e", write.outcomes, write.outcomes.size() * 5000});
  }
  Buffer entries;
  log::EntryCoder entry_coder(log::Kind::kEntries);
  const std::string intent =
      Encoded(log::Intent{8, "h", 5, 42, 1, {{"t/e", log::Lock::Mode::kAdd, -3, 0}}});
  const std::string delivery = Encoded(Encoded(log::Delivery{9, "t/e", "steps"}));
  entry_coder.Put(entries, {.kind = log::Entry::Kind::kOpen, .bodies = intent});
  entry_coder.Put(entries,
                  {.kind = log::Entry::Kind::kDecide, .write = {5, 43}, .bodies = delivery});
  const std::string opening(entries.view());
  entry_coder.Put(entries, {.kind = log::Entry::Kind::kForget, .id = 9});
  entry_coder.Put(entries,
                  {.kind = log::Entry::Kind::kClose, .write = {.mutation_count = 1}, .id = 8});
  Encode(entries, log::Mutation{"t/e", "4"});
  const log::RetryTable::Image retries{4, {{6, 5, {{7, "x"}}}}};
  const auto seed = [](log::Kind kind, std::string_view body) {
    return InputOf({static_cast<uint8_t>(kind), body});
  };
  using enum log::Kind;
  return {
      seed(kStart, Encoded(log::Start{3})),
      seed(kWrites, writes.view()),
      seed(kSplit, Encoded(log::Split{"t/c", 12})),
      seed(kHorizon, Encoded(log::Horizon{20})),
      seed(kComplete, ""),
      seed(kSwap, Encoded(log::Replicas{{"memory-0", "memory-1", "memory-2", "memory-3"}})),
      seed(kReplicas, Encoded(log::Replicas{{"memory-0", "memory-3"}})),
      seed(kPin, Encoded(log::Pin{78, 9000, {"t/b", "t/e"}, 1'000'000, 60'000})),
      seed(kUnpin, Encoded(log::Unpin{77})),
      seed(kSeal, ""),
      seed(kLevel, Encoded(log::Level{1})),
      seed(kWrites, writes.view()) + seed(kTime, Encoded(log::Time{5000})),
      seed(kLevel, Encoded(log::Level{log::kTransactionsLevel})) + seed(kEntries, entries.view()),
      seed(kLevel, Encoded(log::Level{log::kTransactionsLevel})) + seed(kEntries, opening) +
          seed(kSplit, Encoded(log::Split{"t/c", 12})),
      seed(kClear, Encoded(log::Clear{{5, 41}, {"t/b", "t/e"}})),
      seed(kIdentity, Encoded(log::Identity{"memory-0", 5, 6})),
      seed(kJoin, Encoded(log::Join{"x", 1, Encoded(retries),
                                    Encoded(std::string("t/n"), std::string("1"))}))};
}

}  // namespace

std::vector<Target> DiskTargets() {
  return {{"log", 1000, LogSeeds, RunLog},
          {"damage", 1000, DamageSeeds, RunDamage},
          {"journal", 1000, [] { return SeedsOf(JournalSpans()); }, RunMended<JournalSpans>},
          {"sorted_files", 2000, [] { return SeedsOf(SortedSpans()); }, RunMended<SortedSpans>},
          PackedFileTarget()};
}

}  // namespace weir::fuzz
