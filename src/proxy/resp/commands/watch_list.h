#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/base/keys.h"
#include "weir/types.h"

namespace weir::resp {

// The keys that a connection watches for its next EXEC. A pipelined EXEC is parsed before its
// WATCH has been answered, so the two share this list, and the EXEC takes the ids when it is sent.
//
// After a refused WATCH, the EXEC is an error. It must not apply, as its client may have overlooked
// the refusal. Nor may it reply nil: a pool may have lent the connection to one who watched
// nothing, and who would take that for a verdict on its own conditions.
class WatchList {
 public:
  // About the memory that it takes.
  size_t size() const { return size_; }
  static size_t SizeOf(std::string_view key) { return kEntryOverhead + key.size(); }

  // A round is some WATCHes with no other command between them. A refusal can be made good only
  // within its round, because by a later one the client may have read the key.
  uint64_t round() const { return round_; }
  void EndRound() { ++round_; }

  void Add(std::string_view key) {
    if (entries_.try_emplace(std::string(key), Entry{.round = round_}).second) size_ += SizeOf(key);
  }

  void OnWatchBegun() { ++open_watch_count_; }
  void OnWatchEnded() { --open_watch_count_; }
  // For a WATCH that was carried out. A key keeps its first id.
  void OnAnswer(uint64_t its_round, std::span<const Operation> steps,
                std::span<const Outcome> outcomes) {
    for (size_t i = 0; i < steps.size(); ++i) {
      Entry& entry = entries_.find(steps[i].key)->second;
      if (entry.id != 0 || entry.round != its_round) continue;
      entry.id = outcomes[i].watch;
      id_count_ += entry.id != 0;
    }
  }
  bool HasAllIds() const { return id_count_ == entries_.size(); }

  // For a WATCH that would be refused again. Its EXEC gets this error.
  static constexpr std::string_view kDoomed =
      "EXECABORT Transaction discarded because of: a WATCH before it was refused";
  void Doom() { doomed_ = true; }
  bool doomed() const { return doomed_; }

  // After an error that may pass, the client may well send the transaction again. Refused watches
  // are not kept for that, as they may be an earlier borrower's.
  void OnExecEnded(Status::Code code) {
    using enum Status::Code;
    exec_ended_ = true;
    exec_failed_ = code == kBusy || code == kUnknown || code == kDenied || code == kDamaged;
  }
  bool expects_resend() const { return exec_failed_ && !doomed_ && HasAllIds(); }
  bool exec_ended() const { return exec_ended_; }
  // An EXEC may be refused before its WATCH has been answered.
  bool spent() const {
    return doomed_ || (exec_ended_ && open_watch_count_ == 0 && !expects_resend());
  }

  void AddChecks(std::vector<Operation>& steps) const {
    for (const auto& [key, entry] : entries_) {
      steps.push_back({.kind = Operation::Kind::kCheck,
                       .key = key,
                       .condition = Operation::Condition::kUnchanged});
    }
  }

  void FillInIds(std::span<Operation> steps) const {
    for (Operation& step : steps) {
      if (step.condition != Operation::Condition::kUnchanged) continue;
      step.watch = entries_.find(step.key)->second.id;
    }
  }

 private:
  static constexpr size_t kEntryOverhead = 96;

  struct Entry {
    uint64_t id = 0;  // No check passes with 0.
    uint64_t round = 0;
  };

  std::map<std::string, Entry, KeyLess> entries_;
  size_t size_ = 0;
  size_t id_count_ = 0;
  size_t open_watch_count_ = 0;
  uint64_t round_ = 0;
  bool doomed_ = false;
  bool exec_ended_ = false;
  bool exec_failed_ = false;
};

}  // namespace weir::resp
