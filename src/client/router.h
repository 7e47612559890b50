#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/loop.h"
#include "weir/store.h"

namespace weir::client {

// A Store on the given loop: what weir::Client, the Redis front end and the simulator all use.
// `addresses` are compute nodes to ask when no owner is known or the known one does not answer.
std::unique_ptr<Store> MakeRouter(io::Loop& loop, std::vector<std::string> addresses);

}  // namespace weir::client
