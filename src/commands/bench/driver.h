#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "commands/bench/tally.h"
#include "commands/bench/trips.h"
#include "commands/bench/values.h"
#include "common/base/buffer.h"
#include "common/base/clock.h"
#include "common/base/slot_table.h"
#include "weir/client.h"

namespace weir::bench {

// The message of a kUnknown status whose write may take effect even after later ones to its key.
inline constexpr std::string_view kConnectionBroke = "the connection broke";

// One operation. A scan reads the whole trip of its key.
struct Request {
  Kind kind = kLookup;
  bool reverse = false;
  Trips* trips = nullptr;
  KeyNumber key = 0;
  Instant due;
};

struct WrongAnswers {
  static constexpr size_t kExamplesMax = 5;

  SharedNumber count;
  std::vector<std::string> examples;

  // An empty problem is none.
  void Note(Kind kind, std::string_view key, std::string_view problem);
  void Merge(const WrongAnswers& other);
};

// Sends requests to a store and checks every answer. The store must not run callbacks once the
// driver is gone.
class Driver {
 public:
  class Listener {
   public:
    // `size` is that of a SET's key and value. The answer came no later than `now`.
    virtual void OnAnswer(const Request& request, const Status& status, size_t size,
                          Instant now) = 0;

   protected:
    ~Listener() = default;
  };

  Driver(Client& store, const Shape& shape, Listener& listener)
      : store_(store),
        listener_(listener),
        values_(shape.value_size, shape.value_size_max, shape.json_values) {}

  void Issue(const Request& request);
  // Polls the store, and deals with every answer that came.
  void Poll(Duration timeout);

  // Counts a scan once for each of its keys.
  size_t backlog() const { return backlog_; }
  // Returns the requests in flight. The listener hears no more of them; they are still checked.
  std::vector<Request> Abandon();

  const WrongAnswers& wrong() const { return wrong_; }

 private:
  struct Claim {
    Checker::Slot slot = 0;
    Checker::Ticket ticket = 0;
  };

  struct Flight {
    // By field: a wide copy of a request that was just made waits for all earlier stores.
    Flight(Kind kind, bool reverse, Trips* trips, KeyNumber key, Instant due)
        : request{kind, reverse, trips, key, due} {}

    Request request;
    Claim claim;
    std::unique_ptr<Claim[]> row_claims;  // For a scan.
    uint32_t size = 0;
    bool abandoned = false;
  };
  using Id = SlotTable<Flight>::Id;

  // One that has yet to be checked.
  struct Answer {
    static constexpr uint32_t kNoValue = UINT32_MAX;
    static constexpr uint32_t kFailed = kNoValue - 1;

    Answer(Id its_id, uint32_t size) : id(its_id), value_size(size) {}

    Id id;
    uint32_t value_size;
  };

  void Write(Id id, Flight& flight);
  void Lookup(Id id, Flight& flight);
  void Scan(Id id, Flight& flight);
  void OnWritten(Id id, const Status& status);
  void OnRead(Id id, const Status& status, const Value& value);
  void CheckSoon(Id id, uint32_t value_size);
  void CheckFailureSoon(Id id, const Status& status);
  void CheckWaiting();
  void Check(Id id, const Status& status, const Value& value, Instant now);
  void OnRows(Id id, const Status& status, std::span<const Row> rows);
  void Finish(Id id, const Flight& flight, const Status& status, Instant now);

  void EndRead(const Request& request, KeyNumber key, Claim claim, bool answered,
               const Value& value);

  Client& store_;
  Listener& listener_;
  Values values_;
  SlotTable<Flight> flights_;
  std::vector<Answer> waiting_;
  Buffer waiting_values_;
  // Of all the failures among them.
  Status::Code waiting_code_ = Status::Code::kOk;
  std::string waiting_message_;
  size_t backlog_ = 0;
  WrongAnswers wrong_;
};

}  // namespace weir::bench
