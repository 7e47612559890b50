#include "log/retry_table.h"

#include <algorithm>

namespace weir::log {
namespace {

size_t SizeOf(const RetryTable::Entry& entry) { return 12 + entry.outcomes.size(); }

}  // namespace

RetryTable::RetryTable(Image image) : horizon_(image.horizon) {
  for (Image::Client& client : image.clients) {
    for (const Entry& entry : client.entries) bytes_ += SizeOf(entry);
    clients_[client.id] = {.floor = client.floor, .entries = std::move(client.entries)};
  }
}

RetryTable::Image RetryTable::ToImage() const {
  Image image{.horizon = horizon_};
  for (const auto& [id, client] : clients_) {
    image.clients.push_back(
        {id, client.floor, {client.entries.begin() + client.first, client.entries.end()}});
  }
  return image;
}

auto RetryTable::Client::LowerBound(uint64_t number) const -> std::vector<Entry>::const_iterator {
  if (entries.empty() || entries.back().number < number) return entries.end();
  return std::partition_point(entries.begin() + first, entries.end(),
                              [&](const Entry& entry) { return entry.number < number; });
}

const RetryTable::Entry* RetryTable::Find(uint64_t client, uint64_t number) const {
  const auto known = clients_.find(client);
  if (known == clients_.end()) return nullptr;
  const auto entry = known->second.LowerBound(number);
  return entry != known->second.entries.end() && entry->number == number ? &*entry : nullptr;
}

uint64_t RetryTable::FloorOf(uint64_t client) const {
  const auto known = clients_.find(client);
  return known == clients_.end() ? horizon_ : std::max(horizon_, known->second.floor);
}

void RetryTable::Add(const Write& write) {
  Client& client = clients_[write.client];
  RaiseFloor(client, write.number - write.floor_distance);
  bytes_ += SizeOf(*client.entries.insert(client.LowerBound(write.number),
                                          {write.number, std::string(write.outcomes)}));
}

void RetryTable::Merge(const Image& other) {
  for (const Image::Client& client : other.clients) {
    RaiseFloor(clients_[client.id], client.floor);
    for (const Entry& entry : client.entries) {
      if (entry.number < FloorOf(client.id) || Find(client.id, entry.number) != nullptr) continue;
      Add({client.id, entry.number, /*floor_distance=*/entry.number, entry.outcomes});
    }
  }
  Forget(other.horizon);
}

void RetryTable::Forget(uint64_t horizon) {
  horizon_ = std::max(horizon_, horizon);
  for (auto it = clients_.begin(); it != clients_.end();) {
    RaiseFloor(it->second, horizon_);
    const bool says_nothing = it->second.entries.empty() && it->second.floor == horizon_;
    it = says_nothing ? clients_.erase(it) : std::next(it);
  }
}

size_t RetryTable::BytesWithFloor(uint64_t client, uint64_t floor) const {
  size_t bytes = bytes_;
  if (const auto known = clients_.find(client); known != clients_.end()) {
    const Client& state = known->second;
    std::for_each(state.entries.begin() + state.first, state.LowerBound(floor),
                  [&](const Entry& entry) { bytes -= SizeOf(entry); });
  }
  return bytes;
}

void RetryTable::RaiseFloor(Client& client, uint64_t floor) {
  if (floor <= client.floor) return;
  client.floor = floor;
  std::vector<Entry>& entries = client.entries;
  for (; client.first < entries.size() && entries[client.first].number < floor; ++client.first) {
    bytes_ -= SizeOf(entries[client.first]);
  }
  if (2 * client.first >= entries.size()) {
    entries.erase(entries.begin(), entries.begin() + std::exchange(client.first, 0));
  }
}

}  // namespace weir::log
