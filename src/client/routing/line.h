#pragma once

#include <array>

#include "common/rpc/caller.h"

namespace weir::client {

// The connection to one lane, which is replaced when it is stuck. A lost packet can hold a TCP
// connection for 200 ms while another to the same lane would get through.
//
// A line that waits in silence pings its lane, which answers at once however slow its ranges are.
// If that brings nothing either, it pings on a spare connection. Only if the spare is answered
// twice running, and the other still has nothing, does the spare take its place. So a lane that is
// slow, stopped or out of reach is sent no call twice. A spare that was not needed is closed, and
// the next is tried only after a rest, which grows while that keeps happening.
class Line {
 public:
  // `on_replaced` runs after the old connection's calls have ended as kLost.
  Line(io::Loop& loop, const io::Endpoint& endpoint, Task on_replaced);

  rpc::Caller& caller() { return main_->caller; }
  const rpc::Caller& caller() const { return main_->caller; }

  // Makes a call whose answer does not show that the lane can serve keys.
  template <class Request, class Callback>
  void Aside(const Request& request, Callback done) {
    Aside(*main_, request, std::move(done));
  }
  bool has_asides() const { return main_->aside_count > 0; }
  // These two leave out asides.
  size_t waiting() const { return caller().waiting() - main_->aside_count; }
  uint64_t answer_count() const {
    return main_->caller.reply_count() + spare_->caller.reply_count() - aside_reply_count_;
  }

  void OnAnswered(Duration delay) {
    quickest_ = std::min(quickest_, delay);
    last_delay_ = delay;
  }
  // The lane has refused a call that will be sent again.
  void OnBusy();
  // Called every few milliseconds while anything is in flight. `owed_for` is how long the lane has
  // answered nothing but asides.
  void Watch(Duration elapsed, Duration owed_for);

 private:
  enum class Stage : uint8_t { kIdle, kWaiting, kPinged, kTryingSpare };

  struct Connection {
    rpc::Caller caller;
    size_t aside_count = 0;
  };

  template <class Request, class Callback>
  void Aside(Connection& connection, const Request& request, Callback done) {
    ++connection.aside_count;
    connection.caller.Call(request,
                           [this, &connection, done = std::move(done)](const auto& result) mutable {
                             --connection.aside_count;
                             if (rpc::IsReply(result.code)) ++aside_reply_count_;
                             done(result);
                           });
  }

  bool Stuck() const;
  bool MayAct() const;
  void DropSpare();
  void Enter(Stage stage);
  void Ping();
  void PingSpare(int count);
  void Replace();

  io::Loop& loop_;
  Task on_replaced_;
  std::array<Connection, 2> connections_;
  Connection* main_ = &connections_.front();
  Connection* spare_ = &connections_.back();
  uint64_t aside_reply_count_ = 0;
  Duration quickest_ = 1h;  // Until the first answer, the lane may be at any distance.
  Duration last_delay_{};

  Stage stage_ = Stage::kIdle;
  Duration stage_length_{};
  uint64_t received_size_ = 0;  // When the stage began.
  Duration rest_{};
  Instant rests_until_;
  Instant busy_until_;
  io::Timer replace_timer_;
};

}  // namespace weir::client
