#include "protocol/log/record.h"

#include <algorithm>

#include "common/base/hash.h"

namespace weir::log {
namespace {

// A lag that does not fit says nothing: it reads back as position 0.
constexpr uint32_t kLagUnknown = UINT32_MAX;

uint32_t LagOf(Position behind, Position ahead) {
  return std::min<Position>(ahead - behind, kLagUnknown);
}

Position Behind(Position ahead, uint32_t lag) {
  return lag == kLagUnknown || lag > ahead ? 0 : ahead - lag;
}

uint64_t ChecksumOf(std::string_view bytes, RangeId range, Point previous) {
  return Hash(bytes.substr(sizeof(uint64_t)), range ^ previous.checksum);
}

}  // namespace

std::optional<Record> Record::Peek(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return std::nullopt;
  const auto header = Load<Header>(bytes.data());
  if (header.size < kHeaderSize || header.size > bytes.size()) return std::nullopt;
  return Record(header, bytes.substr(0, header.size));
}

Record Record::Close(Buffer& bytes, RangeId range, Point previous, Kind kind, Progress progress,
                     uint32_t level) {
  Header header{.position = previous.position,
                .size = static_cast<uint32_t>(bytes.size()),
                .version = kRecordVersion,
                .kind = kind,
                .has_dates = static_cast<uint8_t>(level >= kDatesLevel),
                .commit_lag = LagOf(progress.commit, previous.position),
                .floor_lag = LagOf(progress.floor, progress.commit)};
  Save(bytes.data(), header);
  header.checksum = ChecksumOf(bytes.view(), range, previous);
  Save(bytes.data(), header.checksum);
  return {header, bytes.view()};
}

bool Record::Follows(RangeId range, Point previous) const {
  return header_.position == previous.position &&
         header_.checksum == ChecksumOf(bytes_, range, previous);
}

Progress Record::progress() const {
  const Position commit = Behind(header_.position, header_.commit_lag);
  return {commit, Behind(commit, header_.floor_lag)};
}

}  // namespace weir::log
