#pragma once

#include <memory>
#include <string_view>

#include "common/io/loop/loop.h"

namespace weir::pool {

// Names a registered region. Its generation is never reused, and it is never 0.
using Handle = uint64_t;

enum class Verb : uint8_t { kRead = 1, kWrite = 2, kCompareAndSwap = 3, kFlush = 4 };

enum class VerbStatus : uint8_t {
  kOk = 0,
  kRevoked = 1,      // The handle is revoked or was never issued.
  kOutOfBounds = 2,  // Or misaligned, or not at the end of an append-only region.
  kDiskFailed = 3,
  kRejected = 4,  // The region does not accept the bytes of a WRITE.
};

// The poster's own words, handed back with the completion. They are not sent.
struct Tag {
  uint64_t source = 0;
  uint64_t position = 0;
  uint64_t round = 0;
};

struct Completion {
  Verb verb = Verb::kRead;
  VerbStatus status = VerbStatus::kOk;
  Tag tag;
  std::string_view bytes;  // What a READ read; valid during the callback.
  uint64_t previous = 0;   // What a compare-and-swap found.
};

// One-sided access to a memory node: the whole of what real RDMA would have to provide.
//
// The verbs posted in one turn travel as a batch and are executed in order. They complete in order
// too, except that a FLUSH completes later than the verbs around it, when its data is durable.
class QueuePair {
 public:
  // Never called from inside a method of the queue pair. May post verbs; must not destroy it.
  class Listener {
   public:
    virtual void OnCompletion(const Completion& completion) = 0;
    // Shows a tag a little before its completion, so that the listener can prefetch.
    virtual void Foresee(const Tag& /*tag*/) {}
    // The connection failed. Verbs that have not completed never will, and may have been executed.
    // The next verb posted opens a new connection.
    virtual void OnBroken() = 0;

   protected:
    ~Listener() = default;
  };

  virtual ~QueuePair() = default;

  // More than 24 MiB is out of bounds.
  virtual void Read(Handle handle, uint64_t offset, size_t size, const Tag& tag) = 0;
  // Copies the bytes, at most 24 MiB.
  virtual void Write(Handle handle, uint64_t offset, std::string_view bytes, const Tag& tag) = 0;
  virtual void CompareAndSwap(Handle handle, uint64_t offset, uint64_t expected, uint64_t desired,
                              const Tag& tag) = 0;
  // Must directly follow another verb, whose tag it takes. If that one succeeds, this completes
  // when all that the node had taken in by then is durable, and otherwise never. It adds nothing to
  // the batch, whose FLUSHes all travel as one flag.
  virtual void Flush() = 0;
  // A region remembers its last use. The next verb counts as one that was `age` ago.
  virtual void Backdate(Duration age) = 0;

  // Bytes posted but not yet sent.
  virtual size_t unsent() const = 0;
  // How long a batch usually takes to be executed and answered. A stall hardly changes it.
  virtual Duration round_trip() const = 0;
  // How much longer than usual the oldest batch has waited to be executed. Zero while so
  // many bytes are on their way that they may be the cause.
  virtual Duration lag() const = 0;
};

// A queue pair over one of the loop's streams.
std::unique_ptr<QueuePair> ConnectQueuePair(io::Loop& loop, io::Endpoint endpoint,
                                            QueuePair::Listener& listener);

}  // namespace weir::pool
