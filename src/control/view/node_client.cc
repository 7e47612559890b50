#include "control/view/node_client.h"

#include <cerrno>

#include "common/base/lists.h"
#include "common/io/net/socket.h"
#include "common/io/security/handshake.h"
#include "protocol/topology/votes.h"

namespace weir::control {

struct NodeClient::Round {
  void CountDown() {
    if (--awaited == 0) done(std::move(survey));
  }

  Survey survey;
  size_t awaited = 1;
  absl::AnyInvocable<void(Survey)> done;
};

NodeClient::Timeout::Timeout(io::Loop& loop, rpc::Caller& caller, Duration length)
    : left_(length), timer_(loop, [this, &caller] { left_ > 0ns ? Step() : caller.Reset(); }) {
  Step();
}

void NodeClient::Timeout::Step() {
  constexpr Duration kStep = 100ms;
  const Duration step = std::min(left_, kStep);
  left_ -= step;
  timer_.After(step);
}

NodeClient::Peer& NodeClient::PeerAt(const io::Endpoint& endpoint) {
  return peers_
      .try_emplace({endpoint.address, endpoint.service, endpoint.lane, endpoint.node}, loop_,
                   endpoint)
      .first->second;
}

template <class Request>
void NodeClient::Ask(const io::Endpoint& endpoint, const std::shared_ptr<Round>& round,
                     Answer<typename Request::Reply>& answer) {
  Peer& peer = PeerAt(endpoint);
  if (peer.silent && peer.caller.waiting() > 0) return;
  const bool awaited = !peer.silent;
  if (awaited) ++round->awaited;
  const Instant deadline = loop_.now() + kSurveyTimeout;
  auto on_result = [this, &peer, &answer, round, awaited, deadline](auto& result) {
    peer.silent = !result.ok() && loop_.now() >= deadline;
    if (round->awaited == 0) return;
    if (result.ok()) {
      answer.reply = std::move(result.reply);
      answer.delay = loop_.now() - (deadline - kSurveyTimeout);
    } else {
      answer.trouble = result.detail;
      answer.refused = result.code == rpc::Code::kUnreachable && !peer.silent;
      answer.stopped =
          answer.refused && peer.caller.close_reason() == io::SocketError(ECONNREFUSED);
      answer.denied = absl::IsUnauthenticated(peer.caller.close_reason());
      answer.other_version = io::IsVersionMismatch(peer.caller.close_reason());
    }
    if (awaited) round->CountDown();
  };
  Call(endpoint, Request{}, std::move(on_result), kSurveyTimeout);
}

void NodeClient::TakeSurvey(const ClusterState& state, bool with_inventories,
                            absl::AnyInvocable<void(Survey)> done) {
  const auto round = std::make_shared<Round>();
  round->done = std::move(done);
  Survey& survey = round->survey;
  for (const auto& [name, member] : state.members) {
    if (member.role == Role::kCompute) {
      for (uint32_t lane = 0; lane < member.lanes; ++lane) {
        survey.lanes.emplace_back().lane_id = {name, lane, member.address};
      }
    } else if (with_inventories) {
      auto& answer = survey.inventories[name];
      if (!member.lost) Ask<wire::Inventory>(EndpointOf(member), round, answer);
    }
  }
  for (LaneAnswer& lane : survey.lanes) {
    if (!state.IsLost(lane.lane_id.node)) Ask<wire::Report>(EndpointOf(lane.lane_id), round, lane);
  }
  loop_.Defer(lifetime_.Guard([round] { round->CountDown(); }));
}

void NodeClient::ConfirmOwners(Survey survey, absl::AnyInvocable<void(Survey)> done) {
  const auto round = std::make_shared<Round>(Round{std::move(survey), 1, std::move(done)});
  for (const LaneAnswer& lane : round->survey.lanes) {
    if (!lane.reply) continue;
    for (const wire::OwnedRange& owned : lane.reply->ranges) {
      const Votes votes = Votes::Presumed(owned.route.range.replicas);
      const auto answered = [&](const std::string& node) {
        return Has(owned.caught_up, node) && round->survey.FindInventory(node) != nullptr;
      };
      if (!owned.serving || !votes.IsQuorum(owned.caught_up) || votes.QuorumPasses(answered)) {
        continue;
      }
      ++round->awaited;
      const auto on_result = [round](const rpc::Result<Route>& result) {
        if (result.ok()) round->survey.confirmed.emplace(result.reply.range.id, result.reply.epoch);
        round->CountDown();
      };
      Call(EndpointOf(lane.lane_id), wire::Confirm{owned.route.range.bounds.start}, on_result,
           kSurveyTimeout);
    }
  }
  loop_.Defer(lifetime_.Guard([round] { round->CountDown(); }));
}

}  // namespace weir::control
