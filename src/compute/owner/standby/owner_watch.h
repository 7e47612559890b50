#pragma once

#include <absl/functional/function_ref.h>

#include "compute/owner/lane.h"
#include "protocol/wire/standby_calls.h"

namespace weir::owner {

// A standby's side of the watch. It hears the beats of the owners that it covers, and raises the
// alarm for the ranges of one that falls silent, and for those that one reports as stuck.
//
// The silence must be the owner's own. So halfway through its patience the standby pings those
// ranges' replicas, and it takes a range only if most of them have answered and its own turns were
// on time. Where beats are often late, as on an overloaded machine, it grows more patient.
// So it does while it has little time to spare.
// With the pings it summons the owner through those replicas. If that answers through most, only
// the way between the two has failed, and the range stays.
// It takes a stuck range only if most replicas answer this lane promptly.
//
// A move is work, and work makes beats late. So an idle range is only offered to the clients. It is
// taken when one of them sends a request for it, or once the silence has lasted for long.
class OwnerWatch {
 public:
  enum class Cause : bool { kSilent, kStuck };
  enum class Step : bool { kOffer, kTake };
  using Alarm = absl::AnyInvocable<void(const wire::CoveredRange&, Cause, Step)>;

  OwnerWatch(Lane& lane, Alarm alarm) : lane_(lane), alarm_(std::move(alarm)) {}

  void Serve(rpc::ReplyTo to, const wire::Cover& beat);
  // For a request that no range of this lane has. True if it has raised the alarm for one.
  bool TakeOffered(absl::FunctionRef<bool(const Bounds&)> has_request);
  // Answers all beats, and forgets their senders.
  void Stop();

 private:
  struct Owner {
    explicit Owner(OwnerWatch& watch)
        : timer(watch.lane_.loop, [this, &watch] { watch.Look(*this); }) {}

    uint64_t sender = 0;
    std::map<RangeId, wire::CoveredRange> ranges;
    Duration least_patience{};
    rpc::ReplyTo last_beat;
    std::vector<rpc::ReplyTo> unanswered;
    std::optional<Instant> heard_at;  // Nothing unless it owes a beat.
    double late_beat_count = 0;       // It fades.
    // While it is suspected: since when, and the ranges that have had no alarm yet.
    std::optional<Instant> suspected_at;
    std::vector<RangeId> untaken;
    std::set<std::string> heard_through;  // Memory nodes, since then.
    Instant look_due;
    // While it has stuck ranges: after when an answer of each of their replicas counts.
    std::map<std::string, Instant> asked_at;
    bool counts_as_late = false;
    std::map<RangeId, Cause> offered;  // Each stands for as long as its cause.
    io::Timer timer;
  };

  void AnswerBeats(Owner& owner);
  Duration PatienceWith(const Owner& owner) const;
  bool IsLate(const Owner& owner, Duration delay) const;
  static void LookAt(Owner& owner, Instant time);
  void Look(Owner& owner);
  void Suspect(Owner& owner);
  void Raise(Owner& owner, const wire::CoveredRange& range, Cause cause);
  void AwaitRequests(Owner& owner);
  void Summon(const Owner& owner, const std::string& node);
  void HearOfStuckRanges(Owner& owner, std::span<const wire::StuckRange> stuck);
  bool IsPrompt(Owner& owner, const std::string& node);
  bool MostHaveAnswered(const std::vector<std::string>& replicas, Instant since);

  Lane& lane_;
  Alarm alarm_;
  std::map<uint64_t, Owner> owners_;  // By sender.
};

}  // namespace weir::owner
