#include "client/routing/move_listener.h"

namespace weir::client {
namespace {

constexpr Duration kRoundPeriod = 250ms;
// A client that has been idle for so long renews no question.
constexpr Duration kIdleTime = 1s;

bool IsInUse(Link& link) { return link.line().answer_count() > 0 && link.caller().connected(); }

}  // namespace

void MoveListener::Watch() {
  if (loop_.now() < next_round_) return;
  next_round_ = loop_.now() + kRoundPeriod;
  for (auto& [lane_id, link] : links_.all()) {
    if (!IsInUse(link)) continue;
    Ask(link);
    AskStandbysOf(link);
  }
}

void MoveListener::Ask(Link& link) {
  Lane& lane = lanes_[&link];
  if (std::exchange(lane.asked, true)) return;
  link.line().Aside(wire::AwaitMoves{lane.sequence},
                    [this, &link](const auto& result) { OnAnswer(link, result); });
}

void MoveListener::AskStandbysOf(Link& link) {
  for (Link* standby : lanes_[&link].standbys) {
    Ask(*standby);
    if (on_standby_ && standby->caller().connected()) on_standby_(*standby);
  }
}

void MoveListener::OnAnswer(Link& link, const rpc::Result<wire::AwaitMoves::Reply>& result) {
  Lane& lane = lanes_[&link];
  lane.asked = false;
  lane.sequence = result.reply.sequence;
  if (!result.ok()) return;
  link.Note(result.code);
  const std::vector<Link*> former = std::exchange(lane.standbys, {});
  for (const LaneId& standby : result.reply.standbys) {
    lane.standbys.push_back(&links_.To(standby.address, standby.lane));
  }
  for (const wire::AwaitMoves::Move& move : result.reply.moves) on_move_(move);
  if (loop_.now() > next_round_ + kIdleTime) return;
  Ask(link);
  if (lane.standbys != former && IsInUse(link)) AskStandbysOf(link);
}

}  // namespace weir::client
