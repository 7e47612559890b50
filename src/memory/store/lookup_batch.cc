#include "memory/store/lookup_batch.h"

#include "common/base/check.h"
#include "common/base/hash.h"
#include "memory/store/memtable/memtables.h"
#include "memory/store/merge/run_cost.h"

namespace weir::store {
namespace {

class RunsLookup final : public ColdLookup {
 public:
  RunsLookup(LookupSources sources, RunSearch search, std::string_view key)
      : sources_(std::move(sources)), search_(std::move(search)), key_(key) {}
  ~RunsLookup() override {
    if (const size_t count = search_.false_match_count()) {
      sources_.reports->run_cost += count * RunCost::kDiskRead;
    }
  }

  Step Advance() override {
    Step step;
    const absl::Status found = Find(step);
    if (found != WouldBlock()) return step;
    step.block_size = reader_.missed_size();
    step.read = reader_.RequestMissed();
    return step;
  }

  absl::StatusOr<Step> Run() override {
    reader_ = BlockReader(Access::kBlocking);
    Step step;
    WEIR_TRY(Find(step));
    return step;
  }

 private:
  absl::Status Find(Step& step) {
    Record found;
    WEIR_TRY(search_.Find(key_, sources_.at, reader_, found));
    const Lookup shown = sources_.Shown(found);
    step = {true, shown.value, shown.deadline};
    return absl::OkStatus();
  }

  const LookupSources sources_;
  RunSearch search_;
  const std::string key_;
  BlockReader reader_{Access::kResident};
};

}  // namespace

Lookup LookupSources::Find(RunSearch& search, std::string_view key, BlockReader& reader) const {
  Record found;
  const bool resident = search.Find(key, at, reader, found).ok();
  if (search.probed_count() > 0) reports->run_cost += search.probed_count() * RunCost::kFilterProbe;
  if (resident) return Shown(found);
  return {.cold = std::make_unique<RunsLookup>(*this, std::move(search), key)};
}

size_t LookupBatch::Add(std::string_view key) {
  WEIR_CHECK(!full());
  Item& item = items_[size_];
  item.key = key;
  item.hash = Hash(key);
  return size_++;
}

// Each loop takes one dependent cache miss for all. Only the last one decides anything.
void LookupBatch::Begin(Memtables& memtables, LookupSources sources, Answer answer) {
  const size_t first = std::exchange(begun_count_, size_);
  if (first == size_) return;
  const LookupSources& kept = sources_.emplace_back(std::move(sources));
  PrefetchBurst burst;
  const auto settle = [&](size_t number, bool missed) {
    Item& item = items_[number];
    if (const Entry* entry = memtables.Find(item.key, item.hash, kept.at, missed)) {
      Lookup found = kept.Shown(entry->record());
      return answer(number, found);
    }
    item.source = sources_.size() - 1;
    item.search.emplace(*kept.files, item.key, item.hash).Step(item.key, burst);
    in_files_.Add(number);
  };

  const MemtableIndex* const index = memtables.BeginSearches(size_ - first);
  if (index != nullptr) {
    for (size_t i = first; i < size_; ++i) index->PrefetchRoute(items_[i].hash);
    for (size_t i = first; i < size_; ++i) index->PrefetchSlot(items_[i].hash, burst);
    burst.Issue();
  }
  Numbers likely;
  std::array<uint32_t, kSizeMax> guesses;
  for (size_t i = first; i < size_; ++i) {
    const std::optional<uint32_t> guess =
        index != nullptr ? index->Guess(items_[i].hash) : std::nullopt;
    guesses[i] = guess.value_or(0);
    guess ? likely.Add(i) : settle(i, /*missed=*/true);
  }
  if (index == nullptr) return;
  for (const size_t i : likely) burst.Add(index->EntryOf(guesses[i]));
  burst.Issue();
  for (const size_t i : likely) {
    if (const Entry* entry = index->EntryOf(guesses[i])) burst.Add(entry->bytes());
  }
  burst.Issue();
  for (const size_t i : likely) settle(i, /*missed=*/false);
}

void LookupBatch::Finish(Answer answer) {
  WEIR_CHECK(begun_count_ == size_);
  for (Numbers going = in_files_; going.count > 0;) {
    PrefetchBurst burst;
    Numbers rest;
    for (const size_t number : going) {
      if (Item& item = items_[number]; item.search->Step(item.key, burst)) rest.Add(number);
    }
    going = rest;
  }
  for (const size_t number : in_files_) {
    Item& item = items_[number];
    Lookup found = sources_[item.source].Find(*item.search, item.key, reader_);
    answer(number, found);
    item.search.reset();
  }
  reader_.Release();
  sources_.clear();
  size_ = begun_count_ = in_files_.count = 0;
}

}  // namespace weir::store
