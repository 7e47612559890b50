#pragma once

// Why a range cannot be taken over, by the rule that owners follow: see protocol/quorum/verdict.h.

#include "control/view/cluster_view.h"

namespace weir::control {

// Why no owner can prove that it has every acknowledged write of a range.
struct Closure {
  std::vector<std::string> absent;     // Members that do not answer, or have failed.
  std::vector<std::string> forgetful;  // They may have lost writes, or the whole range.
  std::vector<std::string> unvouched;  // Those of them for which only the evidence is missing.
  std::vector<std::string> restarted;  // They cannot vote until the absent ones are heard.
  // Silent nodes that the map, a copy or a removal mark names, and the best answering copy does
  // not. That copy may be left over, and these may have all that came later.
  std::vector<std::string> elsewhere;
  // One node is absent, and declaring it lost would reopen the range.
  bool awaits_one_node = false;
  // With an operator's word for the unvouched, at most one member would be absent or lost.
  bool awaits_trust = false;
  // A recovery has begun to give up its copies or to found it, so only a recovery can reopen it.
  bool ordered = false;
};

// Nothing if the range is served, or only needs an owner or some time.
std::optional<Closure> WhyClosed(const RangeView& view, const ClusterState& state,
                                 const Survey& survey);

// The nodes whose unvouched copies keep some range closed.
std::set<std::string> NodesToTrust(const ClusterState& state, const Survey& survey,
                                   const ClusterView& cluster_view);

// The silent memory nodes, if an owner::Search needs more of them before the range can be taken.
std::vector<std::string> SearchAwaits(const RangeView& view, const ClusterState& state,
                                      const Survey& survey);

// The ranges of which some copy names the node as a witness, or for which its note may stand in for
// a missing copy. A joined range lacks them all, so its note counts until the planner frees it.
std::set<RangeId> RangesWitnessedBy(const std::string& node, const ClusterView& cluster_view,
                                    const Survey& survey);

// The silent witnesses that a take-over must hear, as too few of the range's copies vote.
std::vector<std::string> AwaitedWitnesses(const RangeView& view, const ClusterState& state,
                                          const Survey& survey);

// The keys of the recovery orders that bar nothing, as ranges that they do not give up serve all
// those keys and are in the map. Left in place, one would close a range that a later split makes
// there.
std::vector<Bounds> SettledRecoveryOrders(const ClusterState& state,
                                          const ClusterView& cluster_view);

// Those that do not answer, and are not declared lost.
std::vector<std::string> SilentMemoryNodes(const ClusterState& state, const Survey& survey);

// Whether an owner has taken some copy since the node started. Such a node would have noticed if
// etcd had gone back since the cluster was last served.
bool HasServed(const wire::Inventory::Reply& node);

// The silent memory nodes, if none that answers has served. Only those may know that etcd and the
// other disks are old, so a compute node that starts waits for them: see Hearing.
std::vector<std::string> AwaitedAfterFullStop(const ClusterState& state, const Survey& survey);

}  // namespace weir::control
