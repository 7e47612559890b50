#include "memory/replica/feed/log_archiver.h"

#include <spdlog/spdlog.h>

#include "common/base/counter.h"

namespace weir::replica {
namespace {

constexpr Duration kLookPeriod = 1s;
constexpr Duration kWarningPeriod = 1min;
constexpr size_t kRemovalCountMax = 16;
constexpr std::string_view kNoRoom = "the disk has no room for it";

Gauge kept_bytes("weir_feed_log_bytes", "Disk that holds the log for the change feed.");
Counter written_bytes("weir_feed_log_written_bytes_total",
                      "Bytes of log written to disk for the change feed");
Counter early_drops("weir_feed_log_early_drops_total",
                    "Pieces of log that were not kept for the whole of --feed-retention");

}  // namespace

LogArchiver::LogArchiver(Node& node, io::Loop& loop, DiskGate& gate, Task on_change)
    : node_(node),
      archive_(node.log_archive),
      loop_(loop),
      gate_(gate),
      on_change_(std::move(on_change)),
      offloader_(loop),
      timer_(loop, [this] { on_change_(); }),
      bytes_(kept_bytes) {}

void LogArchiver::Look(double room) {
  const UnixMs now = Duration(loop_.WallTime()) / 1ms;
  RemoveSome(now, room);
  while (write_count_ < node_.options.job_count_max) {
    // The newest log is what readers need most, so it waits for older files to go.
    if (removing_ && static_cast<double>(archive_.disk_bytes()) > node_.disk_room) break;
    std::optional<LogArchive::Unwritten> piece = archive_.TakeUnwritten(now);
    if (!piece) break;
    if (static_cast<double>(piece->file.size()) > room) {
      archive_.EndWrite(piece->id, /*stored=*/false);
      Warn(kNoRoom);
      on_change_();
      continue;
    }
    ++write_count_;
    written_bytes.Add(piece->file.size());
    Step(piece->id, std::make_shared<LogFileWriter>(node_.files_disk, piece->file,
                                                    std::move(piece->spans), piece->keys));
  }
  const auto bytes = static_cast<int64_t>(archive_.disk_bytes());
  if (bytes > 0) timer_.Within(kLookPeriod);
  if (std::exchange(shown_bytes_, bytes) != bytes) bytes_.Set(bytes);
}

void LogArchiver::Step(LogArchive::PieceId piece, std::shared_ptr<LogFileWriter> writer) {
  gate_.Pass(DiskGate::kFlush, [this, piece, writer = std::move(writer)] {
    gate_.OnStepBegun(DiskGate::kFlush);
    offloader_.Run(
        node_.environment.flushers, [writer] { return writer->Step(); },
        [this, piece, writer](const absl::StatusOr<bool>& done) {
          gate_.OnStepEnded(DiskGate::kFlush);
          if (done.ok() && !*done) return Step(piece, writer);
          if (!done.ok()) Warn(std::string(done.status().message()));
          archive_.EndWrite(piece, done.ok());
          --write_count_;
          on_change_();
        });
  });
}

void LogArchiver::RemoveSome(UnixMs now, double room) {
  if (removing_) return;
  std::vector<LogArchive::PieceId> pieces;
  double excess = static_cast<double>(archive_.disk_bytes()) - room;
  while (pieces.size() < kRemovalCountMax) {
    auto oldest = archive_.TakeOldest(now);
    if (!oldest && excess > 0) {
      oldest = archive_.TakeOldest(UINT64_MAX);
      if (oldest) Warn(kNoRoom);
    }
    if (!oldest) break;
    pieces.push_back(oldest->first);
    excess -= static_cast<double>(oldest->second.size());
  }
  if (pieces.empty()) return;
  removing_ = true;
  offloader_.Run(
      node_.environment.flushers,
      [this, pieces = std::move(pieces)] {
        absl::Status status;
        for (const LogArchive::PieceId piece : pieces) status.Update(archive_.Remove(piece));
        return status;
      },
      [this](const absl::Status& status) {
        removing_ = false;
        status.ok() ? on_change_() : timer_.Within(kLookPeriod);
      });
}

void LogArchiver::Warn(std::string_view why) {
  early_drops.Add();
  if (loop_.now() < next_warning_) return;
  next_warning_ = loop_.now() + kWarningPeriod;
  spdlog::warn("some of the change feed's log is not kept for --feed-retention: {}", why);
}

}  // namespace weir::replica
