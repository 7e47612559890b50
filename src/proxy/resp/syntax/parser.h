#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/base/types.h"
#include "proxy/resp/syntax/argument_hash.h"
#include "weir/types.h"

namespace weir::resp {

// A command's name, then its arguments.
using Words = std::span<const std::string_view>;

// Cuts a client's bytes into commands: arrays of bulk strings, or inline lines. It remembers how
// far it has read an unfinished command, so the work is linear however the input is divided.
class Parser {
 public:
  // The problem with a client that opens a TLS handshake, and would wait for ever for its answer.
  static constexpr std::string_view kNoTls = "this port does not speak TLS";

  struct Limits {
    // Past one of these, the command is skipped without being kept.
    size_t word_size = kValueSizeMax;
    size_t command_size = 16 * kMiB;
    size_t word_count = 128 * kKiB;
    // Past one of these, the input is taken for garbage.
    size_t announced_size = 64 * kMiB;
    size_t announced_count = 16 * kMiB;
    size_t line_size = 64 * kKiB;
  };

  enum class Verdict : uint8_t {
    kIncomplete,  // Offer the unused bytes again, with more behind them.
    kNothing,     // An empty command, or part of one that is being skipped.
    kCommand,     // See words().
    kTooLarge,    // Said once for a command, as soon as that and its name are known. See problem().
    kMalformed,   // The parser is of no further use. See problem().
  };

  // Drops what it has used from the front of `input`.
  Verdict Next(std::string_view& input, const Limits& limits);

  // Valid while the input is, and until the next call of Next().
  Words words() const { return words_; }
  std::string_view problem() const { return problem_; }
  // Of a command that is being skipped, or empty. Valid as long as words().
  std::string_view skipped_name() const { return skipped_name_; }
  // The ArgumentHash of a command, if that verdict has skipped the last of it.
  std::optional<uint64_t> TakeSkippedHash() { return std::exchange(skipped_hash_, std::nullopt); }

  // Gives up on the array that Next() found incomplete, as if it were too large. False if it was
  // something else.
  bool SkipUnfinished(std::string_view& input);
  // Frees what a long command needed, and so ends the lifetime of words().
  void Trim();
  // What it keeps about an unfinished command, beside the input.
  size_t held_size() const { return extents_.capacity() * sizeof(Extent); }
  size_t word_count_so_far() const { return extents_.size(); }

 private:
  struct Extent {
    size_t offset = 0;
    size_t size = 0;
  };

  Verdict ReadLine(std::string_view& input, const Limits& limits);
  Verdict ReadArray(std::string_view& input, const Limits& limits);
  Verdict Skip(std::string_view& input, const Limits& limits);
  // Reads a line such as "$12" at the offset, and moves past it. Returns a verdict if it cannot.
  std::optional<Verdict> ReadHeader(std::string_view input, char type, size_t most, size_t& offset,
                                    size_t& number);
  Verdict Refuse(std::string_view& input, std::string_view problem);
  Verdict Fail(std::string_view problem);
  Verdict Deliver(std::string_view bytes);
  void Use(std::string_view& input);

  size_t read_size_ = 0;  // Of the unfinished command at the front of the input.
  size_t words_left_ = 0;
  std::vector<Extent> extents_;

  bool skipping_ = false;
  size_t skip_size_ = 0;  // What is left of the word being skipped.
  bool skips_name_ = false;
  ArgumentHash arguments_;  // Those that were skipped so far.
  std::optional<uint64_t> skipped_hash_;

  std::string unquoted_;
  std::vector<std::string_view> words_;
  std::string_view problem_;
  std::string_view skipped_name_;
};

}  // namespace weir::resp
