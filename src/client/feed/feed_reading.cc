#include "client/feed/feed_reading.h"

#include "client/feed/feed_opening.h"
#include "client/reads/snapshot.h"
#include "client/reads/snapshot_id.h"

namespace weir::client {
namespace {

using wire::ReadFeed;

constexpr size_t kPageSize = 2 * kMiB;
constexpr size_t kChangeSizeGuess = 256;
constexpr size_t kBacklogGuess = 16 * kKiB;
constexpr size_t kCallCountMax = 128;
// A reader that waits asks again after a quarter of the time that it has waited.
constexpr Duration kPauseMin = 5ms;
constexpr Duration kPauseMax = 50ms;
constexpr Duration kConfirmationPeriod = 1s;

constexpr Status kPastUntil{Status::Code::kInvalid, wire::kPastUntil};

// A page of a batch looks on when it has none left.
size_t RoomBelow(size_t limit, size_t used) { return used < limit ? limit - used : 1; }

}  // namespace

FeedReading::FeedReading(Reads& reads, FeedCursor cursor, std::optional<FeedCursor> until,
                         const FeedRead& read, Allowance::Share share, FeedCallback done)
    : reads_(reads),
      cursor_(std::move(cursor)),
      goal_(!read.until && cursor_.has_goal() ? Goal::kOfCursor : Goal::kOfCaller),
      limit_(read.limit),
      began_(reads.loop().ExactNow()),
      deadline_(began_ + read.wait),
      share_(std::move(share)),
      done_(std::move(done)),
      poll_(reads, cursor_.interval(), [this] { BeginRound(); }),
      pause_(reads.loop(), [this] { PollAgain(); }) {
  if (until) ReadUntil(std::move(*until));
  if (goal_ == Goal::kOfCaller && is_in_batch()) cursor_.goal->clear();
}

void FeedReading::ReadUntil(FeedCursor until) {
  until_ = std::move(until);
  is_last_ = true;
  poll_.heads().clear();
  for (const FeedCursor::Part& part : until_->parts) poll_.heads()[part.place.stream] = part.place;
}

void FeedReading::OpenGoal() {
  auto on_opened = [this](Status status, std::string_view text) {
    if (!status.ok()) return Fail(status);
    FeedCursor goal;
    if (const Status validity = goal.Parse(text); !validity.ok()) return Fail(validity);
    cursor_.goal = text;
    goal_ = Goal::kFresh;
    ReadUntil(std::move(goal));
    BeginRound();
  };
  const Bounds interval = cursor_.interval();
  reads_.Add<FeedOpening>(interval, 0, share_.Another(SizeOf(interval)), on_opened).Start();
}

void FeedReading::Start() {
  if (!until_) return is_in_batch() ? OpenGoal() : poll_.Start(FeedPoll::Purpose::kLook);
  reads_.loop().Post(lifetime_.Guard([this] {
    CheckRights();
    BeginRound();
  }));
}

// The other calls name one part each. This one goes to an owner that the reader needs anyway.
void FeedReading::CheckRights() {
  const auto behind = std::ranges::find_if(
      cursor_.parts, [this](const FeedCursor::Part& part) { return BacklogOf(part) > 0; });
  const Bounds& keys = (behind != cursor_.parts.end() ? *behind : cursor_.parts.front()).keys;
  awaits_rights_ = true;
  reads_.Ask(LeadingKey(keys, /*reverse=*/false), wire::PollFeed{.interval = cursor_.interval()},
             lifetime_.Guard([this](const auto& result, Link* /*link*/) {
               awaits_rights_ = false;
               result.code == rpc::Code::kDenied ? Fail(ToStatus(result.code, result.detail))
                                                 : Advance();
             }));
}

bool FeedReading::IsTimeUp() const {
  const Instant now = reads_.loop().now();
  return now >= deadline_ || (has_moved_ && now >= began_ + kMovedCursorWaitMax);
}

void FeedReading::PollAgain() {
  const Instant now = reads_.loop().now();
  is_last_ = IsTimeUp();
  const bool confirms = is_last_ || now >= confirmed_at_ + kConfirmationPeriod;
  if (confirms) confirmed_at_ = now;
  poll_.Start(confirms ? FeedPoll::Purpose::kConfirm : FeedPoll::Purpose::kLook);
}

Position FeedReading::HeadOf(const FeedCursor::Part& part) const {
  const auto found = poll_.heads().find(part.place.stream);
  // A head from before a seal says nothing about the stream that took the keys.
  const bool is_known =
      found != poll_.heads().end() && (until_ || part.place.position != wire::FeedPlace::kSealed);
  return is_known ? found->second.position : ReadFeed::kCommitPoint;
}

std::optional<wire::FeedPlace> FeedReading::UntilOf(const FeedCursor::Part& part) const {
  if (!until_) return std::nullopt;
  const auto found = poll_.heads().find(part.place.stream);
  return found != poll_.heads().end() ? found->second
                                      : until_->parts[until_->IndexOf(part.keys.start)].place;
}

uint64_t FeedReading::BacklogOf(const FeedCursor::Part& part) const {
  const Position head = HeadOf(part);
  if (head == ReadFeed::kCommitPoint) return kBacklogGuess;
  if (until_ && head == part.place.position) {
    // Only an owner can tell whether two marks are of one history.
    const uint64_t mark = poll_.heads().at(part.place.stream).mark;
    return mark != 0 && mark != part.place.mark ? 1 : 0;
  }
  return head - std::min(head, part.place.position);
}

// A part has caught up only if it is at the very place that its owner names. If it is not behind
// either, it needs a call of its own, in which a confirmed owner judges it.
void FeedReading::ForgetDoubtfulHeads() {
  for (const FeedCursor::Part& part : cursor_.parts) {
    const auto found = poll_.heads().find(part.place.stream);
    if (found != poll_.heads().end() && found->second.position <= part.place.position &&
        found->second != part.place) {
      poll_.heads().erase(found);
    }
  }
}

void FeedReading::BeginRound() {
  if (const auto& denial = poll_.denial()) return Fail(ToStatus(rpc::Code::kDenied, *denial));
  if (!until_) ForgetDoubtfulHeads();
  part_count_ = cursor_.parts.size();
  turn_count_ = served_count_ = taken_count_ = 0;
  for (const Call& call : calls_) share_.Shrink(call.bytes.size());
  calls_.clear();
  // Among thousands of parts, one turn each would not keep up with a hot range.
  busiest_.reset();
  uint64_t largest = ReadFeed::kSizeMax;
  for (size_t i = 0; i < part_count_; ++i) {
    const FeedCursor::Part& part = cursor_.parts[i];
    if (until_ && part.place.offset() > std::pair(HeadOf(part), uint32_t{0})) {
      return Fail(kPastUntil);
    }
    if (const uint64_t backlog = BacklogOf(part); backlog > largest) {
      largest = backlog;
      busiest_ = i;
    }
  }
  Advance();
}

void FeedReading::AskMore() {
  const size_t free_size = RoomBelow(kPageSize, size_);
  const size_t room = std::min(
      free_size, std::min(RoomBelow(limit_, changes_.size()), kPageSize) * kChangeSizeGuess);
  while (awaited_size_ < room && calls_.size() - taken_count_ < kCallCountMax) {
    const size_t size_max = std::min(free_size - awaited_size_, ReadFeed::kSizeMax);
    if (calls_.size() == 1 && busiest_ && busiest_ != calls_.front().part) {
      Ask(*busiest_, size_max);
    } else if (!unfinished_.empty()) {
      Ask(unfinished_.front(), size_max);
      unfinished_.pop_front();
    } else if (turn_count_ < part_count_) {
      const size_t part = (cursor_.next + turn_count_) % part_count_;
      const uint64_t backlog = BacklogOf(cursor_.parts[part]);
      if (backlog > 0 && (part != busiest_ || calls_.empty())) {
        Ask(part, std::min(backlog, size_max), turn_count_);
      }
      ++turn_count_;
    } else {
      return;
    }
  }
}

void FeedReading::Ask(size_t part, size_t size_max, std::optional<size_t> turn) {
  const FeedCursor::Part& asked = cursor_.parts[part];
  const Position head = HeadOf(asked);
  const size_t size = std::max<size_t>(std::min(size_max, head - asked.place.position), 1);
  calls_.push_back({part, size, turn});
  awaited_size_ += size;
  const uint64_t count =
      std::min(RoomBelow(limit_, changes_.size()), ReadFeed::kSizeMax / sizeof(Change));
  const ReadFeed request{asked.keys,     asked.place,     asked.since,           head, count, size,
                         UntilOf(asked), {is_in_batch()}, /*wants_times=*/{true}};
  const bool may_be_past = request.until && request.until->stream != asked.place.stream &&
                           !reads_.feed_order().Leads(asked.place, *request.until);
  may_be_past ? Scout(calls_.back(), request, asked.place) : Send(calls_.back(), request);
}

// A stream that `until` does not name had the keys either before it or after, and only the log
// tells which. `passed` has the last place of each stream on the way.
void FeedReading::Scout(Call& call, const ReadFeed& request, const wire::FeedPlace& place,
                        std::vector<wire::FeedPlace> passed) {
  if (!passed.empty() && passed.back().stream == place.stream) passed.pop_back();
  passed.push_back(place);
  const std::string key = LeadingKey(request.interval, /*reverse=*/false);
  const ReadFeed step{.interval = {key, key + '\0'},
                      .from = place,
                      .since = request.since,
                      .count_wanted = ReadFeed::kSizeMax,
                      .size_wanted = ReadFeed::kSizeMax,
                      .until = request.until,
                      .passes_links = {true}};
  auto on_step = [this, &call, request, passed = std::move(passed)](const auto& result,
                                                                    Link* /*link*/) {
    if (!result.ok()) return OnAnswer(call, result);
    const wire::FeedPlace& next = result.reply.next;
    const auto named = poll_.heads().find(next.stream);
    const bool is_named = named != poll_.heads().end();
    if (is_named ? next.offset() > named->second.offset() : result.reply.at_end) {
      return Fail(kPastUntil);
    }
    FeedOrder& order = reads_.feed_order();
    if (!is_named && !order.Leads(next, *request.until)) return Scout(call, request, next, passed);
    for (const wire::FeedPlace& earlier : passed) order.Add(earlier, *request.until);
    Send(call, request);
  };
  reads_.Ask(key, step, lifetime_.Guard(std::move(on_step)));
}

void FeedReading::Send(Call& call, const ReadFeed& request) {
  reads_.Ask(LeadingKey(request.interval, /*reverse=*/false), request,
             lifetime_.Guard(
                 [this, &call](const auto& result, Link* /*link*/) { OnAnswer(call, result); }));
}

void FeedReading::OnAnswer(Call& call, const rpc::Result<ReadFeed::Reply>& result) {
  call.code = result.code;
  result.ok() ? Encode(call.bytes, result.reply) : call.bytes.Append(result.detail);
  share_.Grow(call.bytes.size()) ? Advance() : Fail(Allowance::kExhausted);
}

void FeedReading::Advance() {
  while (!is_full_ && taken_count_ < calls_.size() && calls_[taken_count_].code) {
    const Call& call = calls_[taken_count_++];
    awaited_size_ -= call.size_wanted;
    if (call.code == rpc::Code::kExpired) return Fail({Status::Code::kExpired, call.bytes.view()});
    // The other ranges' changes need not wait for one that is busy.
    if (const Status status = ToStatus(*call.code, call.bytes.view()); !status.ok()) {
      if (status.code != Status::Code::kBusy) return Fail(status);
      failure_ = status;
    } else if (const Status taken = Take(call); !taken.ok()) {
      return Fail(taken);
    }
  }
  if (!is_full_ && failure_.ok()) AskMore();
  if (!awaits_rights_ && (is_full_ || taken_count_ == calls_.size())) EndRound();
}

Status FeedReading::Take(const Call& call) {
  ReadFeed::Reply reply;
  FeedCursor::Part& part = cursor_.parts[call.part];
  std::optional<wire::FeedPlace> cut;
  if (!Decode(call.bytes.view(), reply) || !AddChanges(reply.changes, part.place, cut)) {
    return {Status::Code::kBusy, "an owner sent malformed changes"};
  }
  if (call.turn && (!cut || cut->offset() != part.place.offset())) served_count_ = *call.turn + 1;
  const wire::FeedPlace before = std::exchange(part.place, cut.value_or(reply.next));
  has_moved_ = has_moved_ || part.place != before;
  is_full_ = cut || (!is_in_batch() && (changes_.size() >= limit_ || size_ >= kPageSize));
  if (cut) return {};
  if (reply.at_link.value) {
    is_at_link_ = true;
    return {};
  }
  if (reply.at_end && until_) return kPastUntil;
  if (!reply.at_end && BacklogOf(part) > 0) unfinished_.push_back(call.part);
  if (reply.split_stream != 0) {
    FeedCursor::Part upper = part;
    part.keys.end = upper.keys.start = reply.split_key;
    upper.place.stream = reply.split_stream;
    upper.place.mark = wire::FeedPlace::MarkAfter(reply.split_stream, reply.checksum);
    if (BacklogOf(upper) > 0) unfinished_.push_back(cursor_.parts.size());
    cursor_.parts.push_back(std::move(upper));
  }
  return {};
}

bool FeedReading::AddChanges(std::string_view entries, const wire::FeedPlace& from,
                             std::optional<wire::FeedPlace>& cut) {
  wire::FeedPlace begun = from;  // The transaction under way.
  size_t count_before = changes_.size();
  wire::FeedEntry entry;
  for (Reader reader(entries); !reader.done();) {
    if (!reader(entry) || (!entry.is_first && changes_.size() == count_before)) return false;
    if (entry.is_first) {
      begun = {from.stream, from.position + entry.offset, entry.write_count,
               entry.mark.value_or(begun.mark)};
      count_before = changes_.size();
    } else {
      changes_.back().ends_transaction = false;
      entry.change.written_at_ms = changes_.back().written_at_ms;
    }
    Change& change = entry.change;
    change.ends_transaction = !is_in_batch();
    size_ += sizeof(Change) + change.key.size() + change.value.size() + change.end.size();
    if (count_before > 0 && (changes_.size() >= limit_ || size_ > kPageSize)) {
      changes_.resize(count_before);
      cut = begun;
      break;
    }
    changes_.push_back(change);
  }
  return true;
}

void FeedReading::EndRound() {
  if (!failure_.ok() && (is_in_batch() ? !is_full_ : changes_.empty())) return Fail(failure_);
  const std::string next_key =
      cursor_.parts[(cursor_.next + served_count_) % part_count_].keys.start;
  cursor_.Tidy(next_key);
  if (std::exchange(is_at_link_, false)) {
    cursor_.goal.emplace();
    is_last_ = until_ && changes_.empty();
    if (changes_.empty()) return until_ ? BeginRound() : OpenGoal();
  } else if (is_in_batch() && !is_full_) {
    EndBatch();
  }
  if (!changes_.empty() || is_last_) {
    return End({}, {cursor_.Text(), changes_, is_last_ && !is_full_ && failure_.ok()});
  }
  const Instant now = reads_.loop().now();
  pause_.At(std::min(deadline_, now + std::clamp((now - began_) / 4, kPauseMin, kPauseMax)));
}

// It has no changes if its transactions were aborted, or only read these keys.
void FeedReading::EndBatch() {
  cursor_.goal.reset();
  if (!changes_.empty()) changes_.back().ends_transaction = true;
  if (goal_ == Goal::kOfCaller) return;
  until_.reset();
  is_last_ = goal_ == Goal::kFresh && (!changes_.empty() || IsTimeUp());
}

void FeedReading::Fail(Status status) { End(status, {}); }

void FeedReading::End(Status status, const FeedPage& page) {
  const auto self = reads_.Take(*this);
  share_.Return();
  done_(status, page);
}

}  // namespace weir::client
