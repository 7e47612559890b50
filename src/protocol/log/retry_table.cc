#include "protocol/log/retry_table.h"

#include <algorithm>

namespace weir::log {
namespace {

constexpr size_t kClientOverhead = 20;
constexpr size_t kEntryOverhead = 12;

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
    stored.entries.reserve(client.numbers.size() - client.first);
    for (size_t i = client.first; i < client.numbers.size(); ++i) {
      stored.entries.push_back({client.numbers[i], std::string(client.OutcomesAt(i))});
    }
  }
  std::ranges::sort(image.clients, {}, [](const Image::Client& one) { return one.id.value; });
  return image;
}

size_t RetryTable::Client::LowerBound(uint64_t number) const {
  if (number > highest) return numbers.size();
  return std::lower_bound(numbers.begin() + first, numbers.end(), number) - numbers.begin();
}

std::optional<std::string_view> RetryTable::Find(uint64_t client, uint64_t number) const {
  const auto known = clients_.find(client);
  if (known == clients_.end()) return std::nullopt;
  const Client& state = known->second;
  const size_t index = state.LowerBound(number);
  if (index == state.numbers.size() || state.numbers[index] != number) return std::nullopt;
  return state.OutcomesAt(index);
}

uint64_t RetryTable::FloorOf(uint64_t client) const {
  const auto known = clients_.find(client);
  return known == clients_.end() ? horizon_ : std::max(horizon_, known->second.floor);
}

std::vector<RetryTable::OpenWrite> RetryTable::OpenWrites(const Bounds& keys) const {
  std::vector<OpenWrite> writes;
  for (const auto& [id, client] : clients_) {
    for (size_t i = client.first; i < client.outcomes.size(); ++i) {
      const std::optional<OpenOutcome> open = OpenOutcome::Parse(client.outcomes[i]);
      if (open && open->IsFor(keys)) writes.push_back({open->position, id, client.numbers[i]});
    }
  }
  std::ranges::sort(writes);
  return writes;
}

void RetryTable::Add(const Write& write) {
  Client& client = FindOrAdd(write.client);
  RaiseFloor(client, write.number - write.floor_distance);
  Insert(client, write.number, write.outcomes);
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
  const size_t index = client.LowerBound(number);
  if (index < client.numbers.size() && client.numbers[index] == number) {
    if (!OpenOutcome::Marks(client.OutcomesAt(index))) return;
    bytes_ += outcomes.size() - client.outcomes[index].size();
    client.outcomes[index] = outcomes;
    return;
  }
  if (!outcomes.empty() || !client.outcomes.empty()) {
    client.outcomes.resize(client.numbers.size());
    client.outcomes.emplace(client.outcomes.begin() + index, outcomes);
  }
  client.numbers.push_back(number);
  std::rotate(client.numbers.begin() + index, client.numbers.end() - 1, client.numbers.end());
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
    if (!known->second.numbers.empty() || known->second.floor != horizon_) continue;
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

size_t RetryTable::Client::BytesBefore(size_t index) const {
  size_t bytes = (index - first) * kEntryOverhead;
  for (size_t i = first; i < std::min(index, outcomes.size()); ++i) bytes += outcomes[i].size();
  return bytes;
}

size_t RetryTable::BytesWithFloor(uint64_t client, uint64_t floor) const {
  const auto known = clients_.find(client);
  if (known == clients_.end()) return bytes_;
  return bytes_ - known->second.BytesBefore(known->second.LowerBound(floor));
}

void RetryTable::RaiseFloor(Client& client, uint64_t floor) {
  if (floor <= client.floor) return;
  client.floor = floor;
  const size_t first = client.LowerBound(floor);
  bytes_ -= client.BytesBefore(first);
  for (size_t i = client.first; i < std::min(first, client.outcomes.size()); ++i) {
    std::string().swap(client.outcomes[i]);  // They may be large.
  }
  client.first = first;
  if (2 * first < client.numbers.size()) return;
  client.first = 0;
  client.numbers.erase(client.numbers.begin(), client.numbers.begin() + first);
  if (client.outcomes.empty()) return;
  client.outcomes.erase(client.outcomes.begin(), client.outcomes.begin() + first);
}

}  // namespace weir::log
