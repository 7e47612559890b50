#pragma once

#include <deque>

#include "client/allowance.h"
#include "client/reads/snapshot.h"

namespace weir::client {

// One Store::MultiGet(): a snapshot of the keys' ranges, then a Get of each key at its position.
// The ranges are frozen only if the keys are many, or if one was written during a first try.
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
    size_t asked_at_size = 0;  // Of the values that had arrived by then.
  };

  void OnSnapshot(Status status) override;
  void AskMore();
  void Ask(size_t index);
  void OnValue(size_t index, const rpc::Result<wire::Get::Reply>& result);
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
  Lifetime reading_;
};

}  // namespace weir::client
