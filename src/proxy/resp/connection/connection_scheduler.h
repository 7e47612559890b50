#pragma once

#include <list>

#include "common/io/loop/loop.h"
#include "common/rpc/overload.h"
#include "proxy/resp/connection/backlog.h"

namespace weir::resp {

// Shares two things among one lane's connections: the time of a turn, and the load, which is the
// bytes that large commands in flight are likely to move. A connection that wants little of either
// never waits. The others queue, so that together they stay within what the lane and its links
// clear in a few milliseconds. Small commands are bounded by their connection's window alone, so an
// owner that is slow holds up no other connection.
class ConnectionScheduler {
 public:
  // A client with so few commands waiting limits itself, however slow their answers are.
  static constexpr size_t kModestCount = 128;
  static constexpr size_t kSmallLoad = 4 * kKiB;

  class Member {
   public:
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;

   protected:
    Member() = default;
    ~Member();

   private:
    friend class ConnectionScheduler;

    struct Place {
      std::list<Member*>* queue = nullptr;
      std::list<Member*>::iterator entry;

      void Take(std::list<Member*>& in, Member& member);
      void Leave();
    };

    // Its turn has come, or there is room for its load.
    virtual void OnCalled() = 0;

    Place for_turn_;
    Place for_room_;
  };

  // One stretch of a member's work.
  class Visit {
   public:
    Visit(ConnectionScheduler& connection_scheduler, Member& member);

    // Each of these calls the member later if it says no.
    bool HasTime() { return effort_ < checked_effort_ || CheckTime(); }
    // In simple commands.
    size_t time_left() const { return effort_max_ - std::min(effort_, effort_max_); }
    bool HasTimeForLongStep();
    bool Admits(size_t own_load, size_t load) {
      return load <= kSmallLoad || AdmitsLarge(own_load, load);
    }

    void CountCommand(size_t size, bool is_simple) {
      Spend((is_simple ? 1 : kCommandEffort) + size / kBytesPerEffort);
    }
    // It counts for less, or a connection that is behind would stay so, and have all the refusals.
    void CountRefusal(size_t size) {
      Spend((++refusal_count_ % kRefusalsPerEffort == 0 ? 1 : 0) + size / kBytesPerEffort);
    }
    // For milliseconds of work on one command. The loop's timers run before the next such step, or
    // a few in a row would cost the node its lease.
    void CountLongStep();

   private:
    bool CheckTime();
    bool AdmitsLarge(size_t own_load, size_t load);
    void Spend(size_t effort) {
      effort_ += effort;
      connection_scheduler_.effort_ += effort;
    }

    ConnectionScheduler& connection_scheduler_;
    Member& member_;
    size_t effort_ = 0;
    size_t effort_max_ = 0;
    size_t refusal_count_ = 0;
    size_t checked_effort_ = 0;  // Up to which it has time in any case.
  };

  ConnectionScheduler(io::Loop& loop, size_t in_flight_count_max)
      : loop_(loop), in_flight_count_max_(in_flight_count_max), timer_(loop, [this] { Serve(); }) {}

  // In a later turn, behind those that asked earlier.
  void Call(Member& member);

  // Whether to refuse a read that has waited so long for room.
  bool ShedsRead(Duration wait) {
    return granted_ > 0 && reads_overload_.Refuses(loop_.now(), wait, rpc::Overload::Kind::kRead);
  }

  Backlog::Lane& backlogs() { return backlogs_; }

  // For a connection that has so many commands unanswered. If not, their answers will call it.
  bool HasRoomBeside(size_t own_count) const {
    return in_flight_count_ < in_flight_count_max_ || own_count < kModestCount;
  }
  // For a command that is sent. Returns whether its load counts, and so is to be removed again.
  bool AddLoad(size_t own_load, size_t load) {
    ++in_flight_count_;
    const bool counts = load > kSmallLoad && own_load + load > kLightLoad;
    if (counts) load_ += load;
    return counts;
  }
  void RemoveLoad(size_t counted_load) {
    --in_flight_count_;
    if (counted_load > 0) RemoveLargeLoad(counted_load);
  }

  // A guess for a connection that has read nothing yet: many new ones may all want large values.
  size_t first_value_size() const;
  void NoteFirstValue(size_t size);

 private:
  // The effort of a simple command is 1, and takes about a third of a microsecond.
  static constexpr size_t kCommandEffort = 4;
  static constexpr size_t kBytesPerEffort = 512;
  static constexpr size_t kRefusalsPerEffort = 4;
  // So much of each connection's is not counted, or a large pool would leave no room for others.
  static constexpr size_t kLightLoad = 16 * kKiB;

  void RemoveLargeLoad(size_t load);
  bool HasRoom() const;
  Instant StandstillEnd() const;
  void BeginRound();
  void Serve();

  io::Loop& loop_;
  const size_t in_flight_count_max_;
  size_t in_flight_count_ = 0;
  std::list<Member*> awaiting_turn_;
  std::list<Member*> awaiting_room_;
  Instant round_;
  size_t effort_ = 0;  // In this round.
  size_t load_ = 0;
  size_t first_value_size_ = 0;
  Instant first_value_expiry_;
  Backlog::Lane backlogs_;
  // Only large reads wait for room, and their clients expect them to take a while.
  rpc::Overload reads_overload_{{.tolerated = 300ms, .target = 80ms}};
  size_t granted_ = 0;     // What the member that is being called may add to the load.
  Instant last_movement_;  // Of the queue for room, or of a large load.
  io::Timer timer_;
  bool resting_ = false;  // After a long step.
  io::Timer rest_timer_{loop_, [this] { resting_ = false; }};
};

}  // namespace weir::resp
