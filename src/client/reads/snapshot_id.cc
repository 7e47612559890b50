#include "client/reads/snapshot_id.h"

#include <absl/strings/escaping.h>

#include "common/base/hash.h"

namespace weir::client {
namespace {

// Also keeps an id from starting with '-', which a command line would take for an option.
constexpr std::string_view kPrefix = "s2";
constexpr std::string_view kUnsaltedPrefix = "s1";
constexpr size_t kChecksumSize = sizeof(uint32_t);
constexpr size_t kIdSizeMin = sizeof(uint64_t) + kChecksumSize;

}  // namespace

std::string SnapshotId::Text() const {
  Buffer bytes;
  Encode(bytes, *this);
  if (salt != 0) Encode(bytes, salt);
  const auto checksum = static_cast<uint32_t>(Hash(bytes.view()));
  Save(bytes.Extend(kChecksumSize), checksum);
  return std::string(salt != 0 ? kPrefix : kUnsaltedPrefix) +
         absl::WebSafeBase64Escape({bytes.data(), bytes.size()});
}

Status SnapshotId::Parse(std::string_view text) {
  const std::string_view digits = text.substr(std::min(kPrefix.size(), text.size()));
  std::string bytes;
  salt = 0;
  if (absl::WebSafeBase64Unescape({digits.data(), digits.size()}, &bytes)) {
    Reader reader(bytes);
    if (reader(*this) && (!text.starts_with(kPrefix) || reader(salt)) && number != 0 &&
        !interval.empty() && Text() == text) {
      return {};
    }
  }
  if (text.size() > kIdSizeMin && text[0] == kPrefix[0] && text[1] > kPrefix[1] && text[1] <= '9') {
    return {Status::Code::kInvalid, "that snapshot's id is from a newer release of Weir"};
  }
  return {Status::Code::kInvalid, "that is not a snapshot's id"};
}

Status SnapshotId::Covers(const Bounds& keys) const {
  if (keys.empty() || interval.Intersect(keys) == keys) return {};
  return {Status::Code::kInvalid, "the interval must lie inside the snapshot's"};
}

}  // namespace weir::client
