#include "client/multi_get.h"

namespace weir::client {
namespace {

constexpr size_t kUnansweredMax = 256;
constexpr Status kTooLarge{
    Status::Code::kInvalid,
    "an answer is limited to 64 MiB: page through the keys, fewer at a time"};

}  // namespace

MultiGet::MultiGet(Reads& reads, std::span<const std::string_view> keys, Allowance::Share share,
                   MultiGetCallback done)
    : reads_(reads),
      share_(std::move(share)),
      done_(std::move(done)),
      keys_(keys.begin(), keys.end()),
      distinct_(keys_.begin(), keys_.end()) {
  std::ranges::sort(distinct_);
  distinct_.erase(std::unique(distinct_.begin(), distinct_.end()), distinct_.end());
  snapshot_.emplace(
      reads, static_cast<Reader&>(*this),
      Snapshot::Scope{.interval = {std::string(distinct_.front()), ""}, .keys = distinct_});
}

void MultiGet::OnSnapshot(Status status) {
  if (!status.ok()) return End(status);
  share_.Shrink(values_size_);
  values_.assign(distinct_.size(), std::nullopt);
  values_size_ = asked_count_ = answered_count_ = part_index_ = 0;
  AskMore();
}

void MultiGet::AskMore() {
  const std::vector<Snapshot::Part>& parts = snapshot_->parts();
  while (asked_count_ < std::min(distinct_.size(), answered_count_ + kUnansweredMax)) {
    const size_t index = asked_count_++;
    while (!parts[part_index_].bounds.Contains(distinct_[index])) ++part_index_;
    reads_.Ask(distinct_[index], wire::Get{.at = parts[part_index_].at},
               reading_.Guard(
                   [this, index](const auto& result, Link* /*link*/) { OnValue(index, result); }));
  }
}

void MultiGet::OnValue(size_t index, const rpc::Result<wire::Get::Reply>& result) {
  if (result.code == rpc::Code::kExpired) {
    reading_.Renew();
    return snapshot_->Retake();
  }
  if (!result.ok()) return End(ToStatus(result.code, result.detail));
  if (const Value& value = result.reply.value) {
    values_[index] = *value;
    values_size_ += value->size();
    if (values_size_ > kAnswerSizeMax) return End(kTooLarge);
    if (!share_.Grow(value->size())) return End(Allowance::kExhausted);
  }
  if (++answered_count_ == distinct_.size()) return Succeed();
  AskMore();
}

void MultiGet::Succeed() {
  std::vector<Value> values;
  values.reserve(keys_.size());
  size_t answer_size = 0;
  for (const std::string_view key : keys_) {
    const auto& value = values_[std::ranges::lower_bound(distinct_, key) - distinct_.begin()];
    values.emplace_back(value);
    answer_size += key.size() + (value ? value->size() : 0);
  }
  if (answer_size > kAnswerSizeMax) return End(kTooLarge);
  End({}, values);
}

void MultiGet::End(Status status, std::span<const Value> values) {
  const std::unique_ptr<Job> self = reads_.Take(*this);
  share_.Return();
  done_(status, values);
}

}  // namespace weir::client
