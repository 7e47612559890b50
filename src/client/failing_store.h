#pragma once

#include <string>
#include <utility>
#include <vector>

#include "client/submitter.h"

namespace weir::client {

// Stands in for a router that cannot be used: every operation fails with kInvalid and the cause.
class FailingStore final : public Submitter {
 public:
  explicit FailingStore(std::string cause) : cause_(std::move(cause)) {}

  void Put(std::string_view /*key*/, std::string_view /*value*/, WriteCallback done) override {
    waiting_.push_back(std::move(done));
  }
  void Erase(std::string_view /*key*/, WriteCallback done) override {
    waiting_.push_back(std::move(done));
  }
  void Transact(std::span<const Operation> /*operations*/, TransactionCallback done) override {
    Add(std::move(done));
  }
  void Get(std::string_view /*key*/, GetCallback done) override { Add(std::move(done)); }
  void MultiGet(std::span<const std::string_view> /*keys*/, MultiGetCallback done) override {
    Add(std::move(done));
  }
  void Scan(const ScanQuery& /*query*/, ScanCallback done) override { Add(std::move(done)); }
  void OpenSnapshot(const SnapshotQuery& /*query*/, OpenCallback done) override {
    Add(std::move(done));
  }
  void CloseSnapshot(std::string_view /*id*/, CloseCallback done) override {
    waiting_.push_back(std::move(done));
  }
  void OpenFeed(const FeedQuery& /*query*/, OpenCallback done) override { Add(std::move(done)); }
  void ReadFeed(const FeedRead& /*read*/, FeedCallback done) override { Add(std::move(done)); }

  bool idle() const { return waiting_.empty(); }
  // Operations that the callbacks issue wait for the next call.
  void RunCallbacks() {
    for (WriteCallback& done : std::exchange(waiting_, {})) done({Status::Code::kInvalid, cause_});
  }

 private:
  template <class Callback>
  void Add(Callback done) {
    waiting_.emplace_back([done = std::move(done)](Status status) { done(status, {}); });
  }

  const std::string cause_;
  std::vector<WriteCallback> waiting_;
};

}  // namespace weir::client
