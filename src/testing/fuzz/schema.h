#pragma once

// Describes messages as the codec sees them, so that a test can tell when one has changed.

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>
#include <set>
#include <utility>

#include "common/base/codec.h"

namespace weir::fuzz {

// One line for each struct with its fields, for each field that a later version has added, for
// the order of one version's fields, for each value of an enum, and for each call. So whatever may
// be added to the wire only adds lines.
class Schema {
 public:
  template <class... Messages>
  void AddMessages() {
    (AddMessage<Messages>(), ...);
  }

  // Adds the type and all inside it, and returns its name.
  template <class T>
  std::string Add(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      AddEnumerators<T>(std::make_index_sequence<kEnumeratorCountMax>());
      return TypeName<T>();
    } else if constexpr (std::unsigned_integral<T>) {
      return std::same_as<T, bool> ? "bool" : fmt::format("u{}", 8 * sizeof(T));
    } else if constexpr (std::same_as<T, Fixed64>) {
      return "fixed64";
    } else if constexpr (std::convertible_to<T, std::string_view>) {
      return "bytes";
    } else {
      return AddStruct(value);
    }
  }
  template <class T>
  std::string Add(const std::optional<T>& /*value*/) {
    return "optional " + Add(T{});
  }
  template <class T>
  std::string Add(const std::vector<T>& /*value*/) {
    return "list " + Add(T{});
  }

  std::set<std::string> lines;

 private:
  static constexpr size_t kEnumeratorCountMax = 64;

  // GCC and Clang both write it as "[... = weir::NAME]".
  static std::string_view ArgumentIn(std::string_view signature) {
    signature.remove_prefix(signature.find("= ") + 2);
    signature = signature.substr(0, signature.find_first_of(";]"));
    return signature.starts_with("weir::") ? signature.substr(6) : "";
  }
  template <class T>
  static std::string TypeName() {
    return std::string(ArgumentIn(__PRETTY_FUNCTION__));
  }
  template <auto kValue>
  static const char* SignatureWith() {
    return __PRETTY_FUNCTION__;
  }

  template <class T, size_t... kValues>
  void AddEnumerators(std::index_sequence<kValues...> /*values*/) {
    size_t value = 0;
    for (const char* signature : {SignatureWith<static_cast<T>(kValues)>()...}) {
      if (!ArgumentIn(signature).empty())
        lines.insert(fmt::format("{} = {}", ArgumentIn(signature), value));
      if (value++ == std::numeric_limits<std::underlying_type_t<T>>::max()) break;
    }
  }

  template <HasFields T>
  std::string AddStruct(const T& value) {
    const std::vector<std::string> names = absl::StrSplit(T::FieldNames(), ", ");
    std::string line = TypeName<T>() + " {";
    auto name = names.begin();
    std::map<uint16_t, std::string> orders;
    const auto add = [&](const auto& field) {
      std::set<uint16_t> outer = std::exchange(versions_, {});
      if constexpr (requires { MarkOf(field); }) {
        lines.insert(fmt::format("{} since {} {{ {}: {}; }}", TypeName<T>(), MarkOf(field).first,
                                 *name, Add(field.value)));
        versions_.insert(MarkOf(field).first);
      } else {
        line += fmt::format(" {}: {};", *name, Add(field));
      }
      for (const uint16_t version : versions_) orders[version] += " " + *name;
      versions_.merge(outer);
      ++name;
    };
    std::apply([&](const auto&... fields) { (add(fields), ...); }, value.Fields());
    for (const auto& [version, order] : orders)
      lines.insert(fmt::format("{} since {} in the order{}", TypeName<T>(), version, order));
    lines.insert(line + " }");
    return TypeName<T>();
  }

  template <class Message>
  void AddMessage() {
    std::string line =
        fmt::format("{} is {}", Add(Message{}), ArgumentIn(SignatureWith<Message::kType>()));
    if constexpr (requires { typename Message::Reply; })
      line += " -> " + Add(typename Message::Reply{});
    Add(Message::kType);
    lines.insert(line);
  }

  std::set<uint16_t> versions_;  // Of the fields that have been met inside the present one.
};

}  // namespace weir::fuzz
