#pragma once

#include <memory>

#include "common/base/fifo.h"
#include "common/io/loop/loop.h"
#include "common/rpc/overload.h"

namespace weir::owner {

// Decides when a lane begins its transactions across groups. To begin one costs little, and the
// rest of its work falls on other lanes, which cannot refuse it. So the excess waits here, in
// order, where it holds no lock and a refusal wastes nothing.
//
// A lane has as many under way as it has ended in one span, and a few more. So their number doubles
// with each round while they take less than a span, and otherwise settles where they take a little
// more. Those that are older count only as far as others that old still get their votes. So a part
// that is slow holds all back, and one that is out of service does not.
class Intake {
  struct Leave {
    void operator()(Intake* intake) const { intake->End(began, period); }
    Instant began;
    uint64_t period;
  };

 public:
  // A transaction is under way for as long as it has this. The intake must outlive it.
  using Ticket = std::unique_ptr<Intake, Leave>;
  // With kShed the queue is overloaded, and this one is to be refused if it may be.
  enum class Verdict : uint8_t { kBegin, kShed, kDropped };
  // It may call Begin(), unless it is dropped.
  using Done = absl::AnyInvocable<void(Verdict)>;

  explicit Intake(io::Loop& loop) : loop_(loop) {}

  // For each that arrives: whether it need not wait. Its range's commits take so long at best.
  bool Passes(Duration commit_time);
  // Never runs `done` at once.
  void Wait(const void* range, Done done);
  void Drop(const void* range);
  Ticket Begin();
  static void OnVotes(const Ticket& ticket) { ticket->NoteVotes(ticket.get_deleter().began); }

  // Enough for most of those that begin now.
  Duration time_needed() const { return usual_time_ * 3 / 2; }

 private:
  struct Waiter {
    const void* range = nullptr;
    Instant since;
    Done done;
  };

  // Of one period, which lasts a span.
  struct Counts {
    size_t under_way = 0;  // Of those that began in it.
    size_t ended = 0;
    size_t voted_slowly = 0;
  };

  bool HasRoom();
  void AdvancePeriods();
  void NoteVotes(Instant began);
  void End(Instant began, uint64_t period);
  void Serve();

  io::Loop& loop_;
  Duration span_ = 1ns;
  uint64_t period_ = 0;
  Instant period_start_;
  Counts present_;
  Counts last_;
  size_t under_way_ = 0;
  Duration usual_time_{};
  Fifo<Waiter> waiters_;
  rpc::Overload overload_;
  io::Deferred turn_end_{loop_, [this] { Serve(); }};
  io::Timer timer_{loop_, [this] { Serve(); }};
};

}  // namespace weir::owner
