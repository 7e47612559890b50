#pragma once

#include "memory/store/file_set.h"
#include "memory/store/memtable/memtables.h"

// What a Timeline has ended for every allowed read, found without reading a block.
namespace weir::store {

// Drops the files that hold nothing else, and then the clears that have nothing left to hide.
// Those may go only if no memtable from before the set's timeline can still be searched, and no
// merge can bring a dropped file's records back.
void DropDeadFiles(FileSet& files, const Retention& retention, bool may_drop_clears);

// From samples: the bytes that a flush would turn into garbage, by giving the files this timeline.
uint64_t EstimateEndedBytes(const FileSet& files, const Memtables& memtables,
                            const Timeline& timeline, Position at);

}  // namespace weir::store
