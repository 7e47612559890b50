#include "memory/replica/feed/changes.h"

#include "protocol/log/entries.h"

namespace weir::replica {
namespace {

using wire::FeedPlace;

class ChangeFinder {
 public:
  enum class Step : uint8_t { kGoOn, kStop, kMalformed, kOtherHistory };

  explicit ChangeFinder(const wire::ReadFeed& read) : read_(read) {
    found_.next = read.from;
    found_.entries.Reserve(std::min(
        {read.size_wanted, read.to - read.from.position, uint64_t{wire::ReadFeed::kSizeMax}}));
  }

  Position position() const { return found_.next.position; }
  Changes Take() { return std::move(found_); }

  Step Visit(const log::Record& record) {
    if (record.start() == FeedPlace::kSealed) return FollowLink(record.body());
    if (position() == read_.from.position) {
      const std::optional<uint64_t> mark = read_.CheckMarks([&](uint64_t given) {
        return given == record.end().checksum || record.Follows(0, {position(), given});
      });
      if (!mark) return Step::kOtherHistory;
      found_.next.mark = *mark != 0 ? *mark : record.end().checksum.value;
      if (position() == read_.to) return Step::kStop;
    }
    if (const auto& until = read_.until; until && until->stream == found_.next.stream &&
                                         position() < until->position &&
                                         until->position < record.end().position) {
      return Step::kOtherHistory;
    }
    found_.next.mark = record.end().checksum;
    found_.checksum = 0;
    if (record.kind() == log::Kind::kSeal) {
      // A link is the same in many histories. So a reader rests before the seal, and passes both
      // in one call.
      if (position() == read_.from.position) found_.next.position = FeedPlace::kSealed;
      return Step::kStop;
    }
    Step step = Step::kGoOn;
    if (log::HoldsEntries(record.kind())) step = VisitEntries(record);
    if (record.kind() == log::Kind::kClear) step = VisitClear(record);
    if (record.kind() == log::Kind::kTime) step = VisitTime(record.body());
    if (step != Step::kGoOn) return step;
    found_.next = {found_.next.stream, record.end().position};
    found_.checksum = record.end().checksum;
    if (record.kind() == log::Kind::kSplit) step = FollowSplit(record.body());
    return step == Step::kGoOn && (full() || position() >= read_.to) ? Step::kStop : step;
  }

 private:
  bool full() const {
    return count_ >= read_.count_wanted || found_.entries.size() >= read_.size_wanted;
  }

  // A write's number follows its client's clock, unless the write has a date.
  int64_t TimeOf(const log::Record& record, const log::Write& write, UnixMs sent_at) const {
    const UnixMs time = sent_at != 0 ? sent_at : write.number / (1ms / 1ns);
    return read_.wants_times.value && record.has_dates() ? static_cast<int64_t>(time) : 0;
  }

  void Add(const Change& change, bool is_first = true) {
    wire::FeedEntry entry{change, is_first, position() - read_.from.position,
                          found_.next.write_count};
    if (std::exchange(last_mark_, found_.next.mark) != found_.next.mark) entry.mark = last_mark_;
    Encode(found_.entries, entry);
    ++count_;
  }

  Step VisitEntries(const log::Record& record) {
    log::EntryCoder coder(record.kind());
    uint32_t& had_count = found_.next.write_count;
    Reader reader(record.body());
    for (uint32_t index = 0; !reader.done(); had_count = std::max(had_count, ++index)) {
      if (full()) return Step::kStop;
      log::Entry entry;
      if (!coder.Get(reader, entry)) return Step::kMalformed;
      const bool may_stop =
          read_.passes_links.value != true && entry.is_linked() && index >= had_count;
      if (may_stop && LocksKeys(entry)) return StopAtLink();
      bool is_first = true;
      for (uint32_t i = 0; i < entry.write.mutation_count; ++i) {
        log::Mutation mutation;
        if (!reader(mutation)) return Step::kMalformed;
        if (index < had_count || !read_.interval.Contains(mutation.key)) continue;
        if (may_stop) return StopAtLink();
        Add({.kind = mutation.value ? Change::Kind::kPut : Change::Kind::kErase,
             .key = mutation.key,
             .value = mutation.value.value_or(""),
             .expires_at_ms = static_cast<int64_t>(mutation.deadline),
             .written_at_ms = TimeOf(record, entry.write, entry.sent_at)},
            std::exchange(is_first, false));
      }
    }
    return Step::kGoOn;
  }

  // The transaction may be acknowledged before its changes are here, so later writes may come
  // first.
  bool LocksKeys(const log::Entry& entry) const {
    log::Intent intent;
    return entry.kind == log::Entry::Kind::kOpen && Decode(entry.bodies, intent) &&
           std::ranges::any_of(intent.locks, [this](const log::Lock& lock) {
             return lock.mode != log::Lock::Mode::kRead && read_.interval.Contains(lock.key);
           });
  }

  Step StopAtLink() {
    found_.at_link = true;
    return Step::kStop;
  }

  Step VisitClear(const log::Record& record) {
    log::Clear clear;
    if (!Decode(record.body(), clear)) return Step::kMalformed;
    const Bounds keys = clear.keys.Intersect(read_.interval);
    if (keys.empty()) return Step::kGoOn;
    Add({.kind = Change::Kind::kEraseRange,
         .key = keys.start,
         .end = keys.end,
         .written_at_ms = TimeOf(record, clear.write, clear.sent_at.value)});
    return Step::kGoOn;
  }

  Step VisitTime(std::string_view body) {
    log::Time tick;
    if (!Decode(body, tick)) return Step::kMalformed;
    AddExpiry(tick.time);
    return Step::kGoOn;
  }

  void AddExpiry(UnixMs time) {
    Add({.kind = Change::Kind::kExpire,
         .key = read_.interval.start,
         .end = read_.interval.end,
         .expires_at_ms = static_cast<int64_t>(time)});
  }

  // The upper part's stream has its range's id.
  Step FollowSplit(std::string_view body) {
    log::Split split;
    if (!Decode(body, split) || split.child == 0) return Step::kMalformed;
    if (split.key <= read_.interval.start) {
      found_.next.stream = split.child;
      found_.next.mark = FeedPlace::MarkAfter(split.child, found_.checksum);
    } else if (read_.interval.Contains(split.key)) {
      found_.split_stream = split.child;
      found_.split_key = split.key;
    } else {
      return Step::kGoOn;
    }
    return Step::kStop;
  }

  Step FollowLink(std::string_view body) {
    FeedPlace behind_join;
    UnixMs time = 0;
    if (!Decode(body, behind_join.stream, behind_join.position, behind_join.write_count, time))
      return Step::kMalformed;
    if (time != 0) AddExpiry(time);
    found_.next = behind_join;
    return Step::kStop;
  }

  const wire::ReadFeed& read_;
  Changes found_;
  uint64_t count_ = 0;
  uint64_t last_mark_ = read_.from.mark;  // Of the entries.
};

}  // namespace

absl::StatusOr<Changes> FindChanges(const wire::ReadFeed& read,
                                    std::span<const std::string_view> runs) {
  using Step = ChangeFinder::Step;
  ChangeFinder finder(read);
  for (std::string_view run : runs) {
    while (const std::optional<log::Record> record = log::Record::Peek(run)) {
      run.remove_prefix(record->bytes().size());
      if (record->start() != finder.position()) continue;
      const Step step = finder.Visit(*record);
      if (step == Step::kStop) return finder.Take();
      if (step == Step::kOtherHistory) return absl::InvalidArgumentError("the mark does not fit");
      if (step == Step::kMalformed) return absl::DataLossError("a kept record is malformed");
    }
  }
  if (finder.position() == read.from.position) {
    return absl::InvalidArgumentError("the cursor names no place in the log");
  }
  return finder.Take();
}

std::string LinkRecord(const FeedPlace& behind_join, UnixMs time) {
  Buffer bytes;
  bytes.Extend(log::Record::kHeaderSize);
  Encode(bytes, behind_join.stream, behind_join.position, behind_join.write_count, time);
  return std::string(
      log::Record::Close(bytes, 0, {FeedPlace::kSealed}, log::Kind::kFeed, {}).bytes());
}

}  // namespace weir::replica
