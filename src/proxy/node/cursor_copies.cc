#include "proxy/node/cursor_copies.h"

#include <ranges>

#include "common/base/hash.h"
#include "protocol/wire/owner_calls.h"

namespace weir::node {
namespace {

constexpr size_t kCopyCount = 2;
// Nodes may have joined since.
constexpr size_t kAskedCount = 4;
// The client does not wait for the copies, so it may be quicker than they are.
constexpr int kRoundCountMax = 5;
constexpr Duration kRoundLength = 100ms;
constexpr size_t kUnansweredCountMax = 1024;

constexpr Status kUnknown{Status::Code::kInvalid,
                          "invalid cursor: it has expired, or was never issued"};
constexpr Status kUnreachable{Status::Code::kBusy, "no node that may know this cursor answers"};

}  // namespace

void CursorCopies::Share(uint64_t cursor, std::string key) {
  loop_.Post([this, cursor, key = std::move(key)] {
    for (rpc::Caller* home : HomesOf(cursor, kCopyCount)) {
      home->Call(wire::Cursor{cursor, key}, [](const auto& /*result*/) {});
    }
  });
}

void CursorCopies::Find(uint64_t cursor, io::Loop& answer_on, OnFound done) {
  loop_.Post([this, cursor, &answer_on, done = std::move(done)]() mutable {
    const uint64_t id = searches_.Add(cursor, &answer_on, std::move(done));
    searches_[id].timer.emplace(loop_, [this, id] { Ask(id); });
    Ask(id);
  });
}

std::vector<rpc::Caller*> CursorCopies::HomesOf(uint64_t cursor, size_t count) {
  std::vector<RunningNode> nodes = roster_();
  std::ranges::sort(nodes, {}, [&](const RunningNode& node) { return Hash(node.address, cursor); });
  std::vector<rpc::Caller*> homes;
  for (const RunningNode& node : nodes | std::views::take(count)) {
    rpc::Caller& caller =
        callers_.try_emplace(node.address, loop_, io::Endpoint{node.address}).first->second;
    if (caller.waiting() >= kUnansweredCountMax) caller.Reset();
    homes.push_back(&caller);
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
  for (rpc::Caller* home : HomesOf(search.cursor, kAskedCount)) {
    home->Call(wire::Cursor{search.cursor}, [this, id](const auto& result) {
      if (!result.ok() || searches_.Find(id) == nullptr) return;
      if (!result.reply.key.empty()) return Finish(id, {}, std::string(result.reply.key));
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
