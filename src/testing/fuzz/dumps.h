#pragma once

// Whole dumps in memory, and a backup's folder.

#include "commands/backup/continuous/test_folder.h"
#include "testing/fuzz/stored_node.h"

namespace weir::fuzz {

// Of two rows each.
std::vector<backup::Block> BlocksOf(const Rows& rows);
std::string WriteDump(const std::vector<backup::Block>& blocks);
// Adds rows up to the first flaw.
absl::Status ReadDump(std::string_view dump, Rows& rows);

// It has each kind of file and of change that a restore reads.
void WriteSampleBackup(backup::TestFolder& folder);

}  // namespace weir::fuzz
