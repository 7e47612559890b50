#include "client/reads/multi_get.h"

#include "common/base/counter.h"

namespace weir::client {
namespace {

// Lookups in flight. There are more than the least once the values have proved small.
constexpr size_t kUnansweredMin = 256;
constexpr size_t kUnansweredMax = 1024;
constexpr size_t kUnansweredSizeMax = 1 * kMiB;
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
                                    .keys = sorted_keys_,
                                    .watch = keys_.size() <= kUnansweredMin});
}

void MultiGet::OnSnapshot(Status status) {
  if (!status.ok()) return End(status);
  share_.Shrink(values_size_);
  if (sink_) sink_->Clear();
  answers_.clear();
  sunk_count_ = ready_count_ = ready_size_ = values_size_ = 0;
  AskMore();
}

void MultiGet::AskMore() {
  const size_t answered_count = sunk_count_ + ready_count_;
  const size_t window = std::clamp(
      std::min(answered_count * kUnansweredSizeMax / (values_size_ + 1), 16 * answered_count),
      kUnansweredMin, kUnansweredMax);
  while (sunk_count_ + answers_.size() < keys_.size() && answers_.size() < ready_count_ + window) {
    answers_.emplace_back();
    Ask(sunk_count_ + answers_.size() - 1);
  }
}

void MultiGet::Ask(size_t index) {
  answers_[index - sunk_count_].asked_at_size = values_size_;
  const auto above = std::ranges::partition_point(
      snapshot_->parts(), [&](const auto& part) { return part.bounds.start <= keys_[index]; });
  reads_.Ask(keys_[index],
             wire::Get{.at = std::prev(above)->at,
                       .unchanged = snapshot_->watched(),
                       .presence_only = presence_only_},
             reading_.Guard(
                 [this, index](const auto& result, Link* /*link*/) { OnValue(index, result); }));
}

void MultiGet::OnValue(size_t index, const rpc::Result<wire::Get::Reply>& result) {
  const UnixMs deadline = result.ok() && snapshot_->watched() ? result.reply.deadline : 0;
  if (result.code == rpc::Code::kExpired || (deadline != 0 && deadline <= snapshot_->time())) {
    reading_.Renew();
    if (!snapshot_->watched()) return snapshot_->Retake();
    conflicts.Add();
    snapshot_->scope().watch = false;
    return snapshot_->Take();
  }
  // On a slow link, a lookup may have waited too long merely behind the others.
  if (result.code == rpc::Code::kBusy &&
      values_size_ >= answers_[index - sunk_count_].asked_at_size + kUnansweredSizeMax) {
    return Ask(index);
  }
  if (!result.ok()) return End(ToStatus(result.code, result.detail));
  const Value& value = result.reply.value;
  answers_[index - sunk_count_] = {true, std::optional<std::string>(value)};
  if (value) {
    values_size_ += value->size();
    if (key_bytes_.size() + values_size_ > kAnswerSizeMax) return End(kTooLarge);
    if (!share_.Grow(value->size())) return End(Allowance::kExhausted);
  }
  for (; ready_count_ < answers_.size() && answers_[ready_count_].arrived; ++ready_count_) {
    const std::optional<std::string>& ready = answers_[ready_count_].value;
    ready_size_ += sizeof(Answer) + (ready ? ready->size() : 0);
  }
  if (sunk_count_ + ready_count_ == keys_.size()) return End({}, ReadyValues());
  if (sink_ && ready_size_ >= kPageSize) {
    sink_->Add(ReadyValues());
    answers_.erase(answers_.begin(), answers_.begin() + static_cast<ptrdiff_t>(ready_count_));
    sunk_count_ += std::exchange(ready_count_, 0);
    ready_size_ = 0;
  }
  AskMore();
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
