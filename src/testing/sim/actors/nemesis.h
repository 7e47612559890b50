#pragma once

#include "testing/sim/actors/moment.h"
#include "testing/sim/actors/planner.h"
#include "testing/sim/actors/workload.h"

namespace weir::sim {

// Causes the faults, in episodes of a few that come close together. Within what Weir promises to
// survive, a memory node loses data only while all others are known to lack none. Beyond that any
// may, but each notices. Every fault ends by itself, except that one memory node may be exiled:
// down until it is recalled.
//
// nemesis.cc has the faults that come at random times; ambush.cc has those that steps set off.
class Nemesis {
 public:
  Nemesis(Network& network, const Settings& settings, Cluster& cluster, Planner& planner,
          std::vector<std::unique_ptr<Client>>& clients, const KeySpace& space);

  // Schedules the episodes of one storm, from now on.
  void Begin();
  // During the storm, it may aim a few faults at the nodes that are taking that step.
  void Ambush(const Moment& moment);
  // Whether every node but the exile is running, and none is about to be stopped.
  bool AllUp() const;
  bool has_exile() const { return exile_.has_value(); }
  void RecallExile();
  // Whether every other node had regained its votes when the exile left, and has not crashed since.
  bool OthersAreSteady() const;
  // False, with no effect, if that would be a second loss within the promises.
  bool DeclareExileLost();

  // For a calm world. The node stays down until it is restarted.
  void TakeDown(size_t memory, bool cleanly, bool declare_lost);
  void Restart(size_t memory);
  // Every memory node loses power, and etcd its marks. False, with no effect, if that would be a
  // loss.
  bool CutPowerAndLoseMarks();

 private:
  struct Victim {
    MemoryNode* node = nullptr;
    bool busy = false;    // A fault has it, until it starts again.
    bool losing = false;  // That fault may cost it data.
    std::vector<MemoryNode::Disks> backups;
  };

  void Episode();
  void Do(Action action);
  void Strike(Blow blow, const Moment& moment, size_t memory, Duration length);
  void CrashCompute(ComputeNode& node, bool dark);
  bool MayLose(size_t memory);
  // False if the node is not free to be crashed.
  bool Claim(size_t memory, bool loses_data);
  void CrashMemory(size_t memory, bool cut_power);
  void FailDisk(size_t memory);
  void FillDisks(size_t memory);
  void BackUp(size_t memory);
  void LoseDisk(size_t memory);
  void LoseDisks(const std::vector<size_t>& memories);
  void CutPowerLater(size_t memory);
  void DamageFile(size_t memory);
  void StopMemory(size_t memory);
  void Exile(size_t memory);
  void StartLater(size_t memory);
  void Stall(bool whole_process);
  void Partition();
  void SplitBrain(Duration end);
  bool IsClient(const Node& node) const;
  void Scramble(size_t round_count);
  void ShuffleDrains();
  void JumpClock();
  void UpsetWrongMachine();
  Node& PickNode();
  bool DamagesFirstNode() const;
  // When a fault that begins now ends.
  Duration FaultEnd();

  Network& network_;
  World& world_;
  Chance& chance_;
  const Settings& settings_;
  Cluster& cluster_;
  Planner& planner_;
  std::vector<std::unique_ptr<Client>>& clients_;
  const KeySpace& space_;
  Duration fault_length_max_;
  size_t ambushes_left_ = 0;
  size_t excess_losses_left_ = 0;
  bool scrambling_ = false;
  std::optional<size_t> exile_;
  std::vector<Victim> victims_;
  std::vector<Node*> nodes_;
};

}  // namespace weir::sim
