#pragma once

#include "common/base/byte_queue.h"
#include "common/io/loop/loop.h"

namespace weir::rpc {

// Paces one connection's calls whose replies may be large. Each is charged what recent replies
// weighed, and waits while the charges and the unsent output come to a few megabytes. A charge
// counts until its reply is sent, or until the era in which it was made is over.
class Meter {
 public:
  struct alignas(uint64_t) Charge {
    uint32_t size = 0;  // 0 for a call that is not metered.
    uint32_t era = 0;
  };

  class Host {
   public:
    virtual size_t unsent() const = 0;
    // Returns false if it has destroyed the meter.
    virtual bool Begin(std::string_view call, Charge charge) = 0;
    virtual void Refuse(std::string_view call) = 0;

   protected:
    ~Host() = default;
  };

  Meter(io::Loop& loop, Host& host)
      : loop_(loop), host_(host), timer_(loop, [this] { Review(); }) {}

  // The charge is empty if the call was queued or refused.
  Charge Admit(std::string_view call);
  // `reply_size` is 0 for a failure.
  void Settle(Charge charge, size_t reply_size);
  void OnDrained() {
    if (!waiting_.empty()) timer_.Within(0ns);
  }

  size_t waiting_size() const { return waiting_.size(); }

 private:
  struct Header {
    Instant deadline;
    size_t size;
  };

  bool HasRoom() const;
  Charge TakeCharge();
  void Review();

  io::Loop& loop_;
  Host& host_;
  ByteQueue waiting_;  // A header and a call, in turn.
  size_t reply_size_ = 256 * kKiB;
  bool answered_ = false;  // Until then, reply_size_ is a mere guess.
  size_t charged_ = 0;     // In this era.
  uint32_t era_ = 0;
  Instant era_end_;
  io::Timer timer_;
};

}  // namespace weir::rpc
