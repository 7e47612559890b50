#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace weir {

using Task = absl::AnyInvocable<void()>;

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

// Random, and never 0.
using RangeId = uint64_t;
// Counts a range's owners. A higher epoch fences every lower one.
using Epoch = uint64_t;
// A byte offset in a range's log. A write's version is the end of the record that holds it.
using Position = uint64_t;
// Milliseconds since 1970. As a value's deadline, 0 means that it has none.
using UnixMs = uint64_t;

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

// Lets one std::visit call take a lambda for each alternative.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};

}  // namespace weir
