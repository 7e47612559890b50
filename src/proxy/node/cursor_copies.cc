#include "proxy/node/cursor_copies.h"

#include <ranges>

#include "common/base/hash.h"
#include "protocol/wire/owner_calls.h"

namespace weir::node {
namespace {

constexpr size_t kCopyCount = 2;
// Nodes may have joined since.
constexpr size_t kAskedCount = 4;
constexpr Duration kCopyPatience = 250ms;
// A page does not wait for a late copy, so its client may be the quicker.
constexpr int kRoundCountMax = 5;
constexpr Duration kRoundLength = 100ms;
constexpr size_t kUnansweredCountMax = 1024;

constexpr Status kUnknown{Status::Code::kInvalid,
                          "invalid cursor: it has expired, or was never issued"};
constexpr Status kDenied{Status::Code::kDenied,
                         "the user has no permission to read all keys of that pattern"};
constexpr Status kUnreachable{Status::Code::kBusy, "no node that may know this cursor answers"};

}  // namespace

void CursorCopies::Share(uint64_t cursor, std::string key, io::Loop& answer_on, Task done) {
  loop_.Post([this, cursor, key = std::move(key), &answer_on, done = std::move(done)]() mutable {
    const uint64_t id = sharings_.Add(&answer_on, std::move(done));
    Sharing& sharing = sharings_[id];
    for (Home* home : HomesOf(cursor, kCopyCount)) {
      if (!home->is_late) sharing.awaited.push_back(home);
      home->caller.Call(wire::Cursor{cursor, key}, [this, id, home](const auto& result) {
        if (result.ok()) home->is_late = false;
        Sharing* open = sharings_.Find(id);
        if (open != nullptr && std::erase(open->awaited, home) > 0 && open->awaited.empty())
          EndSharing(id);
      });
    }
    if (sharing.awaited.empty()) return EndSharing(id);
    sharing.timer.emplace(loop_, [this, id] { EndSharing(id); }).After(kCopyPatience);
  });
}

void CursorCopies::EndSharing(uint64_t id) {
  Sharing& sharing = sharings_[id];
  for (Home* home : sharing.awaited) home->is_late = true;
  sharing.answer_on->Post(std::move(sharing.done));
  sharings_.Remove(id);
}

void CursorCopies::Find(uint64_t cursor, Bounds interval, io::Loop& answer_on, OnFound done) {
  loop_.Post(
      [this, cursor, interval = std::move(interval), &answer_on, done = std::move(done)]() mutable {
        const uint64_t id = searches_.Add(cursor, std::move(interval), &answer_on, std::move(done));
        searches_[id].timer.emplace(loop_, [this, id] { Ask(id); });
        Ask(id);
      });
}

std::vector<CursorCopies::Home*> CursorCopies::HomesOf(uint64_t cursor, size_t count) {
  std::vector<RunningNode> nodes = roster_();
  std::ranges::sort(nodes, {}, [&](const RunningNode& node) { return Hash(node.address, cursor); });
  std::vector<Home*> homes;
  for (const RunningNode& node : nodes | std::views::take(count)) {
    Home& home = homes_.try_emplace(node.address, loop_, node.address).first->second;
    if (home.caller.waiting() >= kUnansweredCountMax) home.caller.Reset();
    homes.push_back(&home);
  }
  return homes;
}

void CursorCopies::Ask(uint64_t id) {
  Search& search = searches_[id];
  if (search.round_count++ == kRoundCountMax) {
    return Finish(id, search.denial_count > 0 ? kUnknown : kUnreachable);
  }
  search.denial_count = 0;
  search.timer->After(kRoundLength);
  for (Home* home : HomesOf(search.cursor, kAskedCount)) {
    home->caller.Call(wire::Cursor{search.cursor, "", search.interval},
                      [this, id](const auto& result) {
                        if (searches_.Find(id) == nullptr) return;
                        if (result.code == rpc::Code::kDenied) return Finish(id, kDenied);
                        if (!result.ok()) return;
                        if (!result.reply.key.empty())
                          return Finish(id, {}, std::string(result.reply.key));
                        ++searches_[id].denial_count;
                      });
  }
}

void CursorCopies::Finish(uint64_t id, Status status, std::string key) {
  Search& search = searches_[id];
  search.answer_on->Post([done = std::move(search.done), status, key = std::move(key)]() mutable {
    done(status, key);
  });
  searches_.Remove(id);
}

}  // namespace weir::node
