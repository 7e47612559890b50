// How a pipeline carries out the commands that are not simple. Their requests stay until they are
// answered, so the store's callbacks refer to those, and not to slots, which move.

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "client/feed/feed_cursor.h"
#include "client/routing/locator.h"
#include "common/base/check.h"
#include "common/io/security/users.h"
#include "protocol/topology/cursor_table.h"
#include "protocol/wire/operations.h"
#include "protocol/wire/permissions.h"
#include "proxy/resp/commands/feed_reply.h"
#include "proxy/resp/commands/keys_reply.h"
#include "proxy/resp/connection/pipeline.h"

namespace weir::resp {
namespace {

// A write with more steps may take its owner longer than it has until it is due.
constexpr size_t kPromptStepCountMax = 1000;
// A FEED READ that blocks looks this often whether it is still wanted.
constexpr uint64_t kFeedWaitMs = 1000;

constexpr std::string_view kUnguarded = "BUSY a WATCH before this transaction was refused";

// A write teaches no route if the lane that gets it owns its key.
void AskForRoute(client::Locator& locator, std::string_view key) {
  locator.Want(locator.PathOf(key), key);
  locator.Search();
}

std::vector<Bounds> CutAtRanges(const client::Locator* locator, const Bounds& keys) {
  std::vector<Bounds> pieces = {keys};
  if (locator == nullptr) return pieces;
  locator->routes().Visit(keys, [&](const std::string& edge, const Route& /*route*/) {
    if (edge > pieces.back().start)
      pieces.push_back({edge, std::exchange(pieces.back().end, edge)});
  });
  return pieces;
}

bool WantsLessThanValues(const Plan& plan) {
  return plan.is_exec && std::ranges::any_of(plan.steps, [](const Operation& step) {
           return step.report != Operation::Report::kValue;
         });
}

}  // namespace

template <class WriteReply>
void Pipeline::OnAnswer(Request& request, Status status, WriteReply write_reply) {
  const Number number = request.number;
  if (WasGivenUp(number)) return;
  status = BeginAnswer(window_.at(number), status);
  if (status.ok()) {
    write_reply(request.writer());
    // A lookup has told the size of its whole value.
    if (request.value_count > 0 && request.kind != Request::Kind::kGet)
      NoteValueSize(request.reply.size() / request.value_count);
    window_.KeepReply(number, request.reply);
  } else {
    Fail(number, status);
  }
  EndAnswer(number);
}

void Pipeline::OnOutcomes(Request& request, Status status, std::span<const Outcome> outcomes) {
  const Plan& plan = request.plan;
  if (status.code == Status::Code::kCheckFailed) {
    return OnAnswer(request, {},
                    [&](Writer reply) { WriteFailedGuard(reply, plan, outcomes.size() - 1); });
  }
  if (status.ok()) WEIR_CHECK(outcomes.size() == plan.steps.size());
  OnAnswer(request, status, [&](Writer reply) { WriteOutcomes(reply, plan, outcomes); });
}

// Unlike Store::EraseRange(), it writes to every range for this party and with the command's birth.
void Pipeline::SendErase(Request& request, const Bounds& keys) {
  ++request.plan.scan->erasing_count;
  const Operation step{Operation::Kind::kEraseRange, keys.start, keys.end};
  StoreForWrite(request.birth)
      .Transact({&step, 1},
                [this, &request, keys](Status status, std::span<const Outcome> outcomes) {
                  OnErased(request, keys, status, status.ok() ? outcomes[0].new_value : "");
                });
}

// The first range goes alone, so that its refusal leaves all as it was. The others go at once, as
// far as they are known: one after another, the last would be long overdue.
void Pipeline::OnErased(Request& request, const Bounds& keys, Status status,
                        std::string_view rest) {
  ScanPlan& erase = *request.plan.scan;
  if (!status.ok() && keys.start == erase.bounds.start)
    return OnAnswer(request, status, [](Writer) {});
  if (!rest.empty() && cuts_erases_)
    status = {Status::Code::kUnknown, "the node is stopping, and has removed only some keys"};
  if (!status.ok() && !erase.failure) erase.failure = std::string(status.message);
  if (status.ok() && !rest.empty()) {
    const Bounds left{std::string(rest), keys.end};
    if (options_.locator != nullptr) {
      // Others may well use the rest of the last range, so it must be found while there is time.
      const bool seeks_end = !left.end.empty() && left.end == erase.bounds.end;
      AskForRoute(*options_.locator, seeks_end ? left.end : left.start);
    }
    for (const Bounds& piece : CutAtRanges(options_.locator, left)) SendErase(request, piece);
  }
  if (--erase.erasing_count > 0) return;
  const std::optional<std::string> failure = std::move(erase.failure);
  OnAnswer(request, failure ? Status{Status::Code::kUnknown, *failure} : Status{},
           [](Writer reply) { reply.Ok(); });
}

void Pipeline::SendTransaction(Request& request, lease::Birth birth) {
  Plan& plan = request.plan;
  if (plan.watches && plan.is_exec && (plan.watches->doomed() || !plan.watches->HasAllIds())) {
    Refuse(request.number, plan.watches->doomed() ? WatchList::kDoomed : kUnguarded);
    return advance_.Schedule();
  }
  if (plan.watches) plan.watches->FillInIds(plan.steps);
  StoreForWrite(birth, plan.steps.size() > kPromptStepCountMax)
      .Transact(plan.steps, [this, &request](Status status, std::span<const Outcome> outcomes) {
        request.OnEnded(status.code);
        const Plan& sent = request.plan;
        if (sent.watches && !sent.is_exec) {
          if (status.ok()) sent.watches->OnAnswer(sent.watch_round, sent.steps, outcomes);
          if (status.code == Status::Code::kDenied) sent.watches->Doom();
        }
        if (status.code == Status::Code::kUnknown && std::ranges::none_of(sent.steps, wire::Writes))
          status.code = Status::Code::kBusy;
        OnOutcomes(request, status, outcomes);
      });
}

void Pipeline::SendMultiGet(Request& request) {
  absl::InlinedVector<std::string_view, 16> keys;
  const Plan& plan = request.plan;
  for (const Operation& step : plan.steps) keys.push_back(step.key);
  const bool is_mget = !plan.is_exec && plan.parts.front().shape == Part::Shape::kValues;
  request.early = LongReply(request.protocol);
  const auto on_values = [this, &request](Status status, std::span<const Value> values) {
    if (LongReply early = std::exchange(request.early, LongReply()); early.count() > 0) {
      return OnAnswer(request, status,
                      [&](Writer) { request.reply = std::move(early).Finish(values); });
    }
    // The whole values were too large or denied, but the commands may want less of them. The owner
    // then takes of each only what its step wants.
    if ((status.code == Status::Code::kInvalid || status.code == Status::Code::kDenied) &&
        !request.given_up && !refusing_ && WantsLessThanValues(request.plan)) {
      return SendTransaction(request, {});
    }
    absl::InlinedVector<Outcome, 16> outcomes;
    for (size_t i = 0; i < values.size(); ++i)
      outcomes.push_back(OutcomeOf(request.plan.steps[i], values[i]));
    OnOutcomes(request, status, outcomes);
  };
  Store& store = StoreFor(window_.at(request.number));
  request.kind == Request::Kind::kExists
      ? store.Exists(keys, on_values)
      : store.MultiGetInto(keys, is_mget ? &request.early : nullptr, on_values);
}

void Pipeline::SendScan(Request& request, const client::ReadOrder& order) {
  const ScanPlan& asked = *request.plan.scan;
  const auto& [start, end] = asked.bounds;
  if (asked.action == ScanPlan::Action::kListKeys) return ListKeys(request);
  if (asked.foreign_cursor != 0) return FindCursor(request);
  if (asked.action == ScanPlan::Action::kListPage) return ListPage(request);
  if (asked.action == ScanPlan::Action::kReadFeed) return ReadFeed(request);
  ActOn(store_);
  if (asked.action == ScanPlan::Action::kOpenFeed) {
    return store_.OpenFeed({start, end, asked.snapshot},
                           [this, &request](Status status, std::string_view cursor) {
                             OnAnswer(request, status, [&](Writer reply) { reply.Bulk(cursor); });
                           });
  }
  if (asked.action == ScanPlan::Action::kOpen) {
    return store_.OpenSnapshot({start, end, asked.ttl},
                               [this, &request](Status status, std::string_view id) {
                                 OnAnswer(request, status, [&](Writer reply) { reply.Bulk(id); });
                               });
  }
  if (asked.action == ScanPlan::Action::kClose) {
    return store_.CloseSnapshot(*asked.snapshot, [this, &request](Status status) {
      OnAnswer(request, status, [](Writer reply) { reply.Ok(); });
    });
  }
  const ScanQuery query = {start, end, asked.limit, asked.reverse, asked.snapshot, &request.early};
  request.read_at = {};
  StoreFor(window_.at(request.number))
      .ScanInOrder(query, order, request.read_at,
                   [this, &request](Status status, std::span<const Row> rows) {
                     if (!request.given_up && status.ok())
                       window_.at(request.number).at = request.read_at;
                     LongReply early = std::exchange(request.early, LongReply());
                     if (early.count() > 0) {
                       return OnAnswer(request, status, [&](Writer) {
                         request.reply = std::move(early).Finish(rows);
                       });
                     }
                     OnAnswer(request, status, [&](Writer reply) { WriteRows(reply, rows); });
                   });
}

void Pipeline::ReadFeed(Request& request) {
  ScanPlan& asked = *request.plan.scan;
  const uint64_t wait_ms = std::min(asked.block_ms, kFeedWaitMs);
  asked.block_ms -= wait_ms;
  // Waiting for a change is neither load nor delay.
  if (wait_ms > 0) {
    RemoveLoad(window_.at(request.number));
    CountMemory(window_.at(request.number));
  }
  ActOn(large_store_);
  large_store_.ReadFeed(
      {asked.feed_cursor, asked.limit, wait_ms * 1ms, asked.feed_until},
      [this, &request, &asked, wait_ms](Status status, const FeedPage& page) {
        if (WasGivenUp(request.number)) return;
        Instant& arrived = window_.at(request.number).arrived;
        const std::shared_ptr<io::Login>& login = request.plan.login;
        const wire::Denial denial =
            login ? wire::DenyRead(login->user(), asked.bounds) : std::nullopt;
        if (denial) status = {Status::Code::kDenied, *denial};
        const Instant now = loop_.now();
        if (page.cursor != asked.feed_cursor) {
          const Duration left = arrived + client::kMovedCursorWaitMax - now;
          asked.block_ms = std::min<uint64_t>(asked.block_ms, std::max(left, 0ns) / 1ms);
        }
        if (status.ok() && page.changes.empty() && asked.block_ms > 0 && may_block_ && !dropping_ &&
            !refusing_) {
          asked.feed_cursor = page.cursor;
          return ReadFeed(request);
        }
        if (wait_ms > 0) arrived = now;
        OnAnswer(request, status,
                 [&](Writer reply) { WriteFeedPage(reply, page, asked.with_times); });
      });
}

void Pipeline::ListKeys(Request& request) {
  const ScanPlan& asked = *request.plan.scan;
  const auto keys = std::make_shared<KeysReply>(asked.pattern);
  StoreFor(window_.at(request.number))
      .Scan({.start = asked.bounds.start, .end = asked.bounds.end, .sink = keys.get()},
            [this, &request, keys](Status status, std::span<const Row> rows) {
              OnAnswer(request, keys->End(status, rows),
                       [&](Writer) { request.reply = std::move(*keys).Reply(); });
            });
}

void Pipeline::FindCursor(Request& request) {
  const auto on_found = [this, &request](Status status, const std::string& key) {
    if (!status.ok() || request.given_up) return OnAnswer(request, status, [](Writer) {});
    std::string& start = request.plan.scan->bounds.start;
    start = std::max(start, key);
    ListPage(request);
  };
  const ScanPlan& asked = *request.plan.scan;
  options_.cursors->Find(asked.foreign_cursor, asked.bounds, loop_, on_found);
}

void Pipeline::ListPage(Request& request) {
  const ScanPlan& asked = *request.plan.scan;
  const auto keys = std::make_shared<KeysReply>(asked.pattern);
  const ScanQuery query = {.start = asked.bounds.start,
                           .end = asked.bounds.end,
                           .limit = asked.limit,
                           .sink = keys.get()};
  StoreFor(window_.at(request.number))
      .Scan(query, [this, &request, keys](Status status, std::span<const Row> rows) {
        status = keys->EndPage(status, rows, request.plan.scan->limit);
        std::string next = status.ok() ? keys->NextStart() : "";
        const uint64_t cursor = next.empty() ? 0 : CursorTable::Shared().Add(next, loop_.Random());
        const auto answer = [this, &request, keys, cursor](Status ending = {}) {
          OnAnswer(request, ending, [&](Writer) { request.reply = std::move(*keys).Page(cursor); });
        };
        if (cursor == 0 || options_.cursors == nullptr) return answer(status);
        options_.cursors->Share(cursor, std::move(next), loop_, answer);
      });
}

}  // namespace weir::resp
