#pragma once

// What each release sends and stores, as released/ has it. See docs/formats/changing.md.

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace weir::fuzz {

using Lines = std::set<std::string>;

extern const std::filesystem::path kSource;  // The folder src/.
extern const std::filesystem::path kGoldenWire;
extern const std::filesystem::path kReleased;

Lines LinesOf(const std::filesystem::path& path);

struct ReleaseRecord {
  std::string name;
  uint16_t wire_version = 0;
  uint32_t level = 0;
  Lines wire;
  Lines stored;
};

// Those with which today's program still speaks.
std::vector<ReleaseRecord> Releases();

// The lines by which a program with that wire would misunderstand the release.
Lines WireConflicts(const ReleaseRecord& release, uint16_t wire_version, const Lines& wire);

}  // namespace weir::fuzz
