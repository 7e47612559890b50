#pragma once

#include <deque>
#include <set>

#include "client/allowance.h"
#include "client/reads/snapshot.h"

namespace weir::client {

// One Store::MultiGet(): a snapshot of the keys' ranges, then a Get of each key at its position.
// The ranges are frozen only if the keys are many, or if one was written during a first try.
// It neither ends nor starts anew with lookups in flight, as the next ones would wait behind them.
class MultiGet final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires at least one key. The sink may be null.
  MultiGet(Reads& reads, std::span<const std::string_view> keys, bool presence_only,
           ValueSink* sink, Allowance::Share share, MultiGetCallback done);

  void Start() { snapshot_->Take(); }

 private:
  struct Answer {
    bool arrived = false;
    std::optional<std::string> value;
  };

  void OnSnapshot(Status status) override;
  void AskMore();
  const Snapshot::Part& PartOf(size_t index) const;
  void Ask(size_t index);
  void OnAnswer(size_t index, const rpc::Result<wire::Get::Reply>& result);
  void OnValue(size_t index, Value value);
  void Fail(Status status);
  void DropReading(Task then);
  void Advance();
  bool IsLinkCatchingUp();
  std::vector<Value> ReadyValues() const;
  void End(Status status, std::span<const Value> values = {});

  Reads& reads_;
  const bool presence_only_;
  ValueSink* const sink_;
  Allowance::Share share_;
  MultiGetCallback done_;
  Buffer key_bytes_;
  std::vector<std::string_view> keys_;
  std::vector<std::string_view> sorted_keys_;  // Empty if there are too many to sort in one turn.
  std::optional<Snapshot> snapshot_;

  // Of the reading at the current snapshot. Keys are asked for in their order.
  size_t sunk_count_ = 0;
  std::deque<Answer> answers_;  // For the keys asked for after those.
  size_t ready_count_ = 0;      // Of the first answers, which have all arrived.
  size_t ready_size_ = 0;
  size_t values_size_ = 0;
  size_t arrived_count_ = 0;
  size_t unanswered_count_ = 0;
  UnixMs gone_by_ = 0;  // A key that is absent may have expired as late as this.
  UnixMs first_deadline_ = UINT64_MAX;
  Task after_reading_;  // Set once the reading is of no more use.

  // A round of lookups ends once one was refused and the others have ended.
  size_t size_before_round_ = 0;  // Of the values. It is 0 in the first round only.
  std::optional<std::string> refusal_;
  std::set<size_t> refused_;
  // The most that may still come for lookups that timed out, and what their link had received.
  size_t abandoned_size_ = 0;
  uint64_t received_size_ = 0;
};

}  // namespace weir::client
