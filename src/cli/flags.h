#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/types.h"

namespace weir::cli {

// Flags whose values are written as base/units.h describes. The variable's present value is shown
// as the default, unless it is 0. It must outlive the parsing.
CLI::Option* AddSizeFlag(CLI::App& command, const std::string& name, uint64_t& bytes,
                         const std::string& help);
CLI::Option* AddDurationFlag(CLI::App& command, const std::string& name, Duration& duration,
                             const std::string& help);

}  // namespace weir::cli
