#include "testing/fuzz/releases.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/base/check.h"
#include "common/io/net/stream.h"

namespace weir::fuzz {
namespace {

// New values of old enums, which the code keeps from older peers.
const Lines kGuardedValues = {
    "Operation::Condition::kAtLeast",  // By the level, as are the next two.
    "Operation::Condition::kAtMost",
    "Operation::Kind::kAdd",
    "rpc::Code::kPart",            // It answers only batches.
    "wire::Standing::kUnvouched",  // An older owner counts only those that it knows as voters.
};

struct Line {
  explicit Line(const std::string& text) {
    std::string verb;
    std::istringstream words(text);
    words >> name >> verb;
    is_value = verb == "=";
    type = is_value ? name.substr(0, name.rfind("::")) : name;
    if (verb == "since") words >> since;
  }

  std::string name;
  std::string type;
  bool is_value = false;
  uint16_t since = 0;
};

}  // namespace

const std::filesystem::path kSource = WEIR_SOURCE;
const std::filesystem::path kGoldenWire = kSource / "testing/fuzz/golden_wire.txt";
const std::filesystem::path kReleased = kSource / "testing/fuzz/released";

Lines LinesOf(const std::filesystem::path& path) {
  Lines lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) lines.insert(line);
  return lines;
}

std::vector<ReleaseRecord> Releases() {
  std::vector<ReleaseRecord> releases;
  for (const auto& entry : std::filesystem::directory_iterator(kReleased)) {
    const std::filesystem::path& folder = entry.path();
    ReleaseRecord release{.name = folder.filename(),
                          .wire = LinesOf(folder / "wire.txt"),
                          .stored = LinesOf(folder / "stored.txt")};
    std::string label;
    std::ifstream numbers(folder / "numbers.txt");
    WEIR_CHECK(!(numbers >> label >> release.wire_version >> label >> release.level).fail());
    if (release.wire_version >= io::kWireVersionMin) releases.push_back(std::move(release));
  }
  std::ranges::sort(releases, {}, &ReleaseRecord::wire_version);
  return releases;
}

Lines WireConflicts(const ReleaseRecord& release, uint16_t wire_version, const Lines& wire) {
  Lines known_types;
  for (const std::string& line : release.wire) known_types.insert(Line(line).type);
  // An older node refuses a call that it does not know.
  for (const char* open : {"sample", "wire::OwnerCall", "wire::ReplicaCall"})
    known_types.erase(open);
  const auto may_be_added = [&](const Line& line) {
    return !known_types.contains(line.type) || line.since > release.wire_version ||
           (line.is_value && kGuardedValues.contains(line.name));
  };
  Lines conflicts;
  for (const std::string& line : release.wire) {
    if (!wire.contains(line)) conflicts.insert("lacks " + line);
  }
  for (const std::string& line : wire) {
    const bool fits = wire_version > release.wire_version && may_be_added(Line(line));
    if (!fits && !release.wire.contains(line)) conflicts.insert("adds " + line);
  }
  return conflicts;
}

}  // namespace weir::fuzz
