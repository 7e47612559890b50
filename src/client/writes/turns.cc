#include "client/writes/turns.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace weir::client {

uint64_t PartyInGroup(uint64_t party, uint64_t group) {
  return Hash({reinterpret_cast<const char*>(&party), sizeof party}, group);
}

size_t Turns::LengthOf(uint64_t party, uint64_t group) const {
  const auto line = lines_.find(PartyInGroup(party, group));
  return line == lines_.end() ? 0 : line->second.begun_count + line->second.waiting.size();
}

void Turns::Add(Serial serial, uint64_t party, std::span<const uint64_t> groups, uint64_t chain) {
  Member& member = members_[serial];
  WEIR_CHECK(member.places.empty());
  member.party = party;
  member.chain = chain;
  ++parties_[party].member_count;
  for (const uint64_t group : groups) {
    const uint64_t name = PartyInGroup(party, group);
    std::list<Serial>& waiting = lines_[name].waiting;
    member.places.push_back({name, waiting.insert(waiting.end(), serial)});
  }
}

void Turns::Follow(Serial serial, Serial earlier) {
  ++members_.at(serial).followed_count;
  followers_[earlier].push_back(serial);
}

bool Turns::TryToBegin(Serial serial) {
  Member& member = members_.at(serial);
  WEIR_CHECK(!member.has_begun);
  const auto is_next = [&](const Place& place) {
    const Line& line = lines_.at(place.line);
    return line.waiting.front() == serial && (line.begun_count == 0 || line.chain == member.chain);
  };
  if (member.followed_count > 0 || !std::ranges::all_of(member.places, is_next)) return false;
  for (const Place& place : member.places) {
    Line& line = lines_.at(place.line);
    line.waiting.pop_front();
    line.chain = member.chain;
    ++line.begun_count;
    NoteFirstOf(line);
  }
  return member.has_begun = true;
}

bool Turns::Remove(Serial serial) {
  bool frees_any = false;
  const auto found = members_.find(serial);
  const Member& member = found->second;
  for (const Place& place : member.places) {
    const auto named = lines_.find(place.line);
    Line& line = named->second;
    member.has_begun ? void(--line.begun_count) : void(line.waiting.erase(place.in_line));
    if (line.begun_count == 0 && line.waiting.empty()) {
      lines_.erase(named);
    } else {
      frees_any |= line.begun_count == 0 || !member.has_begun;
      NoteFirstOf(line);
    }
  }
  if (--parties_.at(member.party).member_count == 0) parties_.erase(member.party);
  members_.erase(found);
  if (members_.empty()) followers_.clear();
  return frees_any;
}

bool Turns::OnUnchained(Serial serial, std::optional<Serial> before) {
  const auto followed = followers_.extract(serial);
  if (!followed) return false;
  for (const Serial follower : followed.mapped()) {
    const auto member = members_.find(follower);
    if (member == members_.end()) continue;
    before ? followers_[*before].push_back(follower) : void(--member->second.followed_count);
    if (!before) candidates_.push_back(follower);
  }
  return !before;
}

void Turns::NoteFirstOf(const Line& line) {
  if (!line.waiting.empty()) candidates_.push_back(line.waiting.front());
}

std::optional<std::pair<uint64_t, Turns::Serial>> Turns::TakeCandidate() {
  while (!candidates_.empty()) {
    const auto member = members_.find(candidates_.back());
    candidates_.pop_back();
    if (member != members_.end()) return std::pair(member->second.party, member->first);
  }
  return std::nullopt;
}

void Turns::NoteProgress(uint64_t party, Instant now) {
  if (const auto found = parties_.find(party); found != parties_.end())
    found->second.progress = now;
}

}  // namespace weir::client
