#pragma once

#include "compute/owner/lane.h"
#include "protocol/wire/standby_calls.h"

namespace weir::owner {

// A standby's side of the watch. It hears the beats of the owners that it covers, and raises the
// alarm for the ranges of one that falls silent.
//
// The silence must be the owner's own. So halfway through its patience the standby pings those
// ranges' replicas, and it takes a range only if most of them have answered and its own turns were
// on time. Where beats are often late, as on an overloaded machine, it grows more patient.
class OwnerWatch {
 public:
  using Alarm = absl::AnyInvocable<void(const wire::CoveredRange&)>;

  OwnerWatch(Lane& lane, Alarm alarm) : lane_(lane), alarm_(std::move(alarm)) {}

  void Serve(rpc::ReplyTo to, const wire::Cover& beat);
  // Answers all beats, and forgets their senders.
  void Stop();

 private:
  struct Owner {
    explicit Owner(OwnerWatch& watch)
        : timer(watch.lane_.loop, [this, &watch] { watch.Look(*this); }) {}

    std::map<RangeId, wire::CoveredRange> ranges;
    Duration least_patience{};
    rpc::ReplyTo last_beat;
    std::vector<rpc::ReplyTo> unanswered;
    std::optional<Instant> heard_at;  // Nothing unless it owes a beat.
    double late_beat_count = 0;       // It fades.
    // While it is suspected: since when, and the ranges that have had no alarm yet.
    std::optional<Instant> suspected_at;
    std::vector<RangeId> untaken;
    Instant look_due;
    io::Timer timer;
  };

  void AnswerBeats(Owner& owner);
  static Duration PatienceWith(const Owner& owner);
  static void LookAt(Owner& owner, Instant time);
  void Look(Owner& owner);
  void Suspect(Owner& owner);
  bool MostHaveAnswered(const std::vector<std::string>& replicas, Instant since);

  Lane& lane_;
  Alarm alarm_;
  std::map<uint64_t, Owner> owners_;  // By sender.
};

}  // namespace weir::owner
