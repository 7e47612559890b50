#pragma once

// Whole dumps in memory.

#include "commands/backup/format.h"
#include "testing/fuzz/stored_node.h"

namespace weir::fuzz {

// Of two rows each.
std::vector<backup::Block> BlocksOf(const Rows& rows);
std::string WriteDump(const std::vector<backup::Block>& blocks);
// Adds rows up to the first flaw.
absl::Status ReadDump(std::string_view dump, Rows& rows);

}  // namespace weir::fuzz
