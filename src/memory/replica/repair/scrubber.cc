#include "memory/replica/repair/scrubber.h"

#include "memory/replica/replica.h"

namespace weir::replica {
namespace {

// Short, so that a node that restarts more often than it steps still gets on.
constexpr Duration kFirstDelayMax = 10s;
constexpr Duration kSavePeriod = 10s;
// What a checkpoint counts as. A node with next to nothing is not kept busy either.
constexpr uint64_t kStepSizeMin = io::kSectorSize;
constexpr uint64_t kPassSizeMin = 16 * kStepSizeMin;

}  // namespace

Scrubber::Scrubber(JobContext& context) : context_(context), next_step_(context) {
  context_.loop.Post([this] {
    const Duration delay = std::min(context_.node.options.scrub_period / 10, kFirstDelayMax);
    next_save_ = context_.loop.now();
    next_step_.After(delay, [this] { Step(); });
  });
}

void Scrubber::Step() {
  due_ = context_.loop.now();
  if (archive_lag_ > 0) return StepArchive();
  const bool save_place = due_ >= next_save_;
  if (save_place) next_save_ = due_ + kSavePeriod;
  context_.gate.Pass(DiskGate::kMerge, [this, save_place] {
    Node& node = context_.node;
    context_.offloader.Run(
        node.environment.mergers,
        [&node, save_place] { return node.engine->ScrubNext(save_place); },
        [this](const store::Engine::Scrubbed& scrubbed) { OnStepped(scrubbed); });
  });
}

void Scrubber::OnStepped(const store::Engine::Scrubbed& scrubbed) {
  Node& node = context_.node;
  if (scrubbed.checkpoint) {
    Replica& replica = node.Obtain(*scrubbed.checkpoint);
    const std::lock_guard lock(replica);
    if (scrubbed.checkpoint_damaged) replica.SaveAgain();
    if (Contents* contents = replica.contents()) replica.FlushTo(contents->applied());
  }
  Rest(scrubbed.bytes, /*of_archive=*/false);
}

void Scrubber::StepArchive() {
  context_.gate.Pass(DiskGate::kMerge, [this] {
    context_.offloader.Run(
        context_.node.environment.mergers,
        [&archive = context_.node.log_archive] { return archive.ScrubNext(); },
        [this](uint64_t size) { Rest(size, /*of_archive=*/true); });
  });
}

void Scrubber::Rest(uint64_t size, bool of_archive) {
  const Node& node = context_.node;
  const auto read = static_cast<double>(std::max(size, kStepSizeMin));
  const auto engine = static_cast<double>(std::max(node.engine->disk_bytes(), kPassSizeMin));
  const auto archive = static_cast<double>(node.log_archive.disk_bytes());
  archive_lag_ = archive == 0
                     ? 0
                     : archive_lag_ + (of_archive ? -std::min(read / archive, 1.0) : read / engine);
  const double share = read / (engine + archive);
  const auto pause =
      std::chrono::duration_cast<Duration>(node.options.scrub_period * std::min(share, 1.0));
  next_step_.After(due_ + pause - context_.loop.now(), [this] { Step(); });
}

}  // namespace weir::replica
