#include "compute/owner/user_guard.h"

#include "compute/owner/short_lists.h"
#include "protocol/log/retry_table.h"
#include "protocol/wire/feed_calls.h"
#include "protocol/wire/ordered_calls.h"
#include "protocol/wire/permissions.h"

namespace weir::owner {
namespace {

using wire::Denial;
using wire::OwnerCall;

Denial DenyCall(const io::User& user) {
  return "user " + user.name + " has no permission for that call";
}

Denial Deny(const io::User& user, const WithShortLists<wire::Write>& call, UnixMs now) {
  const wire::Write& write = call.request;
  thread_local std::vector<Operation> first;
  if (wire::DecodeOperations(write.operations, first, /*count_max=*/1)) {
    Denial denial = wire::DenyTransaction(user, first, now);
    if (!denial && !write.withdrawn && !first.empty() &&
        first[0].kind == Operation::Kind::kEraseRange) {
      wire::LogRangeDelete(user.name, "the native port", first[0].key, first[0].value);
    }
    return denial;
  }
  const auto is_allowed = [&](const Operation& step) { return !wire::DenySteps(user, {&step, 1}); };
  if (!user.guarded && wire::AllOperations(write.operations, is_allowed)) return std::nullopt;
  std::vector<Operation> all;
  return wire::DecodeOperations(write.operations, all) ? wire::DenyTransaction(user, all, now)
                                                       : DenyCall(user);
}

Denial Deny(const io::User& user, const wire::Get& get) {
  return get.presence_only ? wire::DenyPresence(user, get.key) : wire::DenyRead(user, get.key);
}

Denial Deny(const io::User& user, const wire::OrderedGet& call) { return Deny(user, call.get); }

Denial Deny(const io::User& user, const wire::Unpin& unpin) {
  const Bounds& whole = unpin.whole;
  // A bound that is longer than any key is reached by the key just below it.
  const bool leads_there =
      whole.Contains(unpin.key) || unpin.key == whole.start.substr(0, kKeySizeMax);
  return leads_there && !whole.empty() ? wire::DenyRead(user, whole) : DenyCall(user);
}

Denial Deny(const io::User& user, const wire::Hold& hold) {
  const bool only_asks_way = hold.route_only && !hold.freeze && !hold.watch;
  return only_asks_way ? std::nullopt : wire::DenyPresence(user, hold.key);
}

// Only dumps renew their snapshots, which have all keys.
Denial Deny(const io::User& user, const wire::Renew& /*renew*/) {
  return wire::DenyRead(user, Bounds());
}

Denial Deny(const io::User& user, const wire::Cursor& cursor) {
  if (!cursor.key.empty()) return wire::DenyRead(user, cursor.key);
  // An empty interval needs no right, but its bounds would be compared with the key.
  return cursor.interval.empty() ? DenyCall(user) : wire::DenyRead(user, cursor.interval);
}

template <class Request>
Denial Deny(const io::User& user, const Request& read) {
  if constexpr (requires { read.interval; }) {
    return wire::DenyRead(user, read.interval);
  } else {
    return wire::DenyRead(user, read.key);
  }
}

template <class Request>
Denial DenyAs(const io::User& user, std::string_view fields, auto... more) {
  Request request;
  return Reader(fields).Message(request) ? Deny(user, request, more...) : DenyCall(user);
}

Denial Deny(const io::User& user, OwnerCall type, std::string_view fields, const io::Loop& loop) {
  switch (type) {
    case OwnerCall::kWrite:
      return DenyAs<WithShortLists<wire::Write>>(user, fields,
                                                 UnixMs(Duration(loop.WallTime()) / 1ms));
    case OwnerCall::kGet:
      return DenyAs<wire::Get>(user, fields);
    case OwnerCall::kOrderedGet:
      return DenyAs<wire::OrderedGet>(user, fields);
    case OwnerCall::kScan:
      return DenyAs<wire::Scan>(user, fields);
    case OwnerCall::kPin:
      return DenyAs<wire::Pin>(user, fields);
    case OwnerCall::kUnpin:
      return DenyAs<wire::Unpin>(user, fields);
    case OwnerCall::kRenew:
      return DenyAs<wire::Renew>(user, fields);
    case OwnerCall::kOpenFeed:
      return DenyAs<wire::OpenFeed>(user, fields);
    case OwnerCall::kPollFeed:
      return DenyAs<wire::PollFeed>(user, fields);
    case OwnerCall::kReadFeed:
      return DenyAs<wire::ReadFeed>(user, fields);
    case OwnerCall::kHold:
      return DenyAs<wire::Hold>(user, fields);
    case OwnerCall::kHoldLane:
      return DenyAs<wire::HoldLane>(user, fields);
    case OwnerCall::kCursor:
      return DenyAs<wire::Cursor>(user, fields);
    // The lane has each of their items judged as a single call.
    case OwnerCall::kWriteBatch:
    case OwnerCall::kGetBatch:
    // These tell only of routes, positions and clocks, or give back what a caller has left.
    case OwnerCall::kRelease:
    case OwnerCall::kReleaseLane:
    case OwnerCall::kPing:
    case OwnerCall::kRoster:
    case OwnerCall::kExtend:
    case OwnerCall::kVouch:
    case OwnerCall::kAwaitMoves:
      return std::nullopt;
    default:
      return DenyCall(user);
  }
}

bool IsWithdrawal(OwnerCall type, std::string_view fields) {
  WithShortLists<wire::Write> call;
  return type == OwnerCall::kWrite && Reader(fields).Message(call) && call.request.withdrawn;
}

}  // namespace

// Those of two periods fill half a table, which has forgotten the first by the end of the second.
bool ForbiddenWithdrawals::TakeOne() {
  if (loop_.now() >= period_end_) {
    period_end_ = loop_.now() + 2 * wire::Write::kHorizonLag;
    count_ = 0;
  }
  return ++count_ <= log::RetryTable::kClientCountMax / 4;
}

rpc::Guard GuardFor(io::Login login, ForbiddenWithdrawals& of_lane) {
  return [login = std::move(login), &of_lane](uint8_t type, std::string_view fields) mutable {
    Denial denial = Deny(login.user(), OwnerCall{type}, fields, of_lane.loop());
    if (denial && IsWithdrawal(OwnerCall{type}, fields) && of_lane.TakeOne()) denial.reset();
    return denial;
  };
}

}  // namespace weir::owner
