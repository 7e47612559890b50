#pragma once

#include <utility>

#include "memory/journal/journal.h"

namespace weir::replica {

// For tests. Commits only when told to.
class HeldJournal final : public journal::Journal {
 public:
  void StartCommit() override {}
  void Enqueue(const journal::Entry& /*entry*/, std::shared_ptr<const void> /*owner*/) override {}
  void WhenDurable(absl::AnyInvocable<void(bool)> done) override { done_ = std::move(done); }
  journal::Offset end() const override { return 0; }
  journal::Offset durable_end() override { return 0; }
  void Trim(journal::Offset /*offset*/) override {}
  void BeginErasure() override {}
  std::optional<journal::Offset> ErasureNeeds() override { return std::nullopt; }
  void SetNote(std::string note) override { note_ = std::move(note); }
  std::string note() override { return note_; }
  void Fit(uint64_t /*bytes*/, uint64_t /*busy_bytes*/) override {}
  bool wants_room() const override { return false; }
  void LookForRoom() override {}
  void StopWaitingForRoom() override {}
  double expansion() const override { return 1; }
  uint64_t disk_bytes() const override { return 0; }
  absl::Status failure() const override { return absl::OkStatus(); }
  void Fail(const absl::Status& /*cause*/) override {}
  absl::Status CheckFiles() override { return absl::OkStatus(); }
  journal::Offset deleted_below() const override { return 0; }

  void Commit() { std::exchange(done_, nullptr)(true); }

 private:
  absl::AnyInvocable<void(bool)> done_;
  std::string note_;
};

}  // namespace weir::replica
