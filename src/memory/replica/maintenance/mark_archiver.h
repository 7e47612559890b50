#pragma once

#include "memory/replica/node.h"
#include "memory/replica/offloader.h"

namespace weir::replica {

// Moves the older removal marks from their checkpoints into the MarkArchive, many at a time.
class MarkArchiver {
 public:
  MarkArchiver(Node& node, io::Loop& loop, Offloader& offloader)
      : node_(node), loop_(loop), offloader_(offloader) {}

  void StartIfDue();

 private:
  absl::Status Archive(const MarkArchive::Entries& entries);

  Node& node_;
  io::Loop& loop_;
  Offloader& offloader_;
  Instant next_start_;
};

}  // namespace weir::replica
