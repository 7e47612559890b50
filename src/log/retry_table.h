#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "log/record.h"

namespace weir::log {

// The logged writes that their clients may still retry, with their outcomes.
//
// Invariant: a write that was ever added is either found here or below its client's floor.
class RetryTable {
 public:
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
  explicit RetryTable(Image image);
  Image ToImage() const;

  const Entry* Find(uint64_t client, uint64_t number) const;
  // Lower numbers from this client must be refused.
  uint64_t FloorOf(uint64_t client) const;

  void Add(const Write& write);
  // Takes in what another range remembers.
  void Merge(const Image& other);
  // Raises every client's floor to `horizon`, and drops the clients that have nothing above it.
  void Forget(uint64_t horizon);

  uint64_t horizon() const { return horizon_; }
  // About the size of the stored form: as it is, and if this client's floor were raised.
  size_t bytes() const { return bytes_; }
  size_t BytesWithFloor(uint64_t client, uint64_t floor) const;

 private:
  struct Client {
    uint64_t floor = 0;
    // Ascending. Those before `first` are below the floor, and wait to be erased in bulk.
    std::vector<Entry> entries;
    size_t first = 0;

    std::vector<Entry>::const_iterator LowerBound(uint64_t number) const;
  };

  void RaiseFloor(Client& client, uint64_t floor);

  absl::btree_map<uint64_t, Client> clients_;
  uint64_t horizon_ = 0;
  size_t bytes_ = 0;
};

}  // namespace weir::log
