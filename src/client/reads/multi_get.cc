#include "client/reads/multi_get.h"

#include "common/base/counter.h"

namespace weir::client {
namespace {

// Lookups in flight. There are more than the least once the values have proved small.
constexpr size_t kUnansweredMin = 256;
constexpr size_t kUnansweredMax = 1024;
constexpr size_t kUnansweredSizeMax = 1 * kMiB;
// An owner has hardly more than this on its way to one client.
constexpr size_t kAbandonedSizeMax = 24 * kMiB;
// With more keys, the snapshot takes all ranges from the least to the greatest.
constexpr size_t kSortedCountMax = 4096;
constexpr size_t kPageSize = 256 * kKiB;
constexpr Status kTooLarge{
    Status::Code::kInvalid,
    "an answer is limited to 64 MiB: page through the keys, fewer at a time"};

Counter conflicts("weir_client_multi_get_conflicts_total",
                  "Reads of keys in several ranges that met a write, and so froze those ranges.");

}  // namespace

MultiGet::MultiGet(Reads& reads, std::span<const std::string_view> keys, bool presence_only,
                   ValueSink* sink, Allowance::Share share, MultiGetCallback done)
    : reads_(reads),
      presence_only_(presence_only),
      sink_(sink),
      share_(std::move(share)),
      done_(std::move(done)) {
  size_t size = 0;
  for (const std::string_view key : keys) size += key.size();
  key_bytes_.Reserve(size);
  keys_.reserve(keys.size());
  for (const std::string_view key : keys) {
    key_bytes_.Append(key);
    keys_.push_back(key_bytes_.view().substr(key_bytes_.size() - key.size()));
  }
  if (keys_.size() <= kSortedCountMax) sorted_keys_ = keys_;
  std::ranges::sort(sorted_keys_);
  const auto [least, greatest] = std::ranges::minmax(keys_);
  snapshot_.emplace(reads, static_cast<Reader&>(*this),
                    Snapshot::Scope{.interval = {std::string(least), std::string(greatest) + '\0'},
                                    .party = reads.party(),
                                    .keys = sorted_keys_,
                                    .watch = keys_.size() <= kUnansweredMin});
}

void MultiGet::OnSnapshot(Status status) {
  if (status.ok()) return AskMore();
  if (status.code != Status::Code::kDenied || !sorted_keys_.empty()) return End(status);
  // The user needs no right to the ranges between its keys.
  sorted_keys_ = keys_;
  std::ranges::sort(sorted_keys_);
  snapshot_->scope().keys = sorted_keys_;
  snapshot_->Take();
}

void MultiGet::AskMore() {
  const size_t answered_count = sunk_count_ + ready_count_;
  const size_t window = std::clamp(
      std::min(answered_count * kUnansweredSizeMax / (values_size_ + 1), 16 * answered_count),
      kUnansweredMin, kUnansweredMax);
  const size_t unanswered_max =
      size_before_round_ == 0 ? window : 1 + arrived_count_ * kUnansweredSizeMax / values_size_;
  while (unanswered_count_ < unanswered_max && !refused_.empty())
    Ask(refused_.extract(refused_.begin()).value());
  while (unanswered_count_ < unanswered_max && sunk_count_ + answers_.size() < keys_.size() &&
         answers_.size() < ready_count_ + window) {
    answers_.emplace_back();
    Ask(sunk_count_ + answers_.size() - 1);
  }
}

const Snapshot::Part& MultiGet::PartOf(size_t index) const {
  return *std::prev(std::ranges::partition_point(
      snapshot_->parts(), [&](const auto& part) { return part.bounds.start <= keys_[index]; }));
}

void MultiGet::Ask(size_t index) {
  ++unanswered_count_;
  reads_.Ask(keys_[index],
             wire::Get{.at = PartOf(index).at,
                       .unchanged = snapshot_->watched(),
                       .presence_only = presence_only_,
                       .party = snapshot_->scope().party},
             [this, index](const auto& result, Link* /*link*/) {
               --unanswered_count_;
               if (!after_reading_) OnAnswer(index, result);
               Advance();
             });
}

void MultiGet::OnAnswer(size_t index, const rpc::Result<wire::Get::Reply>& result) {
  const UnixMs deadline = result.ok() && snapshot_->watched() ? result.reply.deadline : 0;
  if (result.code == rpc::Code::kExpired || (deadline != 0 && deadline <= snapshot_->time())) {
    if (!snapshot_->watched()) return DropReading([this] { snapshot_->Retake(); });
    conflicts.Add();
    snapshot_->scope().watch = false;
    return DropReading([this] { snapshot_->Take(); });
  }
  if (result.ok() && snapshot_->uneven()) {
    if (!result.reply.value) gone_by_ = std::max(gone_by_, PartOf(index).times.from);
    if (result.reply.deadline != 0)
      first_deadline_ = std::min(first_deadline_, result.reply.deadline);
    if (first_deadline_ <= gone_by_) return DropReading([this] { snapshot_->AwaitClocks(); });
  }
  if (result.ok()) return OnValue(index, result.reply.value);
  const Status status = ToStatus(result.code, result.detail);
  if (status.code != Status::Code::kBusy) return Fail(status);
  if (!refusal_) refusal_ = status.message;
  refused_.insert(index);
  if (result.code == rpc::Code::kRetry && size_before_round_ == 0)
    abandoned_size_ = std::min(abandoned_size_ + kValueSizeMax, kAbandonedSizeMax);
}

void MultiGet::OnValue(size_t index, Value value) {
  ++arrived_count_;
  answers_[index - sunk_count_] = {true, std::optional<std::string>(value)};
  if (value) {
    if (key_bytes_.size() + values_size_ + value->size() > kAnswerSizeMax) return Fail(kTooLarge);
    values_size_ += value->size();
    if (!share_.Grow(value->size())) return Fail(Allowance::kExhausted);
  }
  for (; ready_count_ < answers_.size() && answers_[ready_count_].arrived; ++ready_count_) {
    const std::optional<std::string>& ready = answers_[ready_count_].value;
    ready_size_ += sizeof(Answer) + (ready ? ready->size() : 0);
  }
  if (sink_ && ready_size_ >= kPageSize && sunk_count_ + ready_count_ < keys_.size()) {
    sink_->Add(ReadyValues());
    answers_.erase(answers_.begin(), answers_.begin() + static_cast<ptrdiff_t>(ready_count_));
    sunk_count_ += std::exchange(ready_count_, 0);
    ready_size_ = 0;
  }
}

void MultiGet::Fail(Status status) {
  DropReading(
      [this, code = status.code, message = std::string(status.message)] { End({code, message}); });
}

void MultiGet::DropReading(Task then) {
  after_reading_ = std::move(then);
  share_.Shrink(values_size_);
  if (sink_) sink_->Clear();
  answers_.clear();
  refusal_.reset();
  refused_.clear();
  gone_by_ = 0;
  first_deadline_ = UINT64_MAX;
  sunk_count_ = ready_count_ = ready_size_ = values_size_ = arrived_count_ = size_before_round_ = 0;
}

// May destroy this job.
void MultiGet::Advance() {
  if ((after_reading_ || refusal_) && unanswered_count_ > 0) return;
  if (after_reading_) {
    Task then = std::move(after_reading_);
    after_reading_ = nullptr;
    return then();
  }
  if (refusal_) {
    // On a slow link, a lookup may have waited too long merely behind the others.
    if (!IsLinkCatchingUp() && values_size_ < size_before_round_ + kUnansweredSizeMax)
      return End({Status::Code::kBusy, *refusal_});
    size_before_round_ = values_size_;
    refusal_.reset();
  }
  arrived_count_ == keys_.size() ? End({}, ReadyValues()) : AskMore();
}

// Values that were given up still take the link, and a whole round may have waited behind them.
bool MultiGet::IsLinkCatchingUp() {
  Path& path = reads_.locator().PathOf(keys_[*refused_.begin()]);
  if (!path.open()) return false;
  const uint64_t size_before = std::exchange(received_size_, path.link()->caller().received_size());
  if (size_before_round_ == 0 || abandoned_size_ == 0 ||
      received_size_ < size_before + kUnansweredSizeMax) {
    return false;
  }
  abandoned_size_ -= std::min<uint64_t>(abandoned_size_, received_size_ - size_before);
  return true;
}

std::vector<Value> MultiGet::ReadyValues() const {
  std::vector<Value> values(ready_count_);
  for (size_t i = 0; i < ready_count_; ++i) values[i] = answers_[i].value;
  return values;
}

void MultiGet::End(Status status, std::span<const Value> values) {
  const auto self = reads_.Take(*this);
  share_.Return();
  done_(status, values);
}

}  // namespace weir::client
