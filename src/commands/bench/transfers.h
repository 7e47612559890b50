#pragma once

#include <memory>

#include "commands/bench/books.h"
#include "commands/bench/load.h"

namespace weir::bench {

// In the timed run a write is a transfer, a lookup reads one balance, and a scan reads them all.
// The passes open, close and delete this thread's share of the accounts.
std::unique_ptr<Load> MakeTransferLoad(const Settings& settings, RunId run, uint32_t thread,
                                       Client& store, Driver::Listener& listener, Books& books);

}  // namespace weir::bench
