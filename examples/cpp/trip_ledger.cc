// A trip ledger on Weir's C++ client. It waits for each operation, to be easy to follow; a server
// would keep many in flight and call Poll() from its loop.

#include <weir/client.h>

#include <iostream>
#include <stdexcept>
#include <thread>

#include "connect.h"

using namespace std::chrono_literals;
using Code = weir::Status::Code;
using Condition = weir::Operation::Condition;
using Kind = weir::Operation::Kind;
using Rows = std::vector<std::pair<std::string, std::string>>;

// Keys that are equal up to the "}" form a group, which one owner writes in one step.
std::string Key(int trip, const std::string& field) {
  return "trips/{trip:" + std::to_string(trip) + "}" + field;
}

// After kBusy nothing has happened. After kUnknown the write may have, so `issue` must be safe to
// repeat. The earlier attempt cannot take effect after the later one.
void Retry(weir::Client& client, const std::function<void(weir::WriteCallback)>& issue) {
  bool in_doubt = false;
  for (auto pause = 10ms;; pause *= 2) {
    Code code = Code::kOk;
    std::string message;  // A callback's views end with it.
    issue([&](weir::Status status) {
      code = status.code;
      message = status.message;
    });
    client.Drain();
    if (code == Code::kOk) return;
    in_doubt |= code == Code::kUnknown;
    if ((code != Code::kBusy && code != Code::kUnknown) || pause > 20s) {
      throw std::runtime_error(in_doubt ? "the write may have happened: " + message : message);
    }
    std::cerr << "trying again: " << message << '\n';
    std::this_thread::sleep_for(pause);
  }
}

// All fields or none. They include a new state, so a repeat finds nothing to do.
void Update(weir::Client& client, int trip, weir::Value old_state, Rows fields) {
  const std::string state = Key(trip, "state");
  std::vector<weir::Operation> steps = {
      {.kind = Kind::kCheck,
       .key = state,
       .condition = old_state ? Condition::kEquals : Condition::kAbsent,
       .expected = old_state.value_or("")}};
  for (auto& [key, value] : fields) {
    key = Key(trip, key);
    steps.push_back({.kind = Kind::kPut, .key = key, .value = value});
  }
  Retry(client, [&](auto done) {
    client.Transact(steps, [done](weir::Status status, auto) {
      done(status.code == Code::kCheckFailed ? weir::Status() : status);
    });
  });
}

// Starts the trip again, if an earlier run has left it.
void Request(weir::Client& client, int trip, const std::string& rider) {
  std::optional<std::string> state;
  Retry(client, [&](auto done) {
    client.Get(Key(trip, "state"), [&, done](weir::Status status, weir::Value value) {
      state = value;
      done(status);
    });
  });
  if (state == "requested") return;
  Update(client, trip, state, {{"rider", rider}, {"state", "requested"}, {"fare", "0.00"}});
}

// Only one driver gets the trip. The new state names the driver, so a repeat can tell that its own
// earlier attempt won.
bool Take(weir::Client& client, int trip, const std::string& driver) {
  const std::string key = Key(trip, "state");
  const std::string taken = "taken by " + driver;
  const weir::Operation step{.kind = Kind::kPut,
                             .key = key,
                             .value = taken,
                             .condition = Condition::kEquals,
                             .expected = "requested",
                             .report = weir::Operation::Report::kValue};
  bool won = false;
  Retry(client, [&](auto done) {
    client.Transact({&step, 1}, [&, done](weir::Status status, auto outcomes) {
      won = status.ok() && (outcomes[0].applied || outcomes[0].old_value == taken);
      done(status);
    });
  });
  return won;
}

Rows Scan(weir::Client& client, const weir::ScanQuery& query) {
  Rows found;
  Retry(client, [&](auto done) {
    client.Scan(query, [&, done](weir::Status status, std::span<const weir::Row> rows) {
      found.clear();
      for (const weir::Row& row : rows) found.emplace_back(row.key, row.value);
      done(status);
    });
  });
  return found;
}

void Print(const std::string& title, const Rows& rows) {
  std::cout << title << '\n';
  for (const auto& [key, value] : rows) std::cout << "  " << key << " = " << value << '\n';
}

void Run(weir::Client& client) {
  Request(client, 42, "ana");
  Request(client, 43, "bo");
  for (const char* driver : {"kim", "lee"}) {
    const bool won = Take(client, 42, driver);
    std::cout << driver << (won ? " takes trip 42\n" : " is too late\n");
  }
  Update(client, 42, "taken by kim", {{"state", "paid"}, {"fare", "18.50"}});
  Print("trip 42", Scan(client, {.start = Key(42, ""), .end = Key(42, "~")}));

  std::string start = Key(42, "");
  const std::string end = Key(43, "~");
  std::string snapshot;
  Retry(client, [&](auto done) {
    client.OpenSnapshot({.start = start, .end = end, .ttl = 5min},
                        [&, done](weir::Status status, std::string_view id) {
                          snapshot = id;
                          done(status);
                        });
  });
  Take(client, 43, "lee");  // No page shows this.
  for (int page = 1;; ++page) {
    const Rows rows = Scan(client, {.start = start, .end = end, .limit = 4, .snapshot = snapshot});
    if (rows.empty()) break;
    Print("page " + std::to_string(page), rows);
    start = rows.back().first + '\0';
  }
  // If this fails, the snapshot ends when its time is up.
  client.CloseSnapshot(snapshot, [](weir::Status) {});
  client.Drain();
}

int main(int argc, char** argv) try {
  if (argc != 3) throw std::invalid_argument("usage: trip_ledger ADDRESS CLUSTER_ID");
  Run(*Connect(argv[1], argv[2]));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
