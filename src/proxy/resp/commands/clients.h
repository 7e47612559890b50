#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/base/types.h"

namespace weir::resp {

struct Command;

// What other connections can see of one. Only its own loop changes it. Thread-safe.
class ClientRecord {
 public:
  struct Names {
    std::string name;
    std::string user = "default";
  };

  // `on_killed` runs on the killer's thread, once at most.
  ClientRecord(int64_t its_id, std::string its_address, Instant now, Task on_killed)
      : id(its_id),
        address(std::move(its_address)),
        opened(now),
        active_at_(now),
        on_killed_(std::move(on_killed)) {}

  // The command is null if it is unknown.
  void OnCommand(const Command* command) {
    last_command_.store(command, std::memory_order_relaxed);
    command_count_.store(command_count_.load(std::memory_order_relaxed) + 1,
                         std::memory_order_relaxed);
  }
  void OnInput(Instant now, uint64_t received_size) {
    active_at_.store(now, std::memory_order_relaxed);
    received_size_.store(received_size, std::memory_order_relaxed);
  }
  void set_held_size(size_t size) { held_size_.store(size, std::memory_order_relaxed); }
  void set_name(std::string_view name);
  void set_user(std::string_view user);
  Names names() const;

  // False if it has been killed before.
  bool Kill();
  bool killed() const { return killed_; }

  // Its line of CLIENT LIST.
  std::string Describe(Instant now) const;
  Instant active_at() const { return active_at_.load(std::memory_order_relaxed); }

  const int64_t id;
  const std::string address;
  const Instant opened;

 private:
  std::atomic<const Command*> last_command_ = nullptr;
  std::atomic<uint64_t> command_count_ = 0;
  std::atomic<uint64_t> received_size_ = 0;
  std::atomic<size_t> held_size_ = 0;
  std::atomic<Instant> active_at_;
  std::atomic<bool> killed_ = false;
  Task on_killed_;
  mutable std::mutex mutex_;
  Names names_;
};

// The connections of all of a process's servers. Thread-safe.
class Clients {
 public:
  void Add(ClientRecord& record);
  void Remove(const ClientRecord& record);

  // In the order of their ids. No connection can open or close meanwhile.
  template <class Visit>
  void ForEach(Visit visit) const {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, record] : records_) visit(*record);
  }

 private:
  mutable std::mutex mutex_;
  std::map<int64_t, ClientRecord*> records_;
};

}  // namespace weir::resp
