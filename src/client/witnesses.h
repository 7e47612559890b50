#pragma once

#include <functional>
#include <list>

#include "common/base/gauge.h"
#include "common/rpc/caller.h"
#include "protocol/lease/lease_periods.h"
#include "protocol/topology/cluster_role.h"
#include "protocol/topology/route.h"

namespace weir::client {

// The compute nodes that renew the lease of a process outside the cluster: see
// lease::LeasePeriods. It needs only calls that the clients' password allows.
//
// One answer is enough, and each question goes to two nodes, so one that stalls delays nothing. A
// node that is late gives its place to the next, and one that misses some ranges to any that misses
// none. An answer passes on the node's own contact with its age, so the two leases do not add up.
//
// A node that is asked must call the roll of all memory nodes. So all processes prefer the first
// few of the roster, each in an order of its own, and turn to the others in the roster's order.
class Witnesses {
 public:
  using Urgency = lease::LeasePeriods::Urgency;
  using OnAnswer =
      std::function<void(const std::string& witness, const lease::Reading&, const lease::Contact&)>;
  using OnNodes = std::function<void(const std::vector<RunningNode>&)>;

  // It learns of the other nodes from the `seeds`, and tells `on_roster` every second.
  Witnesses(io::Loop& loop, const std::vector<std::string>& seeds, OnNodes on_roster);

  // `on_answer` runs for each answer. More are asked if the last question is overdue.
  void Ask(Urgency urgency, const OnAnswer& on_answer);

  // Why the last question that failed did so, for people.
  const absl::Status& obstacle() const { return obstacle_; }
  const ClusterRole& role() const { return role_; }

 private:
  struct Witness {
    Witness(io::Loop& loop, const std::string& address);
    const std::string& address() const { return caller.endpoint().address; }

    rpc::Caller caller;
    Instant silent_since;  // If it owes an answer.
    bool failed = false;
    size_t rank = SIZE_MAX;  // 0 if it is preferred, and otherwise its place in the roster.
    Instant whole_at = Instant::min();  // Of its last answer, if that missed no range.
  };

  void AskFirst(std::list<Witness>& witnesses, size_t count, Urgency urgency,
                const OnAnswer& on_answer);
  void Ask(Witness& witness, Urgency urgency, const OnAnswer& on_answer);
  Duration SilenceOf(const Witness& witness) const;
  bool IsLate(const Witness& witness) const;
  void Sort();
  void AskForRoster(Witness& witness);
  void TakeRoster(const std::vector<RunningNode>& nodes);

  io::Loop& loop_;
  OnNodes on_roster_;
  std::list<Witness> nodes_;
  // Kept apart, because a seed may be another name of one of those.
  std::list<Witness> seeds_;
  Instant seeds_count_until_;  // Until then they may be the only ones to rule out a pause.
  Instant next_roster_;
  Instant next_spare_reading_;
  std::optional<Instant> misses_since_;  // No answer has covered all ranges since then.
  size_t turn_ = 0;
  ClusterRole role_;
  Gauge::Part known_count_;
  absl::Status obstacle_ = absl::UnavailableError("no node answered");
};

}  // namespace weir::client
