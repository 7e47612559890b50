#pragma once

#include <string>
#include "weir/feed.h"
#include "weir/types.h"

namespace weir {

// The operations of a Weir cluster. Each copies its arguments, returns at once, and later runs its
// callback exactly once, on the same thread and never from inside the call itself.
//
// Writes to one key group take effect in the order in which they were issued, without waiting for
// one another. A transaction across groups keeps that order with the writes of its own party: see
// ActFor(). A read sees every write, by any client, that was acknowledged before it was issued.
class Store {
 public:
  virtual ~Store() = default;

  virtual void Put(std::string_view key, std::string_view value, WriteCallback done) = 0;
  virtual void Erase(std::string_view key, WriteCallback done) = 0;
  // Erases the keys from `start` up to but excluding `end`, one range after another. An empty `end`
  // is unbounded. It is not ordered with writes that are under way. After kUnknown, any part of the
  // interval may be erased.
  void EraseRange(std::string_view start, std::string_view end, WriteCallback done) {
    EraseRest(start, std::string(end), /*has_begun=*/false, std::move(done));
  }
  // Applies the steps atomically and reports one outcome for each. After kCheckFailed there are
  // outcomes only up to the first step that failed, and none was applied. It is quickest if all
  // keys are in one group: equal up to the end of their first "{...}". Otherwise write the busiest
  // last.
  virtual void Transact(std::span<const Operation> operations, TransactionCallback done) = 0;

  virtual void Get(std::string_view key, GetCallback done) = 0;
  // The values come from one snapshot.
  virtual void MultiGet(std::span<const std::string_view> keys, MultiGetCallback done) = 0;
  // The same, with a sink that may be null.
  virtual void MultiGetInto(std::span<const std::string_view> keys, ValueSink* /*sink*/,
                            MultiGetCallback done) {
    MultiGet(keys, std::move(done));
  }
  // Like MultiGet(), but only says which keys are present: a Client leaves their values empty.
  virtual void Exists(std::span<const std::string_view> keys, MultiGetCallback done) {
    MultiGet(keys, std::move(done));
  }
  // The rows come from one snapshot.
  virtual void Scan(const ScanQuery& query, ScanCallback done) = 0;

  // Keeps the interval readable as it was at one instant during the call, until the snapshot is
  // closed or its time is up. The id is printable text, and any client may use it.
  virtual void OpenSnapshot(const SnapshotQuery& query, OpenCallback done) = 0;
  // kExpired if it was gone already. Amid a change of owner, that too may succeed.
  virtual void CloseSnapshot(std::string_view id, CloseCallback done) = 0;

  // For a program that serves many users: the operations issued from now on are for this one. Under
  // overload each party gets a fair share, so one that asks for little is not refused. Nor do one
  // party's transactions across groups wait for another's to be answered.
  virtual void ActFor(uint64_t /*party*/) {}

  // Gives a cursor at one instant during the call, or at the snapshot's.
  virtual void OpenFeed(const FeedQuery& query, OpenCallback done) = 0;
  // Following the cursors gives each committed change once, in order for each key, and says
  // where no transaction is half shown. kExpired if some are no longer kept: none is ever skipped.
  virtual void ReadFeed(const FeedRead& read, FeedCallback done) = 0;

 private:
  void EraseRest(std::string_view start, const std::string& end, bool has_begun,
                 WriteCallback done) {
    Operation step;
    step.kind = Operation::Kind::kEraseRange;
    step.key = start;
    step.value = end;
    Transact({&step, 1}, [this, end, has_begun, done = std::move(done)](
                             Status status, std::span<const Outcome> outcomes) {
      if (status.ok() && !outcomes[0].new_value.empty())
        return EraseRest(outcomes[0].new_value, end, /*has_begun=*/true, done);
      if (!status.ok() && has_begun) status.code = Status::Code::kUnknown;
      done(status);
    });
  }
};

}  // namespace weir
