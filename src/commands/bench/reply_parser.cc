#include "commands/bench/reply_parser.h"

#include <charconv>

namespace weir::bench {
namespace {

using Progress = ReplyParser::Progress;

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kLineSizeMax = size_t{64} << 10;
// Far more than any right answer, so that a broken store cannot exhaust the memory.
constexpr size_t kReplySizeMax = 16 * kAnswerSizeMax;

// Reads a type byte and the rest of its line into `text` and `size`.
Progress ParseLine(std::string_view input, Reply& reply) {
  const size_t end = input.find('\n');
  if (end == std::string_view::npos) {
    return input.size() > kLineSizeMax ? Progress::kMalformed : Progress::kIncomplete;
  }
  if (end < 2 || input[end - 1] != '\r') return Progress::kMalformed;
  reply.text = input.substr(1, end - 2);
  reply.size = end + 1;
  return Progress::kComplete;
}

bool ParseNumber(std::string_view text, int64_t& number) {
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && stop == text.end();
}

// Goes on from a parsed "$" line.
Progress ParseBulk(std::string_view input, Reply& reply) {
  int64_t size = 0;
  if (!ParseNumber(reply.text, size) || size < -1 || size > int64_t{kAnswerSizeMax}) {
    return Progress::kMalformed;
  }
  reply.type = size < 0 ? Reply::Type::kNull : Reply::Type::kBulk;
  if (size < 0) return Progress::kComplete;
  if (input.size() < reply.size + size + kLineEnd.size()) return Progress::kIncomplete;
  reply.text = input.substr(reply.size, size);
  reply.size += size + kLineEnd.size();
  return input.substr(0, reply.size).ends_with(kLineEnd) ? Progress::kComplete
                                                         : Progress::kMalformed;
}

// Goes on from a parsed "*" line.
Progress ParseDone(std::string_view input, int64_t count, Reply& reply) {
  constexpr std::string_view kOk = "+OK\r\n";
  for (; count > 0; --count, reply.size += kOk.size()) {
    const std::string_view element = input.substr(reply.size, kOk.size());
    if (element != kOk)
      return kOk.starts_with(element) ? Progress::kIncomplete : Progress::kMalformed;
  }
  reply.type = Reply::Type::kDone;
  return Progress::kComplete;
}

}  // namespace

Progress ReplyParser::Parse(std::string_view input, Reply& reply) {
  if (const Progress line = ParseLine(input, reply); line != Progress::kComplete) return line;
  int64_t number = 0;
  switch (input.front()) {
    case '+':
      reply.type = Reply::Type::kSimple;
      return Progress::kComplete;
    case '-':
      reply.type = Reply::Type::kError;
      return Progress::kComplete;
    case ':':
      reply.type = Reply::Type::kInteger;
      return ParseNumber(reply.text, number) ? Progress::kComplete : Progress::kMalformed;
    case '$':
      return ParseBulk(input, reply);
    case '*':
      if (!ParseNumber(reply.text, number) || number < -1) break;
      reply.type = Reply::Type::kNull;
      if (number < 0) return Progress::kComplete;
      if (number > 0 && input.size() == reply.size) return Progress::kIncomplete;
      if (number > 0 && input[reply.size] == '+') return ParseDone(input, number, reply);
      if (number % 2 != 0) break;
      return ParseRows(input, reply.size, number, reply);
    default:
      break;
  }
  return Progress::kMalformed;
}

Progress ReplyParser::ParseRows(std::string_view input, size_t header_size, int64_t count,
                                Reply& reply) {
  size_t offset = header_size;
  if (!elements_.empty())
    offset = elements_.back().offset + elements_.back().size + kLineEnd.size();
  while (static_cast<int64_t>(elements_.size()) < count) {
    const std::string_view rest = input.substr(offset);
    Reply element;
    Progress progress = ParseLine(rest, element);
    if (progress == Progress::kComplete && rest.front() == '$') progress = ParseBulk(rest, element);
    if (progress != Progress::kComplete) return progress;
    if (element.type != Reply::Type::kBulk || offset > kReplySizeMax) return Progress::kMalformed;
    elements_.push_back(
        {static_cast<size_t>(element.text.data() - input.data()), element.text.size()});
    offset += element.size;
  }
  const auto view = [&](size_t i) { return input.substr(elements_[i].offset, elements_[i].size); };
  rows_.clear();
  for (size_t i = 0; i < elements_.size(); i += 2) rows_.push_back({view(i), view(i + 1)});
  elements_.clear();
  reply = {.type = Reply::Type::kRows, .rows = rows_, .size = offset};
  return Progress::kComplete;
}

}  // namespace weir::bench
