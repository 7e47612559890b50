#pragma once

#include <list>

#include "common/io/loop/loop.h"
#include "common/rpc/overload.h"
#include "common/rpc/throttle.h"

namespace weir::resp {

// Shares two things among one lane's connections: the time of a turn, and the load, which is the
// bytes that commands in flight are likely to move. A connection that wants little of either never
// waits. The others queue, so that together they stay within what the lane and its links clear in
// a few milliseconds.
class ConnectionScheduler {
 public:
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
    bool HasTime();
    bool HasTimeForLongStep();
    bool Admits(size_t own_load, size_t load);

    void CountCommand(size_t size) { Spend(1 + size / kBytesPerEffort); }
    // In place of that, for one that was only parsed.
    void CountRefusal(size_t size) {
      Spend((++refusal_count_ % 4 == 0 ? 1 : 0) + size / kBytesPerEffort);
    }
    // For milliseconds of work on one command. The loop's timers run before the next such step, or
    // a few in a row would cost the node its lease.
    void CountLongStep();

   private:
    void Spend(size_t effort) {
      effort_ += effort;
      connection_scheduler_.effort_ += effort;
    }

    ConnectionScheduler& connection_scheduler_;
    Member& member_;
    size_t effort_ = 0;
    size_t effort_max_ = 0;
    size_t refusal_count_ = 0;
  };

  explicit ConnectionScheduler(io::Loop& loop) : loop_(loop), timer_(loop, [this] { Serve(); }) {}

  // In a later turn, behind those that asked earlier.
  void Call(Member& member);

  // Whether to refuse a read that has waited so long for room.
  bool ShedsRead(Duration wait) {
    return granted_ > 0 && reads_overload_.Refuses(loop_.now(), wait, rpc::Overload::Kind::kRead);
  }

  // Active while the lane's connections are being refused: see Backlog.
  rpc::Overload& overload() { return overload_; }

  // For a command that is begun. Returns what it counts as, which is to be removed again.
  size_t AddLoad(size_t own_load, size_t load);
  void RemoveLoad(size_t load, Instant added);
  void NoteWrite(Duration delay) {
    quickest_write_ = std::min(quickest_write_.value_or(delay), delay);
  }

  // A guess for a connection that has read nothing yet: many new ones may all want large values.
  size_t first_value_size() const;
  void NoteFirstValue(size_t size);

 private:
  // The effort of a small command is 1, and takes about a microsecond.
  static constexpr size_t kBytesPerEffort = kKiB;

  bool HasRoom();
  Instant StandstillEnd() const;
  void BeginRound();
  void Serve();

  io::Loop& loop_;
  std::list<Member*> awaiting_turn_;
  std::list<Member*> awaiting_room_;
  Instant round_;
  size_t effort_ = 0;  // In this round.
  size_t load_ = 0;
  std::optional<Duration> quickest_write_;
  size_t first_value_size_ = 0;
  Instant first_value_expiry_;
  // Keeps an excess in the connections' input, where it costs least to hold or to refuse.
  rpc::Throttle throttle_{{.tolerated = 30ms, .wanted = 14ms}};
  rpc::Overload overload_;
  Duration mean_delay_{};
  // Only large reads wait for room, and their clients expect them to take a while.
  rpc::Overload reads_overload_{{.tolerated = 300ms, .target = 80ms}};
  size_t granted_ = 0;     // What the member that is being called may add to the load.
  Instant last_movement_;  // Of the queue for room, or of a large load.
  io::Timer timer_;
  bool resting_ = false;  // After a long step.
  io::Timer rest_timer_{loop_, [this] { resting_ = false; }};
};

}  // namespace weir::resp
