#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/log/numbered_outcomes.h"
#include "protocol/log/record.h"

namespace weir::log {

// The logged writes that their clients may still retry, with their outcomes.
//
// A client's floor is the lowest write number that it still awaits, and the horizon is a floor for
// all clients. Invariant: a write that was ever added is either found here or below its floor.
class RetryTable {
 public:
  // Every take-over copies the table. Past this many clients it forgets all but the newest half.
  static constexpr size_t kClientCountMax = 65536;

  struct Entry {
    Fixed64 number;
    std::string outcomes;
    WEIR_FIELDS(number, outcomes)
  };

  // The table's stored form.
  struct Image {
    struct Client {
      Fixed64 id;
      Fixed64 floor;
      std::vector<Entry> entries;
      WEIR_FIELDS(id, floor, entries)
    };

    Fixed64 horizon;
    std::vector<Client> clients;
    WEIR_FIELDS(horizon, clients)
  };

  RetryTable() = default;
  explicit RetryTable(const Image& image);
  Image ToImage() const;

  // The write's outcomes, valid until the next change.
  std::optional<std::string_view> Find(uint64_t client, uint64_t number) const;
  // Lower numbers from this client must be refused.
  uint64_t FloorOf(uint64_t client) const;
  // Whether the client has said that it no longer awaits that write.
  bool IsDoneWith(uint64_t client, uint64_t number) const {
    const uint64_t floor = FloorOf(client);
    return number < floor && floor > horizon_;
  }

  // As NumberedOutcomes::HasLongAbove(), but also true if any such write may have been forgotten.
  template <class Test>
  bool MayHaveLongAbove(uint64_t client, uint64_t number, Test test) const {
    const auto known = clients_.find(client);
    if (known == clients_.end()) return horizon_ > number + 1;
    return std::max(horizon_, known->second.floor) > number + 1 ||
           (known->second.highest > number && known->second.outcomes.HasLongAbove(number, test));
  }

  // A write that is there already keeps its outcomes.
  void Add(const Write& write);
  void RaiseFloor(uint64_t client, uint64_t floor);
  // Takes in what another range remembers.
  void Merge(const Image& other);
  // Raises every client's floor to `horizon`, and drops the clients that have nothing above it.
  void Forget(uint64_t horizon);

  uint64_t horizon() const { return horizon_; }
  // Of all clients whose numbers are not above `limit`; 0 if there is none.
  uint64_t HighestUpTo(uint64_t limit) const;
  // Of the writes up to `limit` that have outcomes which pass the test; 0 if there is none.
  uint64_t HighestWith(absl::FunctionRef<bool(std::string_view)> test, uint64_t limit) const;
  // About the size of the stored form, and no less: as it is, and if this client's floor were
  // raised.
  size_t bytes() const { return bytes_; }
  size_t BytesWithFloor(uint64_t client, uint64_t floor) const;
  // What Forget() would free.
  size_t BytesBelow(uint64_t horizon) const;

 private:
  struct Client {
    uint64_t floor = 0;
    uint64_t highest = 0;  // Spares a new write the search.
    NumberedOutcomes outcomes;

    uint64_t newest() const { return std::max(highest, floor); }
  };

  Client& FindOrAdd(uint64_t id);
  void Insert(Client& client, uint64_t number, std::string_view outcomes);
  void RaiseFloor(Client& client, uint64_t floor);
  void LimitClients();

  absl::flat_hash_map<uint64_t, Client> clients_;
  uint64_t horizon_ = 0;
  size_t bytes_ = 0;
};

}  // namespace weir::log
