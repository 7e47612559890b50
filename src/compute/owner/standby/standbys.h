#pragma once

#include <list>

#include "compute/owner/lane.h"
#include "compute/owner/standby/move_feed.h"

namespace weir::owner {

// Of the memory nodes that the lane has just used; 0 if there is none.
Duration MedianRoundTrip(const Lane& lane);

// An owner's side of the watch. It shares the lane's ranges out among a few lanes of other nodes,
// and beats to them while the lane has requests. The beats come from the lane's own loop, so they
// stop when it does. They also name the ranges whose replicas the lane cannot reach in time.
// OwnerWatch is the other side.
class Standbys {
 public:
  Standbys(Lane& lane, MoveFeed& feed);

  // To be called for each request.
  void NoteRequest() {
    if (std::exchange(beats_left_, kBeatsAfterRequest) == 0) Beat();
  }

  // To be called every second for each range that is served, with a count of its clients' requests.
  void NoteRequestCount(RangeId id, uint64_t count);

  // Each move has clients send all such writes again, which may cost more than any stall. So the
  // ranges that this lane stands in for stay here, uncovered, for half a minute.
  void NoteLargeWrite();
  // So does any range whose retry table is large, as each replica sends that in a take-over.
  void NoteRetryBytes(RangeId id, size_t size);

  // Has a standby watch over the range, which is served here, or is about to be.
  void Cover(const Route& route);
  void Uncover(RangeId range);
  void Forget(RangeId range);

  // This lane takes the range in place of a stalled owner.
  void StandIn(RangeId range, const LaneId& home);
  // Whether such ranges are still few beside its own.
  bool HasRoom() const;
  // The range is meant to be here.
  void SettleIn(RangeId range);
  // Adds what the planner needs in order to move ranges back, and notes which have learners.
  void Annotate(wire::Report::Reply& report);

  // For good.
  void Dismiss();

 private:
  struct Standby {
    Standby(io::Loop& loop, const LaneId& id)
        : lane_id(id), caller(loop, {id.address, io::Service::kOwner, id.lane, id.node}) {}

    LaneId lane_id;
    rpc::Caller caller;
    uint64_t sender = 0;
    bool answers = false;
    Instant sent_at;
    std::set<RangeId> ranges;
    std::set<RangeId> changed;  // Since the last beat.
    std::vector<wire::StuckRange> stuck;
  };

  struct Range {
    std::optional<Route> route;  // Nothing while it is not to be covered.
    Standby* standby = nullptr;
    uint64_t request_count = 0;
    Instant used_at = Instant::min();
    bool is_idle = true;  // As its standby knows it.
    // The rest is for a range that this lane stands in for.
    std::optional<LaneId> home;
    Instant taken_at;
    bool on_probation = false;
    bool has_learner = false;
    bool has_large_writes = false;
  };

  // About four seconds.
  static constexpr uint32_t kBeatsAfterRequest = 1024;

  void Beat();
  // Returns the longest lag.
  Duration FindStuckRanges();
  void Send(Standby& standby);
  void SendChanges();
  // Keeps a wire::Attend waiting at that memory node, if there is a connection.
  void Attend(Peer& peer);
  void SetAnswers(Standby& standby, bool answers);
  void Review();
  void Assign(RangeId id, Range& range);
  void AssignAll();

  Lane& lane_;
  MoveFeed& feed_;
  std::list<Standby> standbys_;
  std::map<RangeId, Range> ranges_;
  std::map<const Peer*, Instant> next_attendances_;
  Duration patience_ = lane_.options.standby_patience;  // It follows the round trips.
  uint32_t beats_left_ = 0;
  uint32_t probation_beats_left_ = 0;
  std::optional<Instant> beat_at_;  // Nothing while the lane is idle.
  std::deque<Instant> stalls_;      // When the last few ended.
  bool stalled_ = false;
  bool dismissed_ = false;
  io::Timer beat_timer_{lane_.loop, [this] { Beat(); }};
  io::Timer review_timer_{lane_.loop, [this] { Review(); }};
  io::Deferred send_changes_{lane_.loop, [this] { SendChanges(); }};
};

}  // namespace weir::owner
