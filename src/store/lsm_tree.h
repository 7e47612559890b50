#pragma once

#include "store/folder.h"
#include "store/tree.h"

namespace weir::store {

std::unique_ptr<Tree> NewLsmTree(Folder& folder, std::shared_ptr<const FileSet> files,
                                 uint64_t seed);

}  // namespace weir::store
