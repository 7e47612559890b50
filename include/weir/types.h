#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

// The vocabulary of Weir's client. Every view passed to a callback lasts until it returns.
namespace weir {

inline constexpr size_t kKeySizeMax = size_t{4} << 10;
inline constexpr size_t kValueSizeMax = size_t{1} << 20;
// The keys and values of one transaction together, and also the values that it reports.
inline constexpr size_t kTransactionSizeMax = size_t{8} << 20;
// The keys and values of one scan's or one multi-key read's answer together.
inline constexpr size_t kAnswerSizeMax = size_t{64} << 20;
inline constexpr std::chrono::seconds kSnapshotTtlMax = std::chrono::hours(24);

struct Status {
  enum class Code : uint8_t {
    kOk,
    kBusy,        // Refused under overload or partition. A write did not happen and never will.
    kUnknown,     // The write may land: at most once, before this client's later ones to its key.
    kExpired,     // The snapshot is gone.
    kCrossGroup,  // A transaction's keys are not all in one group.
    kInvalid,     // A bad request, or one past a limit. Nothing changed.
    kDamaged,     // No intact copy of the data could be read.
  };

  Code code = Code::kOk;
  std::string_view message;

  bool ok() const { return code == Code::kOk; }
};

// One step of a transaction. It sees the effects of the steps before it.
struct Operation {
  enum class Kind : uint8_t { kPut, kErase, kRead };
  // What must hold for a put or an erase to be applied.
  enum class Condition : uint8_t { kAlways, kAbsent, kPresent, kEquals };
  // What the outcome tells about the key as it was before this step.
  enum class Report : uint8_t { kNothing, kPresence, kValue };

  Kind kind = Kind::kRead;
  std::string_view key;
  std::string_view value;
  Condition condition = Condition::kAlways;
  std::string_view expected;  // For kEquals.
  Report report = Report::kNothing;
};

struct Outcome {
  bool applied = false;
  bool was_present = false;    // For Report::kPresence and Report::kValue.
  std::string_view old_value;  // For Report::kValue.
};

struct Row {
  std::string_view key;
  std::string_view value;
};

// A value, or nothing if the key is absent.
using Value = std::optional<std::string_view>;

// Takes the start of a long answer as it arrives, a page at a time, so that no one turn of the
// caller's loop has to handle it all. The callback then gets only the rest. The pages count only if
// the operation succeeds.
template <class Item>
class Sink {
 public:
  virtual void Add(std::span<const Item> page) = 0;
  // The answer starts again.
  virtual void Clear() = 0;

 protected:
  ~Sink() = default;
};

using RowSink = Sink<Row>;
using ValueSink = Sink<Value>;

// The keys from `start` up to but excluding `end`, in byte order. An empty `end` is unbounded.
struct ScanQuery {
  std::string_view start;
  std::string_view end;
  uint64_t limit = UINT64_MAX;
  bool reverse = false;
  // The id of an open snapshot to read from. The interval must lie inside the snapshot's.
  std::optional<std::string_view> snapshot;
  RowSink* sink = nullptr;
};

// The keys that a lasting snapshot is to cover, as in ScanQuery, and for how long.
struct SnapshotQuery {
  std::string_view start;
  std::string_view end;
  std::chrono::milliseconds ttl = std::chrono::seconds(60);
};

using WriteCallback = std::function<void(Status)>;
using TransactionCallback = std::function<void(Status, std::span<const Outcome>)>;
using GetCallback = std::function<void(Status, Value)>;
using MultiGetCallback = std::function<void(Status, std::span<const Value>)>;
using ScanCallback = std::function<void(Status, std::span<const Row>)>;
using OpenCallback = std::function<void(Status, std::string_view id)>;
using CloseCallback = std::function<void(Status)>;

}  // namespace weir
