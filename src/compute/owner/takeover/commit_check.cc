#include "compute/owner/takeover/commit_check.h"

#include <algorithm>

#include "common/base/lists.h"
#include "protocol/topology/votes.h"
#include "protocol/wire/mark_calls.h"
#include "protocol/wire/witness_calls.h"

namespace weir::owner {
namespace {

// The first pause spares etcd while all copies answer.
constexpr Duration kPauseMin = 3ms;
constexpr Duration kPauseMax = 100ms;
constexpr Duration kUsualLengthMax = 50ms;
constexpr Duration kQuorumPatience = 250ms;
constexpr Duration kOptionalPatience = 750ms;
constexpr Duration kFailOverPatience = 4s;

}  // namespace

CommitCheck::CommitCheck(Lane& lane, Descriptor range, Step step, Done done)
    : lane_(lane), range_(std::move(range)), step_(step), done_(std::move(done)) {
  for (const std::string& node : range_.replicas) {
    Ping(node, replicas_[node]);
    if (step == Step::kFailOver) AskForMark(node, replicas_[node]);
  }
  timer_.After(kPauseMin);
}

bool CommitCheck::drags_on() const { return lane_.loop.now() > began_ + kUsualLengthMax; }

// It is refused, having no ticket, but any answer will do. That of a move is large, as a lane whose
// large packets are lost could win the range, and then log no large write.
void CommitCheck::Ping(const std::string& node, Replica& replica) {
  if (replica.answers == true || std::exchange(replica.pinging, true)) return;
  const auto note = [this, &replica](const auto& result) {
    replica.pinging = false;
    replica.answers = rpc::IsReply(result.code);
    Decide();
  };
  const std::string ballast(step_ == Step::kMove ? kKeySizeMax : 0, '.');
  lane_.PeerNamed(node).calls().Call(wire::Lookup{.key = ballast}, lifetime_.Guard(note));
}

void CommitCheck::AskForMark(const std::string& node, Replica& replica) {
  if (replica.marks || std::exchange(replica.marking, true)) return;
  const auto note = [this, &replica](const auto& result) {
    replica.marking = false;
    replica.marks = result.ok() || result.code == rpc::Code::kUnsupported;
    Decide();
  };
  lane_.PeerNamed(node).calls().Call(wire::CheckMarks{.anew = step_ != Step::kFailOver},
                                     lifetime_.Guard(note));
}

// No route names them.
void CommitCheck::AskForWitnesses(const std::string& node, Replica& replica) {
  if (has_witness_ || std::exchange(replica.listing, true)) return;
  const auto try_them = [this, &replica](const IndexedInventory* inventory) {
    replica.listing = false;
    if (inventory == nullptr) return;
    for (const wire::ReplicaSummary* copy : inventory->CopiesOf(range_.bounds)) {
      if (copy->route.range.id != range_.id) continue;
      for (const log::Witness& witness : copy->witnesses.value) {
        if (witness.serves() && !Has(range_.replicas, witness.node)) TryWitness(witness.node);
      }
    }
  };
  lane_.PeerNamed(node).AskInventory(range_.bounds, lifetime_.Guard(try_them));
}

void CommitCheck::TryWitness(const std::string& node) {
  if (!tried_witnesses_.insert(node).second) return;
  const auto note = [this, node](const auto& result) {
    if (!result.ok()) tried_witnesses_.erase(node);
    has_witness_ = has_witness_ || result.ok();
    Decide();
  };
  lane_.PeerNamed(node).calls().Call(wire::TakeNotes{}, lifetime_.Guard(note));
}

void CommitCheck::AskAgain() {
  const Duration age = lane_.loop.now() - began_;
  if (Passes()) return End(true);
  if (age >= (step_ == Step::kFailOver ? kFailOverPatience : kOptionalPatience)) {
    return End(false);
  }
  for (auto& [node, replica] : replicas_) {
    Ping(node, replica);
    AskForMark(node, replica);
    if (lane_.directory.level() >= log::kWitnessLevel) AskForWitnesses(node, replica);
  }
  timer_.After(std::clamp(age, kPauseMin, kPauseMax));
}

bool CommitCheck::Passes() const {
  const Votes votes = Votes::Presumed(range_.replicas);
  const bool waited = lane_.loop.now() >= began_ + kQuorumPatience;
  const auto answers = [&](const std::string& node) { return replicas_.at(node).answers == true; };
  const auto marks = [&](const std::string& node) { return replicas_.at(node).marks; };
  const auto may_answer = [&](const std::string& node) {
    return replicas_.at(node).answers.value_or(!waited);
  };
  return std::cmp_greater_equal(std::ranges::count_if(range_.replicas, answers),
                                wire::kReplicaCount) ||
         (has_witness_ && votes.QuorumPasses(answers)) || votes.QuorumPasses(marks) ||
         (step_ != Step::kMove && !votes.QuorumPasses(may_answer));
}

void CommitCheck::Decide() {
  if (Passes()) End(true);
}

void CommitCheck::End(bool passed) {
  lifetime_.Renew();
  timer_.Cancel();
  std::exchange(done_, nullptr)(passed);
}

}  // namespace weir::owner
