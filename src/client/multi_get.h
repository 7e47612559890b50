#pragma once

#include "client/allowance.h"
#include "client/snapshot.h"

namespace weir::client {

// One Store::MultiGet(): a snapshot of the keys' ranges, then a Get of each key at its position.
class MultiGet final : public Reads::Job, Snapshot::Reader {
 public:
  // Requires at least one key.
  MultiGet(Reads& reads, std::span<const std::string_view> keys, Allowance::Share share,
           MultiGetCallback done);

  void Start() { snapshot_->Take(); }

 private:
  void OnSnapshot(Status status) override;
  void AskMore();
  void OnValue(size_t index, const rpc::Result<wire::Get::Reply>& result);
  void Succeed();
  void End(Status status, std::span<const Value> values = {});

  Reads& reads_;
  Allowance::Share share_;
  MultiGetCallback done_;
  const std::vector<std::string> keys_;
  std::vector<std::string_view> distinct_;  // Sorted.
  std::optional<Snapshot> snapshot_;

  // Of the reading at the current snapshot.
  std::vector<std::optional<std::string>> values_;  // As `distinct_`.
  size_t values_size_ = 0;
  size_t asked_count_ = 0;
  size_t answered_count_ = 0;
  size_t part_index_ = 0;
  Lifetime reading_;
};

}  // namespace weir::client
