#include "proxy/resp/syntax/parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "common/io/security/tls_context.h"

namespace weir::resp {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kDigitCountMax = 18;
constexpr size_t kKeptWordCount = 128;
constexpr size_t kKeptLineSize = 2 * kKiB;

bool IsSpace(char c) { return absl::ascii_isspace(c); }

// Takes what follows a backslash inside double quotes. Requires at least one byte.
char TakeEscape(std::string_view& line) {
  const char letter = line.front();
  line.remove_prefix(1);
  uint8_t byte = 0;
  if (letter == 'x' && line.size() >= 2 &&
      std::from_chars(line.begin(), line.begin() + 2, byte, 16).ptr == line.begin() + 2) {
    line.remove_prefix(2);
    return static_cast<char>(byte);
  }
  const size_t known = std::string_view("nrtba").find(letter);
  return known == std::string_view::npos ? letter : "\n\r\t\b\a"[known];
}

// Moves one word of an inline command to `out`. False if its quotes do not close at its end.
bool TakeWord(std::string_view& line, std::string& out) {
  char quote = 0;
  while (!line.empty() && (quote != 0 || !IsSpace(line.front()))) {
    const char c = line.front();
    line.remove_prefix(1);
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (quote != 0 && c == quote) {
      return line.empty() || IsSpace(line.front());
    } else if (c == '\\' && quote != 0 && !line.empty() && (quote == '"' || line[0] == quote)) {
      out += TakeEscape(line);
    } else {
      out += c;
    }
  }
  return quote == 0;
}

}  // namespace

Parser::Verdict Parser::Next(std::string_view& input, const Limits& limits) {
  if (input.empty()) return Verdict::kIncomplete;
  if (skipping_) return Skip(input, limits);
  return input.front() == '*' ? ReadArray(input, limits) : ReadLine(input, limits);
}

bool Parser::SkipUnfinished(std::string_view& input) {
  if (skipping_ || words_left_ == 0) return false;
  Refuse(input, "");
  return true;
}

void Parser::Trim() {
  if (words_.capacity() > kKeptWordCount) words_ = std::vector<std::string_view>();
  if (extents_.capacity() > kKeptWordCount && extents_.empty()) extents_ = std::vector<Extent>();
  if (unquoted_.capacity() > kKeptLineSize) std::string().swap(unquoted_);
}

Parser::Verdict Parser::ReadLine(std::string_view& input, const Limits& limits) {
  if (io::BeginsTls(input)) return Fail(kNoTls);
  const size_t end = input.substr(0, limits.line_size).find('\n', read_size_);
  if (end == std::string_view::npos) {
    read_size_ = input.size();
    return read_size_ < limits.line_size ? Verdict::kIncomplete
                                         : Fail("too long an inline command");
  }
  std::string_view line = input.substr(0, end);
  read_size_ = end + 1;
  Use(input);

  unquoted_.clear();
  while (!line.empty()) {
    if (IsSpace(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    const size_t offset = unquoted_.size();
    if (!TakeWord(line, unquoted_)) return Fail("unbalanced quotes");
    extents_.push_back({offset, unquoted_.size() - offset});
  }
  return Deliver(unquoted_);
}

Parser::Verdict Parser::ReadArray(std::string_view& input, const Limits& limits) {
  if (read_size_ == 0) {
    // An array of a negative length is empty.
    const bool is_negative = input.starts_with("*-");
    size_t offset = is_negative ? 1 : 0;
    size_t count = 0;
    if (auto verdict = ReadHeader(input, input[offset], limits.announced_count, offset, count)) {
      return *verdict;
    }
    read_size_ = offset;
    words_left_ = is_negative ? 0 : count;
  }
  for (; words_left_ > 0; --words_left_) {
    if (extents_.size() == 1 && words_left_ >= limits.word_count) {
      return Refuse(input, "too many arguments");
    }
    size_t offset = read_size_;
    size_t size = 0;
    if (auto verdict = ReadHeader(input, '$', limits.announced_size, offset, size)) return *verdict;
    if (size > limits.word_size) {
      return Refuse(input, "argument too large: a key is limited to 4 KiB and a value to 1 MiB");
    }
    const size_t end = offset + size + kLineEnd.size();
    if (end > limits.command_size) return Refuse(input, "a command is limited to 16 MiB");
    if (end > input.size()) return Verdict::kIncomplete;
    if (input[end - 2] != '\r' || input[end - 1] != '\n') {
      return Fail("a bulk string is longer than announced");
    }
    extents_.push_back({offset, size});
    read_size_ = end;
  }
  const Verdict verdict = Deliver(input);
  Use(input);
  return verdict;
}

Parser::Verdict Parser::Skip(std::string_view& input, const Limits& limits) {
  if (skip_size_ == 0) {
    if (auto verdict = ReadHeader(input, '$', limits.announced_size, read_size_, skip_size_)) {
      return *verdict;
    }
    Use(input);
    skip_size_ += kLineEnd.size();
    --words_left_;
  }
  const size_t size = std::min(skip_size_, input.size());
  // If the length was a lie, what follows is the rest of a value, and must not be run.
  const size_t word_left = std::max(skip_size_, kLineEnd.size()) - kLineEnd.size();
  for (size_t i = word_left; i < size; ++i) {
    if (input[i] != kLineEnd[kLineEnd.size() - (skip_size_ - i)]) {
      return Fail("a bulk string is longer than announced");
    }
  }
  skip_size_ -= size;
  if (!skips_name_) arguments_.Add(input.substr(0, std::min(size, word_left)), skip_size_ == 0);
  input.remove_prefix(size);
  skips_name_ = skips_name_ && skip_size_ > 0;
  skipping_ = skip_size_ > 0 || words_left_ > 0;
  if (!skipping_) skipped_hash_ = std::exchange(arguments_, {}).value();
  return Verdict::kNothing;
}

inline std::optional<Parser::Verdict> Parser::ReadHeader(std::string_view input, char type,
                                                         size_t most, size_t& offset,
                                                         size_t& number) {
  if (offset == input.size()) return Verdict::kIncomplete;
  if (input[offset] != type) return Fail("expected '$'");
  const size_t start = offset + 1;
  size_t end = start;
  size_t value = 0;
  for (; end < input.size() && absl::ascii_isdigit(input[end]); ++end) {
    value = value * 10 + (input[end] - '0');
    if (value > most || end - start == kDigitCountMax) return Fail("a length is past the limit");
  }
  if (end == input.size()) return Verdict::kIncomplete;
  if (end == start || input[end] != '\r') return Fail("invalid length");
  if (end + 1 == input.size()) return Verdict::kIncomplete;
  if (input[end + 1] != '\n') return Fail("invalid length");
  offset = end + kLineEnd.size();
  number = value;
  return std::nullopt;
}

Parser::Verdict Parser::Refuse(std::string_view& input, std::string_view problem) {
  skipped_name_ = extents_.empty() ? "" : input.substr(extents_[0].offset, extents_[0].size);
  skips_name_ = extents_.empty();
  for (size_t i = 1; i < extents_.size(); ++i) {
    arguments_.Add(input.substr(extents_[i].offset, extents_[i].size));
  }
  Use(input);
  extents_.clear();
  skipping_ = true;
  problem_ = problem;
  return Verdict::kTooLarge;
}

Parser::Verdict Parser::Fail(std::string_view problem) {
  problem_ = problem;
  return Verdict::kMalformed;
}

Parser::Verdict Parser::Deliver(std::string_view bytes) {
  words_.clear();
  for (const Extent& word : extents_) words_.emplace_back(bytes.data() + word.offset, word.size);
  extents_.clear();
  return words_.empty() ? Verdict::kNothing : Verdict::kCommand;
}

void Parser::Use(std::string_view& input) { input.remove_prefix(std::exchange(read_size_, 0)); }

}  // namespace weir::resp
