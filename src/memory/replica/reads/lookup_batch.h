#pragma once

#include <array>

#include "common/io/loop/loop.h"
#include "common/rpc/server.h"
#include "memory/replica/replica.h"
#include "memory/store/lookup_prefetch.h"

namespace weir::replica {

// Holds lookups until the end of the turn, or until there are enough, and takes their cache misses
// side by side. Each is then served, with all its checks, as if it had just arrived.
class LookupBatch {
 public:
  using Serve =
      absl::AnyInvocable<void(rpc::ReplyTo, const wire::Lookup&, Replica*, store::LookupPrefetch&)>;

  LookupBatch(io::Loop& loop, Serve serve)
      : serve_(std::move(serve)), turn_end_(loop, [this] { Run(); }) {}

  // No replica's lock may be held. `replica` is null if the range is unknown.
  void Add(rpc::ReplyTo to, const wire::Lookup& request, Replica* replica);

 private:
  static constexpr size_t kSizeMax = 32;

  struct Held {
    rpc::ReplyTo to;
    wire::Lookup request;
    std::string key;
    Replica* replica = nullptr;
    std::optional<store::LookupPrefetch> prefetch;
  };

  void Run();
  // The steps that need the replicas' locks.
  static void StepTrees(std::span<Held> batch);

  Serve serve_;
  io::Deferred turn_end_;
  size_t size_ = 0;
  std::array<Held, kSizeMax> held_;
};

}  // namespace weir::replica
