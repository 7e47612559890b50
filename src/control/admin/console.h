#pragma once

#include "common/base/clock.h"
#include "control/admin/roll_call.h"
#include "control/etcd/etcd.h"
#include "control/membership/cluster.h"
#include "control/view/cluster_view.h"
#include "control/view/node_client.h"

namespace weir::control {

// An operator's blocking view of a cluster.
class Console {
 public:
  explicit Console(const Access& access);
  ~Console();

  // Reads etcd and asks every node. Fails if etcd does, or holds no cluster or another.
  absl::Status Look();
  // Asks the nodes of a state that came from elsewhere.
  void Look(ClusterState state);
  // A look to act on. It also fails if the nodes deny access, as they would pass for dead.
  absl::Status Refresh();
  // Waits until no other console holds the key in etcd, takes it, and refreshes. From then on each
  // refresh renews the hold, or fails if that has run out.
  absl::Status Lock(const std::string& key, absl::FunctionRef<void()> on_first_wait);
  // Fails if the hold has run out, even since the last refresh.
  absl::Status CommitUnderLock(const Etcd::Entry& change);
  // Waits, while late answers and closed connections are still noticed.
  void Pause(Duration length);
  Instant surveyed_at() const { return surveyed_at_; }
  const ClusterState& state() const { return state_; }
  const Survey& survey() const { return survey_; }
  const ClusterView& cluster_view() const { return cluster_view_; }

  // Refreshes before each attempt. One that returns Aborted is run again, for about 20 s.
  absl::StatusOr<Route> Persist(absl::FunctionRef<absl::StatusOr<Route>()> attempt);
  // Has an attempt that sees progress start those 20 s anew.
  void RenewPatience() { deadline_ = Now() + 20s; }

  // Ends an attempt with a Take or a Split. Even after that has succeeded, only the next survey
  // decides, so the result is Aborted unless the request is invalid, or OutOfRange if it expired.
  template <class Request>
  absl::Status Step(const LaneId& lane_id, const Request& request) {
    std::optional<absl::Status> outcome;
    loop_->RefreshClock();
    node_client_.Call(NodeClient::EndpointOf(lane_id), request,
                      [&](const rpc::Result<Route>& result) {
                        outcome = result.ok() ? absl::AbortedError("the range keeps changing hands")
                                              : Failure(lane_id, result.code, result.detail);
                      });
    while (!outcome) loop_->Turn(1s);
    return *outcome;
  }

  // For a reply that holds no views. It fails as Step() does.
  template <class Request>
  absl::StatusOr<typename Request::Reply> Ask(const io::Endpoint& endpoint,
                                              const Request& request) {
    std::optional<absl::StatusOr<typename Request::Reply>> outcome;
    BeginAsk(endpoint, request, [&](auto answer) { outcome.emplace(std::move(answer)); });
    while (!outcome) loop_->Turn(1s);
    return *std::move(outcome);
  }

  // The same without waiting. `done` gets the outcome in a later turn of the loop.
  template <class Request, class Done>
  void BeginAsk(const io::Endpoint& endpoint, const Request& request, Done done) {
    using Outcome = absl::StatusOr<typename Request::Reply>;
    loop_->RefreshClock();
    node_client_.Call(endpoint, request, [node = endpoint.node, done](const auto& result) {
      done(result.ok() ? Outcome(result.reply)
                       : Outcome(Failure({node}, result.code, result.detail)));
    });
  }

  const RollCall& roll_call() const { return *roll_call_; }
  Etcd& etcd() { return etcd_; }
  io::EventLoop& loop() { return *loop_; }
  NodeClient& node_client() { return node_client_; }

 private:
  static absl::Status Failure(const LaneId& lane_id, rpc::Code code, std::string_view detail);

  const std::shared_ptr<io::ClusterId> cluster_;
  const std::shared_ptr<RollCall> roll_call_ = std::make_shared<RollCall>();
  Etcd etcd_;
  std::unique_ptr<io::EventLoop> loop_;
  NodeClient node_client_{*loop_};
  ClusterState state_;
  Survey survey_;
  Instant surveyed_at_;
  ClusterView cluster_view_;
  Instant deadline_;
  std::optional<int64_t> lease_;
  Etcd::Entry lock_;
};

}  // namespace weir::control
