#pragma once

#include <memory>
#include <string>

#include "common/base/lifetime.h"
#include "common/io/loop/loop.h"
#include "protocol/wire/intent_calls.h"

namespace weir::owner {

// Takes a lane's intent calls to the owners of their keys, as a client would. The calls of one turn
// to one lane travel as a batch.
class Messenger {
 public:
  struct Sent {
    wire::IntentCall::Kind kind;
    log::IntentId intent;
    std::string_view key;  // To whose owner.
  };

  class Listener {
   public:
    // A Prepare ends with kLost if it may have arrived, and otherwise as a write would. Any other
    // call is repeated for some seconds, and then ends with kBusy.
    virtual void OnAnswer(const Sent& call, rpc::Code code, std::string_view body) = 0;

   protected:
    ~Listener() = default;
    void StopListening() { lifetime_.Renew(); }

   private:
    friend Messenger;

    Lifetime lifetime_;
  };

  // It asks its own node for routes, and connects to nobody until it has something to send.
  Messenger(io::Loop& loop, std::string own_address);
  ~Messenger();

  // The listener never hears of it inside this call, and need not outlive it.
  void Send(const wire::IntentCall& call, Listener& listener);
  // One that nobody has had.
  log::IntentId NewId();
  // The wall time, unless that is not above the last.
  wire::Rank NewRank() { return last_rank_ = std::max(last_rank_ + 1, loop_.WallTime()); }

 private:
  class Call;
  struct Calls;

  Calls& calls();

  io::Loop& loop_;
  std::string own_address_;
  std::unique_ptr<Calls> calls_;
  wire::Rank last_rank_ = 0;
};

// The operations of a call that only names a key.
std::string NamingOnly(std::string_view key);

}  // namespace weir::owner
