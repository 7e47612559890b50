#include "compute/owner/replication/note_link.h"

#include <algorithm>

namespace weir::owner {
namespace {

// Beyond the slowest usual note, as the next resort is etcd.
constexpr Duration kOverdueAfter = 50ms;
constexpr Duration kRetryPause = 50ms;
constexpr Duration kProbePause = 500ms;
constexpr Duration kGoneAfter = 2s;
// For so long the end of a call says something about the node.
constexpr Duration kNewsLife = 3s;
// A node that answers, but only once it counts as gone, must not be named and dropped in turn.
constexpr Duration kShunLength = 5s;

}  // namespace

void NoteLink::Send(const log::Note& note, OnNoted done) {
  if (waiters_.size() == wire::TakeNotes::kNoteCountMax) Flush();
  next_.notes.push_back(note);
  waiters_.emplace_back(note.range, std::move(done));
  flush_.Schedule();
}

void NoteLink::Probe() {
  if (!sent_at_.empty() || loop_.now() < ended_at_ + kProbePause) return;
  if (loop_.now() >= ended_at_ + kNewsLife) failing_since_.reset();
  flush_.Schedule();
}

void NoteLink::Flush() {
  sent_at_.Push(loop_.now());
  calls_.Call(next_, [this, waiters = std::exchange(waiters_, {})](const auto& result) mutable {
    OnAnswer(result);
    const std::vector<wire::TakeNotes::Refusal>& refusals = result.reply.refusals;
    for (auto& waiter : waiters) {
      const auto refusal = std::ranges::find_if(
          refusals, [&](const wire::TakeNotes::Refusal& one) { return one.range == waiter.first; });
      const Epoch promised = refusal == refusals.end() ? 0 : refusal->promised;
      waiter.second(result.ok() && refusal == refusals.end(), promised);
    }
  });
  next_.notes.clear();
}

void NoteLink::OnAnswer(const rpc::Result<wire::TakeNotes::Reply>& result) {
  const Instant sent_at = sent_at_.Pop();
  ended_at_ = loop_.now();
  if (result.ok()) {
    boot_id_ = result.reply.boot_id;
    failing_since_.reset();
    if (ended_at_ - sent_at >= kGoneAfter) shunned_until_ = ended_at_ + kShunLength;
    return;
  }
  if (!failing_since_) failing_since_ = sent_at;
  // Only a log at that level leads here, so the cluster has it.
  if (result.code == rpc::Code::kUnsupported) {
    calls_.Call(wire::RaiseLevel{log::kWitnessLevel}, [](const auto& /*result*/) {});
  }
}

Instant NoteLink::troubled_since() const {
  return failing_since_.value_or(sent_at_.empty() ? Instant::max() : sent_at_.front());
}

Instant NoteLink::overdue_at() const {
  if (failing_since_) return *failing_since_;
  if (!sent_at_.empty()) return sent_at_.front() + kOverdueAfter;
  return waiters_.empty() ? Instant::max() : loop_.now() + kOverdueAfter;
}

Instant NoteLink::retry_at() const {
  return failing_since_ ? ended_at_ + kRetryPause : Instant::min();
}

bool NoteLink::answers() const {
  const Instant now = loop_.now();
  return now < ended_at_ + kNewsLife && now < overdue_at() && now >= shunned_until_;
}

bool NoteLink::gone() const { return troubled_since() <= loop_.now() - kGoneAfter; }

}  // namespace weir::owner
