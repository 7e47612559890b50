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

absl::StatusOr<uint64_t> Loader::Load(std::span<const wire::StoredRow> rows) {
  while (!rows.empty()) {
    const auto batch = rows.first(BatchLength(rows));
    unsent_.push_back({batch, std::ranges::any_of(batch, &wire::StoredRow::deadline)});
    rows = rows.subspan(batch.size());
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
  WEIR_TRY(worker_pool_.status());
  return std::exchange(added_size_, 0);
}

void Loader::Send(Batch batch) {
  steps_.clear();
  for (const wire::StoredRow& row : batch.rows) {
    steps_.push_back(
        {.kind = Operation::Kind::kPut,
         .key = row.key,
         .value = row.value,
         .condition = Operation::Condition::kAbsent,
         .report = Operation::Report::kValue,
         .expiry = row.deadline != 0 ? Operation::Expiry::kAt : Operation::Expiry::kNever,
         .expiry_ms = static_cast<int64_t>(row.deadline)});
  }
  for (const wire::StoredRow& row : batch.rows.first(batch.reads_back ? batch.rows.size() : 0)) {
    steps_.push_back(
        {.kind = Operation::Kind::kRead, .key = row.key, .report = Operation::Report::kExpiry});
  }
  in_flight_ += batch.rows.size();
  router_->Transact(steps_, [this, batch](Status status, std::span<const Outcome> outcomes) {
    OnAnswer(batch, status, outcomes);
  });
}

void Loader::OnAnswer(Batch batch, Status status, std::span<const Outcome> outcomes) {
  const size_t count = batch.rows.size();
  in_flight_ -= count;
  if (!status.ok()) {
    batch.may_have_applied = batch.may_have_applied || status.code == Code::kUnknown;
    unsent_.push_back(batch);
    code_ = status.code;
    message_ = status.message;
    return;
  }
  bool found_any = false;
  for (size_t i = 0; i < count; ++i) {
    const wire::StoredRow& row = batch.rows[i];
    const Outcome& put = outcomes[i];
    const Outcome* read = batch.reads_back ? &outcomes[count + i] : nullptr;
    if (!put.applied &&
        (put.old_value != row.value ||
         (read != nullptr && std::cmp_not_equal(read->expires_at_ms, row.deadline)))) {
      unsent_.push_back(batch);
      code_ = Code::kInvalid;
      message_ = "someone else has set the key " + Printable(row.key) + " meanwhile";
      return;
    }
    found_any = found_any || !put.applied;
    if ((put.applied || batch.may_have_applied) && (read == nullptr || read->was_present)) {
      added_size_ += std::max<size_t>(row.key.size() + row.value.size(), 1);
    }
  }
  // The keys that were there may have deadlines.
  if (found_any && !batch.reads_back) unsent_.push_back({.rows = batch.rows, .reads_back = true});
  progressed_ = true;
  window_ = std::min(window_ + kWindowGrowth * count, kWindowMax);
}

}  // namespace weir::backup
