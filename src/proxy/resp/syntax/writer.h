#pragma once

#include <charconv>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <string_view>

#include "common/base/buffer.h"
#include "weir/types.h"

namespace weir::resp {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Appends RESP values to a buffer. Types that RESP2 lacks come out as their usual stand-ins.
class Writer {
 public:
  explicit Writer(Buffer& out, Protocol protocol = Protocol::kResp2)
      : out_(out), protocol_(protocol) {}

  // A request, which is an array of bulk strings.
  void Command(std::initializer_list<std::string_view> words) {
    Array(words.size());
    for (const std::string_view word : words) Bulk(word);
  }

  void Ok() { out_.Append("+OK\r\n"); }
  // Line breaks in the text become spaces, so that it cannot be read as a second reply.
  void Simple(std::string_view text) { Line('+', text); }
  void Error(std::string_view text) { Line('-', text); }

  void Integer(int64_t number) { Header(':', number); }

  void Bulk(std::string_view bytes) {
    char* const start = out_.Reserve(kHeaderSizeMax + bytes.size() + 2);
    char* next = PutHeader(start, '$', static_cast<int64_t>(bytes.size()));
    if (!bytes.empty()) std::memcpy(next, bytes.data(), bytes.size());
    out_.Commit(PutLineEnd(next + bytes.size()) - start);
  }
  void Null() { out_.Append(resp3() ? "_\r\n" : "$-1\r\n"); }
  void NullArray() { out_.Append(resp3() ? "_\r\n" : "*-1\r\n"); }

  // Text for people to read as it is.
  void Verbatim(std::string_view text) {
    if (!resp3()) return Bulk(text);
    constexpr std::string_view kFormat = "txt:";
    Header('=', static_cast<int64_t>(kFormat.size() + text.size()));
    out_.Append(kFormat);
    out_.Append(text);
    out_.Append("\r\n");
  }

  // The elements follow; for a map, keys and values in turn.
  void Array(size_t count) { Header('*', static_cast<int64_t>(count)); }
  void Set(size_t count) { Header(resp3() ? '~' : '*', static_cast<int64_t>(count)); }
  void Map(size_t pair_count) {
    resp3() ? Header('%', static_cast<int64_t>(pair_count)) : Array(2 * pair_count);
  }

  // Makes room for `count` bulk strings of `size` bytes in all, so that a long reply is not moved.
  void Reserve(size_t count, size_t size) { out_.Reserve(count * (kHeaderSizeMax + 2) + size); }

  // Values that are already encoded.
  void Raw(std::string_view encoded) { out_.Append(encoded); }

 private:
  static constexpr size_t kDigitCountMax = 20;
  static constexpr size_t kHeaderSizeMax = 1 + kDigitCountMax + 2;

  static char* PutLineEnd(char* out) {
    *out++ = '\r';
    *out++ = '\n';
    return out;
  }
  static char* PutHeader(char* out, char type, int64_t number) {
    *out++ = type;
    return PutLineEnd(std::to_chars(out, out + kDigitCountMax, number).ptr);
  }

  bool resp3() const { return protocol_ == Protocol::kResp3; }

  void Header(char type, int64_t number) {
    char* const start = out_.Reserve(kHeaderSizeMax);
    out_.Commit(PutHeader(start, type, number) - start);
  }
  void Line(char type, std::string_view text) {
    char* next = out_.Extend(1 + text.size() + 2);
    *next++ = type;
    PutLineEnd(next + text.copy(next, text.size()));
    for (const char c : {'\r', '\n'}) {
      for (size_t at = text.find(c); at != std::string_view::npos; at = text.find(c, at + 1))
        next[at] = ' ';
    }
  }

  Buffer& out_;
  Protocol protocol_;
};

}  // namespace weir::resp
