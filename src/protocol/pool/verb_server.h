#pragma once

#include <functional>
#include <memory>

#include "common/io/loop/loop.h"
#include "protocol/pool/regions.h"

namespace weir::pool {

// Executes verbs on one loop. It knows nothing of keys and never waits.
class VerbServer {
 public:
  // Runs its argument, on any thread, once all that the node has taken in so far is durable, with
  // false if it never will be. Callbacks run in the order in which they were handed in.
  using WhenDurable = std::function<void(absl::AnyInvocable<void(bool)>)>;

  // `after_batches` runs at the end of each turn in which some were executed.
  // No batch completes sooner than `latency` after it arrived, unless its connection has
  // megabytes of completions waiting.
  static std::unique_ptr<VerbServer> Create(io::Loop& loop, Regions& regions,
                                            WhenDurable when_durable,
                                            std::function<void()> after_batches, Duration latency);
  virtual ~VerbServer() = default;

  virtual void Accept(std::unique_ptr<io::Stream> stream) = 0;
};

}  // namespace weir::pool
