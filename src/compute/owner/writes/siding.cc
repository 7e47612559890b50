#include "compute/owner/writes/siding.h"

#include <algorithm>

#include "common/base/check.h"

namespace weir::owner {
namespace {

constexpr Duration kExpiryPeriod = 100ms;

}  // namespace

Siding::Entry* Siding::PredecessorOf(const Attempt& write) const {
  if (write.after_distance == 0 || write.after_distance > write.floor_distance) return nullptr;
  const auto tag = tags_.find(WriteId(write.client, write.number - write.after_distance));
  return tag == tags_.end() ? nullptr : &entries_.at(tag->second);
}

bool Siding::HoldsPredecessorOf(const Attempt& write) const {
  const Entry* before = PredecessorOf(write);
  return before != nullptr && before->write != nullptr;
}

KeptAttempt& Siding::Add(Kept write) {
  const WriteId id(write->client, write->number);
  if (write->tag == 0) {
    write->tag = ++last_tag_;
    if (write->role == Attempt::Role::kWrite) tags_[id] = write->tag;
  }
  Entry& entry = entries_[write->tag];
  WEIR_CHECK(entry.write == nullptr);
  entry.id = id;
  entry.write = std::move(write);
  if (!expiry_timer_.armed()) expiry_timer_.After(kExpiryPeriod);
  return *entry.write;
}

void Siding::AddFollower(Kept write) {
  const Attempt& added = Add(std::move(write));
  PredecessorOf(added)->followers.push_back(added.tag);
}

void Siding::AddLocked(Kept write, Locks& locks, const Demand& demand) {
  const uint64_t tag = Add(std::move(write)).tag;
  Entry& entry = entries_.at(tag);
  entry.is_locked_out = true;
  entry.ticket = locks.Await(demand, [this, tag](bool /*is_free*/) {
    entries_.at(tag).is_locked_out = false;
    Wake(tag);
  });
}

void Siding::Wake(uint64_t tag) {
  due_.push_back(tag);
  turn_end_.Schedule();
}

void Siding::Review(uint64_t tag) {
  const auto found = entries_.find(tag);
  if (found == entries_.end() || found->second.write == nullptr) return;
  Entry& entry = found->second;
  if (entry.is_locked_out || host_.AwaitsVotes(*entry.write)) return;
  Entry* const before = PredecessorOf(*entry.write);
  before != nullptr && before->write != nullptr ? before->followers.push_back(tag) : Resume(entry);
}

void Siding::Resume(Entry& entry) {
  WakeFollowers(entry);
  host_.Enqueue(std::move(entry.write));
}

void Siding::WakeFollowers(Entry& entry) {
  for (const uint64_t follower : std::exchange(entry.followers, {})) Wake(follower);
}

void Siding::OnEnded(uint64_t tag) {
  const auto found = entries_.find(tag);
  WEIR_CHECK(found != entries_.end());
  WEIR_CHECK(found->second.write == nullptr);
  WakeFollowers(found->second);
  if (const auto latest = tags_.find(found->second.id);
      latest != tags_.end() && latest->second == tag) {
    tags_.erase(latest);
  }
  entries_.erase(found);
}

// In an order that the simulator can repeat.
std::vector<uint64_t> Siding::TagsOfWaiting(bool only_overdue) const {
  std::vector<uint64_t> tags;
  for (const auto& [tag, entry] : entries_) {
    if (entry.write != nullptr && (!only_overdue || host_.HasWaitedTooLong(*entry.write)))
      tags.push_back(tag);
  }
  std::ranges::sort(tags);
  return tags;
}

void Siding::Expire() {
  for (const uint64_t tag : TagsOfWaiting(/*only_overdue=*/true)) Resume(entries_.at(tag));
  if (!empty()) expiry_timer_.After(kExpiryPeriod);
}

std::vector<Siding::Kept> Siding::Clear() {
  std::vector<Kept> waiting;
  for (const uint64_t tag : TagsOfWaiting(/*only_overdue=*/false))
    waiting.push_back(std::move(entries_.at(tag).write));
  entries_.clear();
  tags_.clear();
  return waiting;
}

}  // namespace weir::owner
