#include "protocol/log/retry_table.h"

#include <algorithm>

namespace weir::log {
namespace {

constexpr size_t kClientOverhead = 20;
constexpr size_t kEntryOverhead = 12;

size_t BytesOf(const NumberedOutcomes& outcomes) {
  return kEntryOverhead * outcomes.count() + outcomes.outcomes_size();
}

// Of the entries below the floor.
size_t BytesOf(const NumberedOutcomes& outcomes, uint64_t floor) {
  size_t bytes = 0;
  outcomes.ForEach([&](uint64_t number, std::string_view one) {
    bytes += number < floor ? kEntryOverhead + one.size() : 0;
    return number < floor;
  });
  return bytes;
}

}  // namespace

RetryTable::RetryTable(const Image& image) : horizon_(image.horizon) {
  clients_.reserve(image.clients.size());
  for (const Image::Client& stored : image.clients) {
    Client& client = FindOrAdd(stored.id);
    client.floor = stored.floor;
    for (const Entry& entry : stored.entries) Insert(client, entry.number, entry.outcomes);
  }
  LimitClients();
}

RetryTable::Image RetryTable::ToImage() const {
  Image image{.horizon = horizon_};
  image.clients.reserve(clients_.size());
  for (const auto& [id, client] : clients_) {
    Image::Client& stored = image.clients.emplace_back(id, client.floor);
    stored.entries.reserve(client.outcomes.count());
    client.outcomes.ForEach([&](uint64_t number, std::string_view outcomes) {
      stored.entries.push_back({number, std::string(outcomes)});
      return true;
    });
  }
  std::ranges::sort(image.clients, {}, [](const Image::Client& one) { return one.id.value; });
  return image;
}

std::optional<std::string_view> RetryTable::Find(uint64_t client, uint64_t number) const {
  const auto known = clients_.find(client);
  if (known == clients_.end() || number > known->second.highest) return std::nullopt;
  return known->second.outcomes.Find(number);
}

uint64_t RetryTable::FloorOf(uint64_t client) const {
  const auto known = clients_.find(client);
  return known == clients_.end() ? horizon_ : std::max(horizon_, known->second.floor);
}

void RetryTable::Add(const Write& write) {
  Client& client = FindOrAdd(write.client);
  RaiseFloor(client, write.number - write.floor_distance);
  Insert(client, write.number, write.outcomes);
  if (clients_.size() > kClientCountMax) LimitClients();
}

void RetryTable::RaiseFloor(uint64_t client, uint64_t floor) {
  RaiseFloor(FindOrAdd(client), floor);
  LimitClients();
}

void RetryTable::LimitClients() {
  if (clients_.size() <= kClientCountMax) return;
  std::vector<uint64_t> newest;
  newest.reserve(clients_.size());
  for (const auto& [id, client] : clients_) newest.push_back(client.newest());
  const auto first_forgotten = newest.begin() + kClientCountMax / 2;
  std::ranges::nth_element(newest, first_forgotten, std::greater());
  Forget(*first_forgotten + 1);
  clients_.rehash(0);
}

RetryTable::Client& RetryTable::FindOrAdd(uint64_t id) {
  const auto [known, is_new] = clients_.try_emplace(id);
  if (is_new) bytes_ += kClientOverhead;
  return known->second;
}

void RetryTable::Insert(Client& client, uint64_t number, std::string_view outcomes) {
  if (!client.outcomes.Add(number, outcomes)) return;
  client.highest = std::max(client.highest, number);
  bytes_ += kEntryOverhead + outcomes.size();
}

void RetryTable::Merge(const Image& other) {
  for (const Image::Client& client : other.clients) {
    Client& known = FindOrAdd(client.id);
    RaiseFloor(known, client.floor);
    for (const Entry& entry : client.entries) {
      if (entry.number < FloorOf(client.id)) continue;
      Insert(known, entry.number, entry.outcomes);
    }
  }
  Forget(other.horizon);
  LimitClients();
}

void RetryTable::Forget(uint64_t horizon) {
  horizon_ = std::max(horizon_, horizon);
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto known = next++;
    RaiseFloor(known->second, horizon_);
    if (known->second.outcomes.count() > 0 || known->second.floor != horizon_) continue;
    clients_.erase(known);
    bytes_ -= kClientOverhead;
  }
}

uint64_t RetryTable::HighestUpTo(uint64_t limit) const {
  uint64_t highest = 0;
  for (const auto& [id, client] : clients_) {
    if (client.newest() <= limit) highest = std::max(highest, client.newest());
  }
  return highest;
}

uint64_t RetryTable::HighestWith(absl::FunctionRef<bool(std::string_view)> test,
                                 uint64_t limit) const {
  uint64_t highest = 0;
  for (const auto& [id, client] : clients_) {
    client.outcomes.ForEach([&](uint64_t number, std::string_view outcomes) {
      if (number > limit) return false;
      if (!outcomes.empty() && test(outcomes)) highest = std::max(highest, number);
      return true;
    });
  }
  return highest;
}

size_t RetryTable::BytesWithFloor(uint64_t client, uint64_t floor) const {
  const auto known = clients_.find(client);
  if (known == clients_.end()) return bytes_;
  return bytes_ - BytesOf(known->second.outcomes, floor);
}

size_t RetryTable::BytesBelow(uint64_t horizon) const {
  size_t bytes = 0;
  for (const auto& [id, client] : clients_) {
    const size_t entry_bytes = BytesOf(client.outcomes, horizon);
    bytes += entry_bytes;
    if (entry_bytes == BytesOf(client.outcomes) && client.floor <= horizon)
      bytes += kClientOverhead;
  }
  return bytes;
}

void RetryTable::RaiseFloor(Client& client, uint64_t floor) {
  if (floor <= client.floor) return;
  client.floor = floor;
  bytes_ -= BytesOf(client.outcomes);
  client.outcomes.DropBelow(floor);
  bytes_ += BytesOf(client.outcomes);
}

}  // namespace weir::log
