#pragma once

#include "common/base/codec.h"
#include "common/base/types.h"

namespace weir::owner {

// Decodes a client's request, which is malformed if one of its fields is a long list. An item of
// one byte may take dozens in memory.
template <class Request>
struct WithShortLists {
  static constexpr auto kType = Request::kType;
  static constexpr size_t kItemCountMax = 4096;
  static constexpr size_t kListSizeMax = 256 * kKiB;

  bool GetFrom(Reader& reader) {
    auto are_short = [ahead = reader](auto&... fields) mutable {
      return (Skip(ahead, fields) && ...);
    };
    return (reader.rest().size() <= kItemCountMax || std::apply(are_short, request.Fields())) &&
           reader.Message(request);
  }

  Request request;

 private:
  template <class Field>
  static bool Skip(Reader& reader, Field& field) {
    // A later version's fields follow the rest of the message.
    if constexpr (requires { MarkOf(field); }) {
      return true;
    } else {
      return reader(field);
    }
  }

  template <class Item>
  static bool Skip(Reader& reader, std::vector<Item>& list) {
    const std::string_view room = reader.rest().substr(0, kListSizeMax);
    Reader part(room);
    if (size_t count = 0; !Reader(room)(count) || count > kItemCountMax || !part(list))
      return false;
    reader = Reader(reader.rest().substr(room.size() - part.rest().size()));
    return true;
  }
};

}  // namespace weir::owner
