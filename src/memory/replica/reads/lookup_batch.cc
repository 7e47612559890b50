#include "memory/replica/reads/lookup_batch.h"

#include <absl/container/inlined_vector.h>

namespace weir::replica {
namespace {

constexpr size_t kTreeHeadSize = 3 * kCacheLineSize;

}  // namespace

void LookupBatch::Add(rpc::ReplyTo to, const wire::Lookup& request, Replica* replica) {
  Held& held = held_[size_++];
  held.to = to;
  held.request = request;
  held.request.key = held.key = request.key;
  held.replica = replica;
  if (replica != nullptr) PrefetchObject(*replica);
  if (size_ == kSizeMax) return Run();
  turn_end_.Schedule();
}

void LookupBatch::Run() {
  const std::span<Held> batch = std::span(held_).first(std::exchange(size_, 0));
  for (Held& held : batch) held.prefetch.emplace(held.request.key);
  if (batch.size() > 1) StepTrees(batch);
  for (bool more = true; std::exchange(more, false);) {
    for (Held& held : batch) {
      if (held.prefetch->needs_tree() || held.prefetch->done()) continue;
      held.prefetch->Step();
      more = true;
    }
  }
  for (Held& held : batch) {
    serve_(held.to, held.request, held.replica, *held.prefetch);
    held.prefetch.reset();
  }
}

// It waits for no lock, so the order in which it takes them does not matter.
void LookupBatch::StepTrees(std::span<Held> batch) {
  absl::InlinedVector<std::unique_lock<Replica>, kSizeMax> locks;
  absl::InlinedVector<std::pair<store::Tree*, store::LookupPrefetch*>, kSizeMax> steps;
  for (Held& held : batch) {
    if (held.replica == nullptr) continue;
    auto* lock =
        std::ranges::find_if(locks, [&](auto& one) { return one.mutex() == held.replica; });
    if (lock == locks.end()) lock = &locks.emplace_back(*held.replica, std::try_to_lock);
    if (!lock->owns_lock() || held.replica->contents() == nullptr) continue;
    steps.emplace_back(&held.replica->contents()->tree(), &*held.prefetch);
    Prefetch(steps.back().first, kTreeHeadSize);
    const Bounds& bounds = held.replica->contents()->state().range.bounds;
    PrefetchLine(bounds.start.data());
    PrefetchLine(bounds.end.data());
  }
  for (bool more = true; std::exchange(more, false);) {
    for (const auto& [tree, prefetch] : steps) {
      if (!prefetch->needs_tree()) continue;
      tree->StepPrefetch(*prefetch);
      more = true;
    }
  }
}

}  // namespace weir::replica
