#include "compute/owner/takeover/commit_check.h"

#include <algorithm>

#include "protocol/topology/votes.h"
#include "protocol/wire/mark_calls.h"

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

CommitCheck::CommitCheck(Lane& lane, std::vector<std::string> replicas, Step step, Done done)
    : lane_(lane), members_(std::move(replicas)), step_(step), done_(std::move(done)) {
  for (const std::string& node : members_) {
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

void CommitCheck::AskAgain() {
  const Duration age = lane_.loop.now() - began_;
  if (Passes()) return End(true);
  if (age >= (step_ == Step::kFailOver ? kFailOverPatience : kOptionalPatience)) {
    return End(false);
  }
  for (auto& [node, replica] : replicas_) {
    Ping(node, replica);
    AskForMark(node, replica);
  }
  timer_.After(std::clamp(age, kPauseMin, kPauseMax));
}

bool CommitCheck::Passes() const {
  const Votes votes = Votes::Presumed(members_);
  const bool waited = lane_.loop.now() >= began_ + kQuorumPatience;
  const auto answers = [&](const std::string& node) { return replicas_.at(node).answers == true; };
  const auto marks = [&](const std::string& node) { return replicas_.at(node).marks; };
  const auto may_answer = [&](const std::string& node) {
    return replicas_.at(node).answers.value_or(!waited);
  };
  return std::cmp_greater_equal(std::ranges::count_if(members_, answers), wire::kReplicaCount) ||
         votes.QuorumPasses(marks) || (step_ != Step::kMove && !votes.QuorumPasses(may_answer));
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
