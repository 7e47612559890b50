#include "proxy/resp/connection/receipts.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace weir::resp {
namespace {

constexpr Duration kMarkSpacing = 1ms;
constexpr size_t kMarkCountMax = 256;

}  // namespace

void Receipts::OnReplies(Instant now) {
  replied_at_ = now;
  if (outflow_ == nullptr) return progress_.Note(now);
  if (!marks_.empty() &&
      (now < marks_.back().at + kMarkSpacing || marks_.size() == kMarkCountMax)) {
    marks_.items().back().end = outflow_->output_size();
  } else {
    marks_.Push({outflow_->output_size(), now});
  }
}

void Receipts::Collect(Instant now) {
  if (marks_.empty()) return;
  const io::Outflow::State state = outflow_->AskKernel();
  std::optional<Instant> sent;
  while (!marks_.empty() && marks_.front().end <= state.arrived_size) sent = marks_.Pop().at;
  // Replies that queue for a slow link arrive long after they were written, but keep arriving.
  const Instant backed_up_at =
      std::exchange(backed_up_at_, state.is_backed_up ? now : Instant::min());
  if (std::exchange(arrived_size_, state.arrived_size) < state.arrived_size &&
      backed_up_at != Instant::min()) {
    sent = std::max(sent.value_or(backed_up_at), backed_up_at);
  }
  if (state.peer_is_full) {
    // A client that has replies to read has not waited in vain.
    progress_.Note(now);
  } else if (sent) {
    progress_.Note(std::min(*sent + state.least_round_trip, now), state.acknowledged_by);
  }
}

}  // namespace weir::resp
