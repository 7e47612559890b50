#pragma once

// A target feeds arbitrary bytes to a parser, and stops the process if the outcome is wrong.
// docs/testing.md says how to run them.

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "testing/sim/world/chance.h"

namespace weir::fuzz {

using Inputs = std::vector<std::string>;

struct Target {
  std::string_view name;
  size_t quick_count = 0;  // Of mutated inputs in the tests: up to a second's worth.
  // Well-formed inputs, from the real writers.
  std::function<Inputs()> seeds;
  std::function<void(std::string_view input)> run;
};

std::vector<Target> AllTargets();
std::vector<Target> RespTargets();
std::vector<Target> CodecTargets();
std::vector<Target> ClusterTargets();
std::vector<Target> PoolTargets();
std::vector<Target> DiskTargets();
std::vector<Target> DumpTargets();
Target PackedFileTarget();

// Most inputs are a list of these. Each stands in for one of the numbered parts of something that
// is too large, or too intricate, to come about by mutation.
struct Part {
  uint16_t number = 0;
  std::string_view bytes;
};

// Parts are separated by a mark, so that a mutation can change the length of one.
inline constexpr std::string_view kPartMark = "<\xfe\xfd>";
std::string InputOf(const Part& part);
std::vector<Part> PartsOf(std::string_view input);

// Changes a few places. It knows varints and strings, and likes numbers at which sums overflow.
std::string Mutate(std::string input, std::string_view other, sim::Chance& chance);

// A copy with nothing behind it, so that a sanitizer sees any read past its end.
class Exact {
 public:
  explicit Exact(std::string_view bytes) : bytes_(bytes.begin(), bytes.end()) {}
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::vector<char> bytes_;
};

}  // namespace weir::fuzz
