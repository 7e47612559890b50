#pragma once

#include <map>
#include <set>

#include "common/rpc/caller.h"
#include "control/view/cluster_view.h"
#include "protocol/quorum/spent_notes.h"
#include "protocol/wire/owner_calls.h"
#include "protocol/wire/witness_calls.h"
#include "testing/sim/world/nodes.h"

namespace weir::sim {

// Stands in for etcd and the real planner, and is careless on purpose: it takes silence for death,
// picks owners and replica sets at random, asks deposed owners too, and passes routes on late.
// It learns only through the real calls.
class Planner final : public Node {
 public:
  Planner(Network& network, const Settings& settings, Cluster& cluster);

  // Starts a compute node, whose directory then learns what etcd would hold.
  void StartCompute(ComputeNode& node, bool with_routes = true);
  void TellRoutes(ComputeNode& node);
  // As when a route is written to etcd.
  void Learn(const Route& route);
  // As when a recovery order is written to etcd, or with epoch 0, deleted.
  void SetRecoveryOrder(const Bounds& bounds, Epoch epoch);

  // Has `count` random lanes take one random range.
  void TakeAny(size_t count);
  // Chooses that range instead, if the planner has heard of it.
  void Choose(RangeId range);
  void ChooseNeighbour();
  // Has a random lane take the range that was last chosen, even if it has been joined away.
  void TakeAgain();
  // Sometimes at a key where ranges were joined instead.
  void Split(std::string key);
  // Brings that range and up to three neighbours to one lane, and has them all joined at once.
  void JoinAround();
  // Asks for a random replica set for a random range, which TakeAgain() will then take.
  void ReconfigureAny();
  void ReconfigureAgain();
  // Has the node's replicas replaced, and expects nothing of it. An empty name ends that.
  void set_exile(std::string node) { exile_ = std::move(node); }
  // In a calm world, has the range with that key moved to those nodes. No nodes end that.
  void SetHome(std::string key, std::vector<std::string> nodes) {
    home_key_ = std::move(key);
    home_ = std::move(nodes);
  }
  // Leaves the node its stale copies, as the real planner does while their keys are not all served.
  void set_spared(std::string node) { spared_ = std::move(node); }
  // As `weir node lost` does, or as the node does when it registers again.
  void SetLost(const std::string& name, bool lost);
  // What etcd would hold.
  control::ClusterState State() const;
  // From now on it finds owners for the ranges that have none.
  void AdoptOrphans() { adopts_ = true; }
  // A recovery may give a range's keys to another, or bring back one that was joined.
  void Believe(const control::ClusterView& cluster_view);
  // Whether a node other than the exile lacks a vote on a range that it holds or should hold.
  bool SomeVoteIsMissing() const;
  // Whether a damaged replica asks in vain, with one peer in exile and the other behind it.
  bool OnlyExileCanRepair() const;

  bool founded() const { return founded_; }
  // Whether the node has been seen to make up for its loss since Suspect() was last called for it.
  bool IsWhole(size_t memory) const { return memories_[memory].whole; }
  // Whether it has been seen to regain its votes since it last crashed.
  bool IsSteady(size_t memory) const { return memories_[memory].steady; }
  // The node has started without its votes, and perhaps without some data.
  void Suspect(size_t memory, bool of_loss);
  // Empty if, by what was asked after `since`, each range has an owner and three replicas that
  // have caught up, and nothing else is left. Otherwise what is amiss.
  std::string Diagnose(Duration since) const;

 private:
  // One peer and its last answer to the survey.
  template <class Answer>
  struct Peer {
    std::unique_ptr<rpc::Caller> caller;
    bool asked = false;
    Duration answer_asked_at{};
    std::vector<Answer> answer;
  };
  struct Lane : Peer<wire::OwnedRange> {
    bool Is(const LaneId& lane_id) const {
      return caller->endpoint().address == lane_id.node && caller->endpoint().lane == lane_id.lane;
    }
  };
  struct Memory : Peer<wire::ReplicaSummary> {
    const std::string& name() const { return caller->endpoint().address; }
    // Null if it has none.
    const wire::ReplicaSummary* CopyOf(RangeId range) const;

    bool whole = false;
    bool steady = false;
    Duration suspected_at{};
    Duration crashed_at{};
  };
  struct Range {
    Route route;  // The newest that was served, or until then what a replica said.
    bool served = false;
    Duration next_take{};
  };

  void SplitAt(const std::string& key);
  void Join(rpc::Caller& lane, RangeId range, int try_count);
  void NoticeJoins();

  void Survey();
  void FreeSpentNotes();
  void AskLane(Lane& lane);
  void AskMemory(size_t index);
  void Found();
  const Range& chosen() const;
  void Take(const Range& range);
  void Tidy(const Range& range);
  template <class Request>
  void AskClaimants(const Request& request);
  std::string DiagnoseCopies(const Memory& memory, Duration since) const;
  void Tell(ComputeNode& node, const Route& route);
  void TellRecoveryOrders(ComputeNode& node);
  Duration NewsTime();
  const wire::OwnedRange* FindOwner(const Range& range, Duration since) const;
  Duration period() const;

  Cluster& cluster_;
  Loop& loop_;
  io::Timer timer_;
  std::vector<Lane> lanes_;
  std::vector<Memory> memories_;
  std::map<RangeId, Range> ranges_;
  std::map<RangeId, Range> joined_;  // Into the ranges below.
  std::set<std::string> lost_;
  quorum::SpentNotes spent_notes_;
  Duration notes_swept_at_{};
  std::map<std::string, wire::Inventory::Reply> inventories_;  // Asked for since then.
  RecoveryOrders recovery_orders_;
  Descriptor first_range_;
  RangeId last_chosen_ = 0;
  std::string exile_;
  std::string spared_;
  std::string home_key_;
  std::vector<std::string> home_;
  bool adopts_;
  bool founding_ = false;
  bool founded_ = false;
};

}  // namespace weir::sim
