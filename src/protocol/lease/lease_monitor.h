#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "common/base/slot_table.h"
#include "common/io/loop/loop.h"
#include "common/rpc/channel.h"
#include "protocol/lease/claims.h"
#include "protocol/lease/clock.h"
#include "protocol/lease/failure_detector.h"
#include "protocol/topology/replica_sets.h"

namespace weir::lease {

// A memory node's side of leases. It hears the compute nodes' beats and claims, and offers each of
// its ranges that no live lease covers to that range's successors: at once to the first, and to
// one more after each FailoverStep(). It should have a loop to itself.
class LeaseMonitor {
 public:
  using Visit = absl::FunctionRef<void(const Descriptor&, Epoch promised, const LaneId& holder)>;
  // Shows the node's replicas that have contents. Given a range, it shows only that one's, even if
  // it is empty.
  using VisitReplicas = absl::AnyInvocable<void(std::optional<RangeId>, Visit)>;

  // That of the node's folders.
  using Level = std::function<uint32_t()>;
  // The addresses of all memory nodes by their names, as etcd had them at some time since the
  // start.
  using MemoryNodes = std::function<std::map<std::string, std::string>()>;

  LeaseMonitor(io::Loop& loop, const ReplicaSets& replica_sets, VisitReplicas visit_replicas,
               Level level, MemoryNodes memory_nodes, bool has_run_before = true);

  void Accept(std::unique_ptr<io::Stream> stream);

 private:
  // A compute node's connection. From its Hello on, it is that node's lease.
  struct Session final : rpc::Channel::Receiver {
    explicit Session(LeaseMonitor& owner)
        : lease_monitor(owner), look_timer(owner.loop_, [this] { lease_monitor.Look(*this); }) {}
    bool OnFrame(std::string_view frame) override;
    void OnClose(const absl::Status& /*reason*/) override { lease_monitor.Close(*this); }

    // Leaves it out, and returns false, if the node has long stopped reading.
    template <class Message>
    bool Send(const Message& message);

    LeaseMonitor& lease_monitor;
    uint64_t id = 0;
    std::optional<rpc::Channel> channel;
    // From the Hello on.
    std::string node;
    uint32_t level_max = 0;
    std::optional<FailureDetector> failure_detector;
    wire::Beat last_beat;
    Claims claims;
    uint64_t told_version = 0;  // Of the replica sets.
    io::Timer look_timer;
  };

  struct Vacancy {
    Epoch promised = 0;
    Instant since;
    Instant next_offer;
    size_t offer_count = 0;
  };

  void Handle(Session& session, const wire::Hello& hello);
  void Handle(Session& session, const wire::Beat& beat);
  void Handle(Session& session, const wire::Renewal& renewal);
  void Handle(Session& session, const wire::Claim& claim);
  void Handle(Session& session, const wire::Doubt& doubt);
  void Handle(Session& session, const wire::Alarm& alarm);
  void Handle(Session& session, const wire::Served& served);
  void Handle(Session& session, wire::Vacancy vacancy);
  void Close(Session& session);
  // Their ages count from the first renewal after each, which errs young.
  std::vector<wire::FreedSet> FreedSets();

  // Demands a beat of the node, which a client doubts or a watcher finds overdue.
  void Hurry(const std::string& node, bool is_overdue);
  void Look(Session& lease);
  void RaiseAlarm(const Session& late);
  // A lease or a claim has changed, which calls for a survey within that time.
  void SurveyWithin(Duration delay);
  void Survey();
  // Whether the node is alive, and of a release whose fences this one accepts.
  bool CanServe(const Session& lease) const;
  bool Covered(RangeId range, Epoch promised, const LaneId& holder) const;
  Instant FirstOffer(RangeId range, const Vacancy& vacancy, const LaneId& holder) const;
  // The nodes that can serve, in an order that is the same on every memory node and differs for
  // each seed.
  std::vector<Session*> Ranking(uint64_t seed) const;
  void Offer(const Descriptor& range, Vacancy& vacancy);

  io::Loop& loop_;
  const Clock clock_{loop_};
  const ReplicaSets& replica_sets_;
  std::map<uint64_t, Instant> freed_at_;  // By the version of those.
  uint64_t dated_version_ = 0;
  VisitReplicas visit_replicas_;
  Level level_;
  MemoryNodes memory_nodes_;
  const bool has_run_before_;
  SlotTable<Session> sessions_;
  std::map<std::string, Session*> leases_;
  std::map<std::string, Claims> departed_;  // Their connections closed.
  Duration step_ = 1s;                      // The shortest FailoverStep() of any lease.
  absl::flat_hash_set<RangeId> surveyed_;
  std::map<RangeId, Vacancy> vacancies_;
  std::optional<Instant> gathered_at_;  // Nothing until a compute node has come.
  Instant changed_at_;
  io::Timer survey_timer_;
};

}  // namespace weir::lease
