#pragma once

#include "common/base/gauge.h"
#include "memory/replica/maintenance/disk_gate.h"
#include "memory/replica/node.h"
#include "memory/replica/offloader.h"

namespace weir::replica {

// Writes the archive's closed pieces like flushes, and removes files whose time is up. The files
// get only the room that nothing else wants, and beyond that the oldest go early.
class LogArchiver {
 public:
  // `on_change` asks for another Look().
  LogArchiver(Node& node, io::Loop& loop, DiskGate& gate, Task on_change);

  // `room` is what all the files may take.
  void Look(double room);

 private:
  void Step(LogArchive::PieceId piece, std::shared_ptr<LogFileWriter> writer);
  void RemoveSome(UnixMs now, double room);
  void Warn(std::string_view why);

  Node& node_;
  LogArchive& archive_;
  io::Loop& loop_;
  DiskGate& gate_;
  Task on_change_;
  Offloader offloader_;
  io::Timer timer_;
  Gauge::Part bytes_;
  int64_t shown_bytes_ = -1;
  size_t write_count_ = 0;
  bool removing_ = false;
  Instant next_warning_;
};

}  // namespace weir::replica
