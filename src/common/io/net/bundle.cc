#include "common/io/net/bundle.h"

#include <isa-l/crc.h>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace weir::io {
namespace {

struct Header {
  uint16_t body_size = 0;
  Bundle::Kind kind = Bundle::Kind::kData;
  uint32_t stream = 0;
  uint32_t credit = 0;
  uint32_t body_sum = 0;
  uint32_t own_sum = 0;  // So that a damaged size is not waited for.
};
static_assert(sizeof(Header) == Bundle::kHeaderSize);

uint32_t Crc32c(std::string_view bytes) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                      static_cast<int>(bytes.size()), ~0U);
}

uint32_t SumOf(const Header& header) {
  return Crc32c(BytesOf(header).substr(0, offsetof(Header, own_sum)));
}

uint32_t SumOf(std::string_view body, BodyChecksum checksum) {
  return checksum == BodyChecksum::kOn ? Crc32c(body) : 0;
}

absl::Status Damaged() { return absl::DataLossError("bytes were damaged on their way here"); }

}  // namespace

void AppendBundle(const Bundle& bundle, BodyChecksum checksum, Buffer& out) {
  WEIR_CHECK(bundle.body.size() <= Bundle::kBodySizeMax);
  Header header{static_cast<uint16_t>(bundle.body.size()), bundle.kind, bundle.stream,
                bundle.credit, SumOf(bundle.body, checksum)};
  header.own_sum = SumOf(header);
  out.Append(BytesOf(header));
  out.Append(bundle.body);
}

absl::StatusOr<std::optional<Bundle>> ParseBundle(std::string_view bytes, BodyChecksum checksum) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  const auto header = Load<Header>(bytes.begin());
  if (header.own_sum != SumOf(header)) return Damaged();
  if (header.body_size > Bundle::kBodySizeMax || header.kind > Bundle::Kind::kRefuse) {
    return absl::InvalidArgumentError("the peer sent a malformed bundle");
  }
  const std::string_view body = bytes.substr(sizeof(Header), header.body_size);
  if (body.size() < header.body_size) return std::nullopt;
  if (header.body_sum != SumOf(body, checksum)) return Damaged();
  return Bundle{header.kind, header.stream, header.credit, body};
}

}  // namespace weir::io
