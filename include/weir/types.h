#pragma once

#include <array>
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
// A transaction across groups has at most so many groups, steps, and bytes of keys and values.
inline constexpr size_t kGroupCountMax = 256;
inline constexpr size_t kSpreadStepCountMax = 8192;
inline constexpr size_t kSpreadSizeMax = size_t{1} << 20;
// The keys and values of one scan's or one multi-key read's answer together.
inline constexpr size_t kAnswerSizeMax = size_t{64} << 20;
inline constexpr std::chrono::seconds kSnapshotTtlMax = std::chrono::hours(24);

struct Status {
  enum class Code : uint8_t {
    kOk,
    kBusy,         // Refused under overload or partition. A write did not happen and never will.
    kUnknown,      // The write may land: at most once, before this client's later ones to its key.
    kExpired,      // The snapshot is gone.
    kCrossGroup,   // Past a limit of transactions across groups. Nothing changed.
    kInvalid,      // A bad request, or one past a limit. Nothing changed.
    kDamaged,      // No intact copy of the data could be read.
    kCheckFailed,  // The condition of a transaction's kCheck step did not hold. Nothing changed.
    kStepFailed,   // A step could not be done on its key's value. Nothing changed.
    kDenied,       // The client's user has no permission for those keys. Nothing changed.
  };

  Code code = Code::kOk;
  std::string_view message;

  bool ok() const { return code == Code::kOk; }
};

// Room for the fields of later releases, so that a struct keeps its size. Leave it zero: a library
// refuses a request that uses a field which it does not know.
using Reserved = std::array<uint64_t, 2>;

// One step of a transaction. It sees the effects of the steps before it. If a step fails, as an
// increment of a value that is no number does, the whole transaction ends with kStepFailed.
struct Operation {
  enum class Kind : uint8_t {
    kPut,
    kErase,
    kRead,
    kCheck,  // Unless the condition holds, the transaction ends with kCheckFailed.
    kIf,     // Unless the condition holds, the next `amount` steps are skipped.
    kWatch,  // Gives an Outcome::watch for a later transaction's kUnchanged.
    // These take an absent key for 0, or for an empty value.
    kIncrement,       // Adds `amount` to a decimal integer.
    kIncrementFloat,  // Adds the decimal fraction in `value`.
    kAppend,
    kOverwrite,  // Writes `value` from byte `first` on, after zero bytes if the key's is shorter.
    kExpire,     // Only changes when the key expires. It is not applied to an absent key.
    // For Store::EraseRange(), and alone in its transaction. Erases from `key` towards `value`, as
    // far as one range goes. Outcome::new_value says where the rest starts, if there is any.
    kEraseRange,
    // A kIncrement that does not tell the sum. To give it a floor, follow it with a kCheck of
    // kAtLeast.
    kAdd,
  };
  // What must hold for the step to be applied.
  enum class Condition : uint8_t {
    kAlways,
    kAbsent,
    kPresent,
    kEquals,
    kNotEquals,  // Also holds for an absent key.
    // The key had no write between the start of the transaction that gave `watch` and the start of
    // this one, and has not expired. It also fails if the key's range has changed owner or had an
    // EraseRange() since.
    kUnchanged,
    // These four hold only for a key that is present.
    kExpires,
    kNeverExpires,
    kExpiresSooner,  // Than the step's `expiry` says.
    kExpiresLater,   // Or never.
    // These compare decimal integers, and take an absent key for 0. The step fails on other values.
    kAtLeast,
    kAtMost,
  };
  // What the outcome tells about the key as it was before this step.
  enum class Report : uint8_t { kNothing, kPresence, kValue, kSize, kPart, kExpiry };
  // When a key that the step writes expires, by the cluster's clocks.
  enum class Expiry : uint8_t {
    kUsual,  // kNever for a put, and kKeep for any other step.
    kNever,
    kKeep,
    kAfter,  // In `expiry_ms`. The key is gone at once unless that is above 0.
    kAt,     // At `expiry_ms` since 1970.
  };

  Kind kind = Kind::kRead;
  std::string_view key;
  std::string_view value;
  Condition condition = Condition::kAlways;
  std::string_view expected;  // For kEquals, kNotEquals, kAtLeast and kAtMost.
  Report report = Report::kNothing;
  Expiry expiry = Expiry::kUsual;
  int64_t expiry_ms = 0;
  // For Report::kPart, its first and last byte. Negative places count from the end.
  int32_t first = 0;
  int32_t last = 0;
  int64_t amount = 0;
  uint64_t watch = 0;
  Reserved reserved = {};
};

struct Outcome {
  bool applied = false;        // For kCheck and kIf: the condition held.
  bool was_present = false;    // For any Report but kNothing.
  std::string_view old_value;  // For Report::kValue and Report::kPart.
  size_t old_size = 0;         // For Report::kSize.
  int64_t number = 0;          // The sum of kIncrement; the new size after kAppend or kOverwrite.
  std::string_view new_value;  // The sum of kIncrementFloat.
  uint64_t watch = 0;
  // For Report::kExpiry: the time since 1970, and the time left. Both are 0 if it never expires.
  int64_t expires_at_ms = 0;
  int64_t expires_in_ms = 0;
  Reserved reserved = {};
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
  Reserved reserved = {};
};

// The keys that a lasting snapshot is to cover, as in ScanQuery, and for how long.
struct SnapshotQuery {
  std::string_view start;
  std::string_view end;
  std::chrono::milliseconds ttl = std::chrono::seconds(60);
  Reserved reserved = {};
};

using WriteCallback = std::function<void(Status)>;
using TransactionCallback = std::function<void(Status, std::span<const Outcome>)>;
using GetCallback = std::function<void(Status, Value)>;
using MultiGetCallback = std::function<void(Status, std::span<const Value>)>;
using ScanCallback = std::function<void(Status, std::span<const Row>)>;
using OpenCallback = std::function<void(Status, std::string_view id)>;
using CloseCallback = std::function<void(Status)>;

}  // namespace weir
