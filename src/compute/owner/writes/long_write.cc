#include "compute/owner/writes/long_write.h"

#include "common/base/key_words.h"
#include "protocol/wire/operations.h"

namespace weir::owner {
namespace {

// Sorting the entries themselves would take several times as long, and much of a write's patience.
// All keys have their first `shared_size` bytes in common.
void WantInOrder(Values& values, std::span<const Operation> steps, size_t shared_size) {
  struct Ranked {
    uint64_t word;
    const Operation* step;
  };
  std::vector<Ranked> sorted;
  sorted.reserve(steps.size());
  for (const Operation& step : steps) {
    if (!wire::IsBlind(step)) sorted.push_back({LeadingWord(step.key.substr(shared_size)), &step});
  }
  std::ranges::sort(sorted, [](const Ranked& a, const Ranked& b) {
    return a.word != b.word ? a.word < b.word : a.step->key < b.step->key;
  });
  values.Reserve(sorted.size());
  for (const Ranked& one : sorted) values.Want({one.step, 1}, /*has_deadlines=*/true);
  values.Sort();
}

void Examine(LongWrite& write, uint32_t level) {
  const bool decoded = wire::DecodeOperations(write.request.operations, write.operations);
  write.validity = decoded ? wire::Validate(write.operations, level)
                           : Status{Status::Code::kInvalid, "the write is malformed"};
  write.spans_groups = write.validity.ok() && wire::SpansGroups(write.operations);
  if (!write.validity.ok() || write.spans_groups) return;
  const auto [lowest, highest] = std::ranges::minmax_element(write.operations, {}, &Operation::key);
  write.keys = {KeySpan::Through(lowest->key, highest->key)};
  write.writes = std::ranges::any_of(write.operations, wire::Writes);
  write.puts = wire::HasPut(write.operations);
  write.uses_watches = std::ranges::any_of(write.operations, wire::UsesWatch);
  write.sets_deadlines = std::ranges::any_of(write.operations, wire::SetsDeadline);
  WantInOrder(write.values, write.operations, SharedPrefixSize(lowest->key, highest->key));
}

}  // namespace

void LongWrite::Prepare(Lane& lane, const wire::Write& request,
                        absl::AnyInvocable<void(std::shared_ptr<LongWrite>)> done) {
  auto write = std::make_shared<LongWrite>();
  write->bytes.Append(request.operations);
  write->request = request;
  write->request.operations = write->bytes.view();
  lane.options.worker->Submit([&loop = lane.loop, level = lane.directory.level(),
                               write = std::move(write), done = std::move(done)]() mutable {
    Examine(*write, level);
    loop.Post(
        [write = std::move(write), done = std::move(done)]() mutable { done(std::move(write)); });
  });
}

void LongWrite::Evaluate(Lane& lane, std::shared_ptr<LongWrite> write, TimeSpan now, Task done) {
  lane.options.worker->Submit(
      [&loop = lane.loop, now, write = std::move(write), done = std::move(done)]() mutable {
        WatchTable table;
        Watches none(table, /*seed=*/0, /*range=*/0, /*start=*/0);
        Effect& effect =
            write->effect.emplace(owner::Evaluate(write->operations, write->values, none, now));
        // No outcomes say that every step was applied.
        if (!effect.mutations.empty() && std::ranges::all_of(write->operations, wire::IsBlind)) {
          effect.outcomes = {};
        }
        loop.Post(std::move(done));
      });
}

}  // namespace weir::owner
