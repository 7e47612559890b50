#pragma once

// The encoding of every message and stored structure: fields in order, with no tags.
//
//   unsigned integer, enum, bool   LEB128 varint
//   Fixed64                        8 bytes, little-endian
//   string, string_view            varint length, then the bytes
//   optional                       bool, then the value if there is one
//   vector                         varint count, then the elements
//   struct with WEIR_FIELDS        the listed fields
//   struct with PutTo and GetFrom  what those write and read
//   Since<version, T>              nothing in its place; see there
//
// A decoded string_view points into the input.

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include <algorithm>
#include "common/base/buffer.h"

#define WEIR_FIELDS(...)                                                              \
  [[maybe_unused]] static constexpr const char* FieldNames() { return #__VA_ARGS__; } \
  auto Fields() { return std::tie(__VA_ARGS__); }                                     \
  auto Fields() const { return std::tie(__VA_ARGS__); }

namespace weir {

static_assert(std::endian::native == std::endian::little);

template <class T>
T Load(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <class T>
void Save(char* bytes, const T& value) {
  std::memcpy(bytes, &value, sizeof value);
}

// Points into the value.
template <class T>
std::string_view BytesOf(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// For numbers that are always large, where a varint would be longer and slower.
struct Fixed64 {
  uint64_t value = 0;

  constexpr Fixed64() = default;
  constexpr Fixed64(uint64_t number) : value(number) {}
  constexpr operator uint64_t() const { return value; }
};

template <class T>
concept HasFields = requires(T& value) { value.Fields(); };
template <class T>
concept HasOwnCodec = requires { &T::GetFrom; };
template <class T>
concept Number = std::unsigned_integral<T> || std::is_enum_v<T>;

// Whether a peer that does not know a field must refuse the message, or can do without the field.
enum class IfUnknown : bool { kRefuse, kOmit };

// A field of a message that a wire version after the tenth has brought, at any depth. All fields of
// one version follow the rest of the message, behind that version's number, and are left out while
// all have their default values. So a message that uses nothing new keeps its old bytes.
template <uint16_t kVersion, class T, IfUnknown kIfUnknown = IfUnknown::kRefuse>
struct Since {
  T value{};

  bool operator==(const Since&) const = default;
};

inline constexpr uint16_t kFirstMark = 11;

// The highest version that marks a field inside the type; 0 if none does.
template <class T>
inline constexpr uint16_t kNewestIn = 0;
template <class T>
inline constexpr uint16_t kNewestIn<std::optional<T>> = kNewestIn<T>;
template <class T>
inline constexpr uint16_t kNewestIn<std::vector<T>> = kNewestIn<T>;
template <class... Ts>
inline constexpr uint16_t kNewestIn<std::tuple<Ts...>> =
    std::max({uint16_t{0}, kNewestIn<std::remove_cvref_t<Ts>>...});
template <HasFields T>
inline constexpr uint16_t kNewestIn<T> = kNewestIn<decltype(std::declval<T&>().Fields())>;
template <uint16_t kVersion, class T, IfUnknown kIfUnknown>
inline constexpr uint16_t kNewestIn<Since<kVersion, T, kIfUnknown>> =
    std::max(kVersion, kNewestIn<T>);

template <uint16_t kVersion, class T, IfUnknown kIfUnknown>
constexpr std::pair<uint16_t, IfUnknown> MarkOf(const Since<kVersion, T, kIfUnknown>& /*field*/) {
  return {kVersion, kIfUnknown};
}

// Calls `visit(value, if_unknown)` for each field of that version, in the order of the message.
template <class T, class Visit>
void VisitFieldsOf(uint16_t version, T& whole, const Visit& visit) {
  if constexpr (kNewestIn<std::remove_const_t<T>> == 0) {
    return;
  } else if constexpr (HasFields<T>) {
    std::apply([&](auto&... fields) { (VisitFieldsOf(version, fields, visit), ...); },
               whole.Fields());
  } else if constexpr (requires { MarkOf(whole); }) {
    const auto [own, if_unknown] = MarkOf(whole);
    own == version ? visit(whole.value, if_unknown) : VisitFieldsOf(version, whole.value, visit);
  } else if constexpr (requires { whole.has_value(); }) {
    if (whole) VisitFieldsOf(version, *whole, visit);
  } else {
    for (auto& element : whole) VisitFieldsOf(version, element, visit);
  }
}

inline constexpr size_t kVarintSizeMax = 10;

inline char* PutVarint(char* out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

// Only for bytes that have been checked.
inline uint64_t TakeVarint(const char*& next) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(*next++);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
}

class Writer {
 public:
  explicit Writer(Buffer& out) : out_(out) {}

  template <class... Values>
  void operator()(const Values&... values) {
    static_assert(kNewestIn<std::tuple<Values...>> == 0, "only a whole message can grow");
    (Put(values), ...);
  }

  // A whole message, for a peer that speaks that version.
  template <class... Values>
  void Message([[maybe_unused]] uint16_t peer_version, const Values&... values) {
    (Put(values), ...);
    if constexpr (constexpr uint16_t kNewest = kNewestIn<std::tuple<Values...>>; kNewest > 0) {
      for (uint16_t version = kFirstMark; version <= kNewest; ++version) {
        bool needed = false;
        const auto look = [&]<class T>(const T& value, IfUnknown if_unknown) {
          needed |= (version <= peer_version || if_unknown == IfUnknown::kRefuse) && value != T{};
        };
        (VisitFieldsOf(version, values, look), ...);
        if (!needed) continue;
        Put(version);
        const auto put = [this](const auto& value, IfUnknown /*unused*/) { this->Put(value); };
        (VisitFieldsOf(version, values, put), ...);
      }
    }
  }

 private:
  template <Number T>
  void Put(T value) {
    char* room = out_.Reserve(kVarintSizeMax);
    out_.Commit(PutVarint(room, static_cast<uint64_t>(value)) - room);
  }
  void Put(Fixed64 number) { Save(out_.Extend(sizeof number.value), number.value); }
  void Put(std::string_view bytes) {
    Put(bytes.size());
    out_.Append(bytes);
  }
  template <class T>
  void Put(const std::optional<T>& value) {
    Put(value.has_value());
    if (value) Put(*value);
  }
  template <class T>
  void Put(const std::vector<T>& values) {
    Put(values.size());
    for (const T& value : values) Put(value);
  }
  template <HasFields T>
  void Put(const T& value) {
    std::apply([this](const auto&... fields) { (this->Put(fields), ...); }, value.Fields());
  }
  template <uint16_t kVersion, class T, IfUnknown kIfUnknown>
  void Put(const Since<kVersion, T, kIfUnknown>& /*field*/) {}
  template <HasOwnCodec T>
  void Put(const T& value) {
    value.PutTo(*this);
  }

  Buffer& out_;
};

// Reads untrusted bytes. An enum may come out with a value that has no name.
class Reader {
 public:
  explicit Reader(std::string_view input = {}) : rest_(input) {}

  // False if the input is malformed or too short; the values are then unspecified.
  template <class... Values>
  [[nodiscard]] bool operator()(Values&... values) {
    static_assert(kNewestIn<std::tuple<Values...>> == 0, "only a whole message can grow");
    return (Get(values) && ...);
  }

  // All that this program knows of a whole message. The fields of a later version are left.
  template <class... Values>
  [[nodiscard]] bool Message(Values&... values) {
    bool ok = (Get(values) && ...);
    if constexpr (constexpr uint16_t kNewest = kNewestIn<std::tuple<Values...>>; kNewest > 0) {
      const auto get = [&](auto& value, IfUnknown /*unused*/) { ok = ok && this->Get(value); };
      for (uint16_t version = kFirstMark, next = 0; ok && version <= kNewest; ++version) {
        if (!Reader(rest_)(next) || next != version || !Get(next)) continue;
        (VisitFieldsOf(version, values, get), ...);
      }
    }
    return ok;
  }

  std::string_view rest() const { return rest_; }
  bool done() const { return rest_.empty(); }

 private:
  template <std::unsigned_integral T>
  bool Get(T& value) {
    uint64_t number = 0;
    for (size_t i = 0; i < rest_.size() && i < kVarintSizeMax; ++i) {
      const auto byte = static_cast<uint8_t>(rest_[i]);
      number |= uint64_t{byte & 0x7fU} << (7 * i);
      if (byte < 0x80) {
        rest_.remove_prefix(i + 1);
        value = static_cast<T>(number);
        // The tenth byte has room for one bit only.
        return number <= uint64_t{std::numeric_limits<T>::max()} &&
               (i + 1 < kVarintSizeMax || byte <= 1);
      }
    }
    return false;
  }
  template <class T>
    requires std::is_enum_v<T>
  bool Get(T& value) {
    std::underlying_type_t<T> number = 0;
    if (!Get(number)) return false;
    value = static_cast<T>(number);
    return true;
  }
  bool Get(Fixed64& number) {
    if (rest_.size() < sizeof number.value) return false;
    number = Load<uint64_t>(rest_.data());
    rest_.remove_prefix(sizeof number.value);
    return true;
  }
  bool Get(std::string_view& bytes) {
    size_t size = 0;
    if (!Get(size) || size > rest_.size()) return false;
    bytes = {rest_.data(), size};
    rest_.remove_prefix(size);
    return true;
  }
  bool Get(std::string& bytes) {
    std::string_view view;
    if (!Get(view)) return false;
    bytes = view;
    return true;
  }
  template <class T>
  bool Get(std::optional<T>& value) {
    bool present = false;
    value.reset();
    return Get(present) && (!present || Get(value.emplace()));
  }
  template <class T>
  bool Get(std::vector<T>& values) {
    size_t count = 0;
    if (!Get(count) || count > rest_.size()) return false;
    values.clear();
    while (values.size() < count) {
      if (!Get(values.emplace_back())) return false;
    }
    return true;
  }
  template <HasFields T>
  bool Get(T& value) {
    return std::apply([this](auto&... fields) { return (this->Get(fields) && ...); },
                      value.Fields());
  }
  template <uint16_t kVersion, class T, IfUnknown kIfUnknown>
  bool Get(Since<kVersion, T, kIfUnknown>& field) {
    field = {};
    return true;
  }
  template <HasOwnCodec T>
  bool Get(T& value) {
    return value.GetFrom(*this);
  }

  std::string_view rest_;
};

template <class... Values>
void Encode(Buffer& out, const Values&... values) {
  Writer(out).Message(UINT16_MAX, values...);
}

template <class... Values>
std::string Encoded(const Values&... values) {
  Buffer out;
  Encode(out, values...);
  return std::string(out.view());
}

// True only if the values take up exactly the whole input.
template <class... Values>
[[nodiscard]] bool Decode(std::string_view input, Values&... values) {
  Reader reader(input);
  return reader.Message(values...) && reader.done();
}

// Visits items that were encoded one after another. False if one is malformed.
template <class Item, class Visit>
[[nodiscard]] bool DecodeEach(std::string_view input, Visit&& visit) {
  Reader reader(input);
  while (!reader.done()) {
    Item item;
    if (!reader(item)) return false;
    visit(item);
  }
  return true;
}

}  // namespace weir
