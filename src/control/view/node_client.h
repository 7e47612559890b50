#pragma once

#include "common/rpc/caller.h"
#include "control/etcd/records.h"
#include "control/view/survey.h"

namespace weir::control {

// Calls, with time-outs, to any of a cluster's nodes. It lives on its loop's thread. Callbacks
// never run inside a method, and are dropped if the node client is destroyed.
class NodeClient {
 public:
  static constexpr Duration kSurveyTimeout = 1s;
  static constexpr Duration kCallTimeout = 5s;

  explicit NodeClient(io::Loop& loop) : loop_(loop) {}

  static io::Endpoint EndpointOf(const LaneId& lane_id) {
    return {lane_id.address, io::Service::kOwner, lane_id.lane, lane_id.node};
  }
  static io::Endpoint EndpointOf(const Member& memory_node) {
    return {memory_node.address, io::Service::kReplica, 0, memory_node.name};
  }

  // Why a call failed, for people.
  static std::string_view Explain(rpc::Code code, std::string_view detail) {
    return code == rpc::Code::kElsewhere ? "the range has another owner" : detail;
  }

  // `done` takes a const rpc::Result<Request::Reply>&. A time-out fails all calls to the endpoint.
  template <class Request, class Callback>
  void Call(const io::Endpoint& endpoint, const Request& request, Callback done,
            Duration timeout = kCallTimeout) {
    rpc::Caller& caller = PeerAt(endpoint).caller;
    auto timer = std::make_unique<Timeout>(loop_, caller, timeout);
    caller.Call(request, [timer = std::move(timer), done = std::move(done)](auto& result) mutable {
      done(result);
    });
  }

  // Asks every lane for its report, and every memory node for its inventory if told to. It does not
  // wait for one that let the last question time out, until that one has answered again. A lost
  // node is not asked, as another may have its address.
  void TakeSurvey(const ClusterState& state, bool with_inventories,
                  absl::AnyInvocable<void(Survey)> done);
  // Adds to a survey with inventories. Each owner whose quorum rests on nodes that did not answer
  // is asked to prove it, since those may be out of this node client's reach alone.
  void ConfirmOwners(Survey survey, absl::AnyInvocable<void(Survey)> done);

 private:
  struct Peer {
    Peer(io::Loop& loop, const io::Endpoint& endpoint) : caller(loop, endpoint) {}

    rpc::Caller caller;
    bool silent = false;
  };
  struct Round;
  // It runs out in steps, so a time in which this thread stands still counts as one step at most.
  class Timeout {
   public:
    Timeout(io::Loop& loop, rpc::Caller& caller, Duration length);

   private:
    void Step();

    Duration left_;
    io::Timer timer_;
  };

  Peer& PeerAt(const io::Endpoint& endpoint);
  template <class Request>
  void Ask(const io::Endpoint& endpoint, const std::shared_ptr<Round>& round,
           Answer<typename Request::Reply>& answer);

  io::Loop& loop_;
  std::map<std::tuple<std::string, io::Service, uint32_t, std::string>, Peer> peers_;
  Lifetime lifetime_;
};

}  // namespace weir::control
