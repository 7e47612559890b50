#include "commands/backup/format.h"

#include <fmt/core.h>
#include <zstd.h>

#include <array>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/format_version.h"
#include "common/base/hash.h"
#include "common/io/security/credentials.h"
#include "protocol/wire/operations.h"

namespace weir::backup {
namespace {

constexpr size_t kMagicSize = 8;
constexpr size_t kHeaderSize = kMagicSize + sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kSignatureSize = 32;
constexpr int kCompressionLevel = 1;

struct Frame {
  uint32_t section;
  uint32_t rows_size;
  uint32_t body_size;
};
constexpr uint32_t kEndSection = UINT32_MAX;

Mark After(Mark mark, std::string_view fields, std::string_view body, std::string_view signature) {
  mark.offset += fields.size() + body.size() + signature.size() + sizeof mark.checksum;
  mark.checksum = Hash(body, Hash(fields, mark.checksum));
  if (mark.is_signed) mark.checksum = Hash(signature, mark.checksum);
  return mark;
}

// The mark ties a record to its place, and to the header of one writing of the file.
std::string Signature(std::string_view key, Mark mark, std::string_view fields,
                      std::string_view body) {
  return io::Sign(
      key, fmt::format("{}{}{}{}", BytesOf(mark.offset), BytesOf(mark.checksum), fields, body));
}

bool IsBeyondLimits(const wire::StoredRow& row) {
  return row.key.size() > kKeySizeMax || row.value.size() > kValueSizeMax ||
         row.deadline > INT64_MAX;
}

}  // namespace

Block Pack(uint32_t section, std::string_view encoded_rows) {
  const size_t size = encoded_rows.size();
  WEIR_CHECK(size > 0);
  WEIR_CHECK(size <= kBlockSizeMax);
  Block block{section, static_cast<uint32_t>(size)};
  const size_t packed_size = ZSTD_compress(block.body.Reserve(size), size - 1, encoded_rows.data(),
                                           size, kCompressionLevel);
  ZSTD_isError(packed_size) ? block.body.Append(encoded_rows) : block.body.Commit(packed_size);
  return block;
}

absl::Status Decompress(Block& block) {
  if (block.body.size() == block.rows_size) return absl::OkStatus();
  Buffer plain;
  if (ZSTD_decompress(plain.Extend(block.rows_size), block.rows_size, block.body.data(),
                      block.body.size()) != block.rows_size) {
    return absl::DataLossError("it has a block that cannot be decompressed");
  }
  block.body = std::move(plain);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<wire::StoredRow>> Unpack(Block& block) {
  WEIR_TRY(Decompress(block));
  std::vector<wire::StoredRow> rows;
  if (!wire::DecodeRows(block.body.view(), rows) || std::ranges::any_of(rows, IsBeyondLimits) ||
      std::ranges::adjacent_find(rows, std::greater_equal(), &wire::StoredRow::key) != rows.end()) {
    return absl::DataLossError("it has a block with malformed rows");
  }
  return rows;
}

absl::Status DumpWriter::Start(uint64_t taken_at) {
  const uint32_t version = mark_.is_signed ? kSignedVersion : kSignedVersion - 1;
  return Write(fmt::format("{}{}{}", role_.format->magic, BytesOf(version), BytesOf(taken_at)), "");
}

absl::Status DumpWriter::Add(const Block& block) {
  const Frame frame{block.section, block.rows_size, static_cast<uint32_t>(block.body.size())};
  return Write(BytesOf(frame), block.body.view());
}

absl::Status DumpWriter::End() { return Write(BytesOf(Frame{kEndSection, 0, 0}), ""); }

absl::Status DumpWriter::Write(std::string_view fields, std::string_view body) {
  const std::string signature =
      mark_.is_signed ? Signature(role_.keys.front(), mark_, fields, body) : "";
  mark_ = After(mark_, fields, body, signature);
  WEIR_TRY(output_(fields));
  WEIR_TRY(output_(body));
  return output_(signature + std::string(BytesOf(mark_.checksum)));
}

absl::StatusOr<uint64_t> DumpReader::Start() {
  std::array<char, kHeaderSize> header{};
  const absl::StatusOr<size_t> size = input_({header.data(), kMagicSize});
  WEIR_TRY(size.status());
  const std::string noun(format_->noun);
  if (*size == 0) return absl::DataLossError("it is empty, so it is not a Weir " + noun);
  if (!format_->magic.starts_with({header.data(), *size})) {
    return absl::InvalidArgumentError("it is not a Weir " + noun);
  }
  WEIR_TRY(Fill(std::span(header).subspan(*size)));
  const auto version = Load<uint32_t>(&header[kMagicSize]);
  WEIR_TRY(CheckVersion("the " + noun, version, std::clamp(version, 1U, format_->version)));
  mark_.is_signed = version == kSignedVersion;
  WEIR_TRY(ReadChecksum(BytesOf(header), ""));
  return Load<uint64_t>(&header[kMagicSize + sizeof version]);
}

absl::StatusOr<bool> DumpReader::Next(Block& block) {
  Frame frame{};
  WEIR_TRY(Fill({reinterpret_cast<char*>(&frame), sizeof frame}));
  if (frame.section == kEndSection && frame.rows_size == 0 && frame.body_size == 0) {
    WEIR_TRY(ReadChecksum(BytesOf(frame), ""));
    if (padded_) return false;
    char extra = 0;
    const absl::StatusOr<size_t> size = input_({&extra, 1});
    WEIR_TRY(size.status());
    if (*size == 0) return false;
    return absl::DataLossError(fmt::format("the {} is damaged: more follows its end at byte {}",
                                           format_->noun, mark_.offset));
  }
  if (frame.body_size == 0 || frame.body_size > frame.rows_size ||
      frame.rows_size > kBlockSizeMax) {
    return Damaged();
  }
  block.section = frame.section;
  block.rows_size = frame.rows_size;
  block.body.Clear();
  WEIR_TRY(Fill({block.body.Extend(frame.body_size), frame.body_size}));
  WEIR_TRY(ReadChecksum(BytesOf(frame), block.body.view()));
  return true;
}

absl::Status DumpReader::Fill(std::span<char> bytes) {
  const absl::StatusOr<size_t> size = input_(bytes);
  if (!size.ok() || *size == bytes.size()) return size.status();
  return absl::DataLossError(
      fmt::format("the {} is cut off in the record at byte {}", format_->noun, mark_.offset));
}

absl::Status DumpReader::ReadChecksum(std::string_view fields, std::string_view body) {
  std::array<char, kSignatureSize + sizeof mark_.checksum> tail{};
  const std::string_view signature(tail.data(), mark_.is_signed ? kSignatureSize : 0);
  WEIR_TRY(Fill({tail.data(), signature.size() + sizeof mark_.checksum}));
  const Mark next = After(mark_, fields, body, signature);
  if (Load<uint64_t>(&tail[signature.size()]) != next.checksum) return Damaged();
  const auto has_signed = [&](const std::string& key) {
    return io::SameSignature(signature, Signature(key, mark_, fields, body));
  };
  if (!keys_.empty() && std::ranges::none_of(keys_, has_signed))
    return absl::DataLossError("it was not signed with this --switch-secret-file");
  mark_ = next;
  return absl::OkStatus();
}

absl::Status DumpReader::Damaged() const {
  return absl::DataLossError(
      fmt::format("the {} is damaged in the record at byte {}", format_->noun, mark_.offset));
}

DumpReader::Input InputFrom(std::string_view bytes) {
  return [bytes](std::span<char> into) mutable -> absl::StatusOr<size_t> {
    const size_t size = bytes.copy(into.data(), into.size());
    bytes.remove_prefix(size);
    return size;
  };
}

}  // namespace weir::backup
