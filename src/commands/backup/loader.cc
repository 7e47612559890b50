#include "commands/backup/loader.h"

#include "common/base/check.h"

namespace weir::backup {
namespace {

using Code = Status::Code;

constexpr size_t kBatchRowsMax = 256;
constexpr size_t kBatchSizeMax = 64 * kKiB;
constexpr double kWindowMax = 8192;
constexpr double kWindowGrowth = 0.125;  // For each row written. A refusal halves the window.

size_t BatchLength(std::span<const wire::StoredRow> rows) {
  const std::string_view group = GroupOf(rows.front().key);
  size_t count = 0;
  for (size_t size = 0; count < std::min(rows.size(), kBatchRowsMax) && size < kBatchSizeMax &&
                        GroupOf(rows[count].key) == group;
       ++count) {
    size += rows[count].key.size() + rows[count].value.size();
  }
  return count;
}

}  // namespace

Loader::Loader(const Target& target, WorkerPool& worker_pool)
    : target_(target),
      worker_pool_(worker_pool),
      loop_(io::EventLoop::Create(target.access.credentials)),
      router_(client::MakeRouter(*loop_, target.addresses, client::Shedding::kOff)),
      window_(kWindowMax) {}

absl::Status Loader::Load(std::span<const wire::StoredRow> rows) {
  while (!rows.empty()) {
    unsent_.push_back(rows.first(BatchLength(rows)));
    rows = rows.subspan(unsent_.back().size());
  }
  Retries retries(target_, worker_pool_);
  while (!unsent_.empty() || in_flight_ > 0) {
    loop_->RefreshClock();
    for (; !unsent_.empty() && in_flight_ < window_ && code_ == Code::kOk; unsent_.pop_front()) {
      Send(unsent_.front());
    }
    loop_->Turn(10ms);
    if (std::exchange(progressed_, false)) retries.OnProgress();
    if (code_ != Code::kOk && in_flight_ == 0) {
      WEIR_TRY(retries.OnFailure("write", std::exchange(code_, Code::kOk), message_));
      window_ = window_ / 2 + 1;
      router_->locator().AddNodes(target_.mirror->Roster());
    }
  }
  return worker_pool_.status();
}

void Loader::Send(Batch batch) {
  steps_.clear();
  for (const wire::StoredRow& row : batch) {
    steps_.push_back(
        {.kind = Operation::Kind::kPut,
         .key = row.key,
         .value = row.value,
         .condition = Operation::Condition::kAbsent,
         .report = Operation::Report::kValue,
         .expiry = row.deadline != 0 ? Operation::Expiry::kAt : Operation::Expiry::kNever,
         .expiry_ms = static_cast<int64_t>(row.deadline)});
  }
  in_flight_ += batch.size();
  router_->Transact(steps_, [this, batch](Status status, std::span<const Outcome> outcomes) {
    OnAnswer(batch, status, outcomes);
  });
}

void Loader::OnAnswer(Batch batch, Status status, std::span<const Outcome> outcomes) {
  in_flight_ -= batch.size();
  if (!status.ok()) {
    unsent_.push_back(batch);
    code_ = status.code;
    message_ = status.message;
    return;
  }
  for (size_t i = 0; i < batch.size(); ++i) {
    if (outcomes[i].applied || outcomes[i].old_value == batch[i].value) continue;
    unsent_.push_back(batch);
    code_ = Code::kInvalid;
    message_ = "someone else has set the key " + Printable(batch[i].key) + " meanwhile";
    return;
  }
  progressed_ = true;
  window_ = std::min(window_ + kWindowGrowth * batch.size(), kWindowMax);
}

}  // namespace weir::backup
