#pragma once

#include "control/recovery/reopening.h"
#include "control/view/node_client.h"
#include "testing/sim/actors/planner.h"

namespace weir::sim {

// Someone at a terminal, with the real code of `weir status` and `weir recover --accept-loss`. Its
// methods run the world until the command has ended.
class Operator final : public Node {
 public:
  // Hears of each range before it is reopened, in that epoch or a later one, and of any sealed
  // keys above it that the command names too.
  using OnLoss = absl::FunctionRef<void(const Descriptor& range, Epoch epoch,
                                        const std::optional<Bounds>& sealed_above)>;

  Operator(Network& network, const Settings& settings, Cluster& cluster, Planner& planner);
  ~Operator() { process_->Stop(); }

  // Asks all nodes, for what follows.
  void Look();
  // Describes a range that the status calls closed; empty if there is none.
  std::string FindClosed() const;
  bool FindsAllServed() const;
  bool FindsEachRangeOutside(const std::vector<std::string>& nodes) const;
  // Whether the status shows damage that no good copy is left to mend.
  bool FindsDamageForGood() const;
  // Those of the range with that key; none in a gap.
  std::vector<std::string> FindMembers(const std::string& key) const;

  // Asks the key's owner, unless the last look shows it done. Returns whether it does.
  bool Split(const std::string& key);

  // One round of `weir recover --trust-disks`. Returns how many nodes it vouched for.
  size_t TrustDisks();
  // Fails as the command does.
  absl::Status AcceptLoss(OnLoss on_loss);

 private:
  void RetireSilentNodes();
  absl::Status CarryOut(const std::vector<control::Reopening>& reopenings, OnLoss on_loss);
  absl::Status Reopen(const wire::Take& take);
  void Await(const bool& done);

  Cluster& cluster_;
  Planner& planner_;
  Loop& loop_;
  control::NodeClient node_client_;
  control::ClusterState state_;
  control::Survey survey_;
  control::ClusterView cluster_view_;
};

}  // namespace weir::sim
