#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "protocol/pool/arena.h"
#include "protocol/pool/queue_pair.h"

namespace weir::pool {

// Memory that peers may reach with verbs.
struct alignas(64) Region {
  // Null for a region of no bytes, whose handle serves only to be checked by a READ or a FLUSH.
  Block block;

  // If set, the region is append-only: a WRITE must start at `filled`, a READ must end by it, and
  // there is no compare-and-swap, so the node's own threads may read the filled part without a
  // lock. It is called with each WRITE's bytes in place, after `filled` has moved and before the
  // handle can be revoked. It must not block.
  absl::AnyInvocable<void(const Block& block, std::string_view bytes)> on_append;
  // If set, it sees those bytes before `filled` moves, and may refuse them.
  absl::AnyInvocable<bool(std::string_view bytes)> accepts;
  // The cache line that those two use, to be prefetched.
  const void* context = nullptr;
  std::atomic<size_t> filled = 0;

  // Held by Regions::Access(), because a region may be registered under several handles.
  std::mutex verb_mutex;
  Instant used_at = Instant::min();  // By the last verb, less any age that it gave.
};

// The regions of one memory node. Thread-safe.
class Regions {
 public:
  // The seed must differ from one start of the node to the next, so that old handles stay dead.
  static std::unique_ptr<Regions> Create(uint64_t seed);
  virtual ~Regions() = default;

  virtual Handle Register(std::shared_ptr<Region> region) = 0;
  // Once this returns, no verb on the handle is under way or will succeed. Revoking a dead handle
  // does nothing. Must not be called from inside Access() or `on_append` of the same region.
  // Returns the region's `used_at`, or Instant::min() for a dead handle.
  virtual Instant Revoke(Handle handle) = 0;

  struct Target {
    Handle handle = 0;
    uint64_t offset = 0;
    size_t written_size = 0;
  };
  // Starts to load what a verb will need of each. That takes two steps, so it pays for several.
  virtual void Prefetch(std::span<const Target> targets) = 0;
  // Runs `verb` on the region, excluding revocation and other verbs. False if there is none.
  virtual bool Access(Handle handle, absl::FunctionRef<void(Region&)> verb) = 0;
};

}  // namespace weir::pool
