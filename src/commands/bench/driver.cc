#include "commands/bench/driver.h"

#include <fmt/format.h>

#include "common/base/keys.h"

namespace weir::bench {
namespace {

constexpr size_t kWaitingCountMax = 32;
constexpr size_t kWaitingValueSizeMax = 2 * kKiB;
constexpr Status kSuccess;
constexpr Value kNothing;

Checker::Fate FateOf(const Status& status) {
  if (status.ok()) return Checker::Fate::kAcknowledged;
  if (status.code != Status::Code::kUnknown) return Checker::Fate::kRefused;
  return status.message == kConnectionBroke ? Checker::Fate::kStray : Checker::Fate::kUnknown;
}

size_t KeyCount(const Request& request) {
  return request.kind == kScan ? request.trips->trip_keys() : 1;
}

// The key that a scan should come to at this step.
KeyNumber ScannedKey(const Request& scan, uint32_t step) {
  return scan.trips->Sibling(scan.key, scan.reverse ? scan.trips->trip_keys() - 1 - step : step);
}

}  // namespace

void WrongAnswers::Note(Kind kind, std::string_view key, std::string_view problem) {
  static constexpr std::array kCommands = {"SET", "DEL", "GET", "RANGE"};
  if (problem.empty()) return;
  count.Add();
  if (examples.size() == kExamplesMax) return;
  examples.push_back(fmt::format("{} {}: {}", kCommands[kind], Printable(key), problem));
}

void WrongAnswers::Merge(const WrongAnswers& other) {
  count.Add(other.count);
  for (const std::string& example : other.examples) {
    if (examples.size() < kExamplesMax) examples.push_back(example);
  }
}

void Driver::Issue(const Request& request) {
  const Id id =
      flights_.Add(request.kind, request.reverse, request.trips, request.key, request.due);
  Flight& flight = flights_[id];
  backlog_ += KeyCount(request);
  if (request.kind == kLookup) {
    Lookup(id, flight);
  } else if (request.kind == kScan) {
    Scan(id, flight);
  } else {
    Write(id, flight);
  }
}

void Driver::Poll(Duration timeout) {
  store_.Poll(timeout);
  CheckWaiting();
}

std::vector<Request> Driver::Abandon() {
  std::vector<Request> requests;
  for (const Id id : flights_.Ids()) {
    Flight& flight = *flights_.Find(id);
    if (!std::exchange(flight.abandoned, true)) requests.push_back(flight.request);
  }
  backlog_ = 0;
  return requests;
}

void Driver::Write(Id id, Flight& flight) {
  Trips& trips = *flight.request.trips;
  const KeyNumber key = flight.request.key;
  const Version version = flight.request.kind == kWrite ? trips.checker().NewVersion() : kAbsent;
  flight.claim.slot = trips.SlotOf(key);
  flight.claim.ticket = trips.checker().BeginWrite(flight.claim.slot, version);

  const std::string_view name = trips.Name(key);
  const auto done = [this, id](const Status& status) { OnWritten(id, status); };
  if (version == kAbsent) return store_.Erase(name, done);
  const std::string_view value = values_.Make(trips.Salt(key), version);
  flight.size = name.size() + value.size();
  if (trips.TtlOf(key) == 0ms) return store_.Put(name, value, done);
  const Operation step{.kind = Operation::Kind::kPut,
                       .key = name,
                       .value = value,
                       .expiry = Operation::Expiry::kAfter,
                       .expiry_ms = trips.TtlOf(key).count()};
  store_.Transact({&step, 1}, [done](Status status, auto /*outcomes*/) { done(status); });
}

void Driver::Lookup(Id id, Flight& flight) {
  Trips& trips = *flight.request.trips;
  flight.claim.slot = trips.SlotOf(flight.request.key);
  flight.claim.ticket = trips.checker().BeginRead(flight.claim.slot);
  store_.Get(trips.Name(flight.request.key),
             [this, id](const Status& status, const Value& value) { OnRead(id, status, value); });
}

void Driver::Scan(Id id, Flight& flight) {
  const Request& request = flight.request;
  Trips& trips = *request.trips;
  flight.row_claims = std::make_unique<Claim[]>(trips.trip_keys());
  const std::span claims(flight.row_claims.get(), trips.trip_keys());
  for (uint32_t step = 0; step < claims.size(); ++step) {
    claims[step].slot = trips.SlotOf(ScannedKey(request, step));
    trips.checker().PrefetchWord(claims[step].slot);
  }
  for (Claim& claim : claims) claim.ticket = trips.checker().BeginRead(claim.slot);
  const std::string start = trips.TripPrefix(request.key);
  std::string end = start;
  ++end.back();
  store_.Scan({.start = start, .end = end, .reverse = request.reverse},
              [this, id](Status status, std::span<const Row> rows) { OnRows(id, status, rows); });
}

void Driver::OnWritten(Id id, const Status& status) {
  status.ok() ? CheckSoon(id, Answer::kNoValue) : CheckFailureSoon(id, status);
}

void Driver::OnRead(Id id, const Status& status, const Value& value) {
  if (!status.ok()) return CheckFailureSoon(id, status);
  if (value && value->size() > kWaitingValueSizeMax) {
    CheckWaiting();
    return Check(id, status, value, Now());
  }
  if (value) waiting_values_.Append(*value);
  CheckSoon(id, value ? value->size() : Answer::kNoValue);
}

// Checking an answer takes three cache misses in a row, which a few answers can take side by side.
// They are still checked in the order in which they came, and before anything else is issued.
void Driver::CheckSoon(Id id, uint32_t value_size) {
  Prefetch(&flights_[id], sizeof(Flight));
  waiting_.emplace_back(id, value_size);
  if (waiting_.size() == kWaitingCountMax) CheckWaiting();
}

void Driver::CheckFailureSoon(Id id, const Status& status) {
  if (status.code != waiting_code_ || status.message != waiting_message_) {
    CheckWaiting();
    waiting_code_ = status.code;
    waiting_message_ = status.message;
  }
  CheckSoon(id, Answer::kFailed);
}

void Driver::CheckWaiting() {
  if (waiting_.empty()) return;
  for (const auto prefetch : {&Checker::PrefetchWord, &Checker::PrefetchHistory}) {
    for (const Answer& answer : waiting_) {
      const Flight& flight = flights_[answer.id];
      (flight.request.trips->checker().*prefetch)(flight.claim.slot);
    }
  }
  const Instant now = Now();
  for (const auto& [id, size] : waiting_) {
    if (size == Answer::kNoValue) {
      Check(id, kSuccess, kNothing, now);
    } else if (size == Answer::kFailed) {
      Check(id, {waiting_code_, waiting_message_}, kNothing, now);
    } else {
      Check(id, kSuccess, waiting_values_.view().substr(0, size), now);
      waiting_values_.Consume(size);
    }
  }
  waiting_.clear();
}

void Driver::Check(Id id, const Status& status, const Value& value, Instant now) {
  const Flight& flight = *flights_.Find(id);
  const Request& request = flight.request;
  request.trips->Age(now);
  if (request.kind == kLookup) {
    EndRead(request, request.key, flight.claim, status.ok(), value);
  } else {
    const std::string_view problem =
        request.trips->checker().EndWrite(flight.claim.slot, flight.claim.ticket, FateOf(status));
    if (!problem.empty()) wrong_.Note(request.kind, request.trips->Name(request.key), problem);
  }
  Finish(id, flight, status, now);
}

void Driver::OnRows(Id id, const Status& status, std::span<const Row> rows) {
  CheckWaiting();
  const Flight& flight = *flights_.Find(id);
  const Request& request = flight.request;
  const Instant now = Now();
  request.trips->Age(now);
  // A row that is out of place is never matched, and neither is any after it.
  std::vector<Value> values(request.trips->trip_keys());
  for (uint32_t step = 0; step < values.size() && !rows.empty(); ++step) {
    request.trips->checker().PrefetchWord(flight.row_claims[step].slot);
    if (rows.front().key != request.trips->Name(ScannedKey(request, step))) continue;
    values[step] = rows.front().value;
    rows = rows.subspan(1);
  }
  if (status.ok() && !rows.empty()) {
    wrong_.Note(kScan, rows.front().key, "the row is out of order, out of bounds or never written");
  }
  for (uint32_t step = 0; step < values.size(); ++step) {
    EndRead(request, ScannedKey(request, step), flight.row_claims[step],
            status.ok() && rows.empty(), values[step]);
  }
  Finish(id, flight, status, now);
}

void Driver::Finish(Id id, const Flight& flight, const Status& status, Instant now) {
  if (!flight.abandoned) {
    backlog_ -= KeyCount(flight.request);
    listener_.OnAnswer(flight.request, status, flight.size, now);
  }
  flights_.Remove(id);
}

void Driver::EndRead(const Request& request, KeyNumber key, Claim claim, bool answered,
                     const Value& value) {
  Trips& trips = *request.trips;
  if (!answered) return trips.checker().CancelRead(claim.slot, claim.ticket);
  const std::optional<Version> seen = value ? values_.Recognize(trips.Salt(key), *value) : kAbsent;
  if (!seen) {
    trips.checker().CancelRead(claim.slot, claim.ticket);
    return wrong_.Note(request.kind, trips.Name(key), "the value is corrupt, or another key's");
  }
  const std::string_view problem = trips.checker().EndRead(claim.slot, claim.ticket, *seen);
  if (!problem.empty()) wrong_.Note(request.kind, trips.Name(key), problem);
}

}  // namespace weir::bench
