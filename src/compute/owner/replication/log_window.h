#pragma once

#include <algorithm>

#include "common/base/check.h"
#include "common/base/fifo.h"
#include "protocol/log/record.h"

namespace weir::owner {

// The newest records of a range's log: those not yet committed or not yet sent to every replica.
class LogWindow {
 public:
  // Keeps `total_bytes` up to date with what it holds.
  LogWindow(Position start, size_t& total_bytes) : end_(start), total_bytes_(total_bytes) {}
  LogWindow(const LogWindow&) = delete;
  LogWindow& operator=(const LogWindow&) = delete;
  ~LogWindow() { DropBelow(end_); }

  Position start() const { return records_.empty() ? end_ : records_.front().start; }
  Position end() const { return end_; }

  void Append(Buffer record) {
    total_bytes_ += record.size();
    const Position start = std::exchange(end_, end_ + record.size());
    records_.Push({start, std::move(record)});
  }

  // The record that starts there; empty if none does.
  std::string_view At(Position position) const {
    if (!records_.empty() && records_.back().start == position) return records_.back().bytes.view();
    const std::span<const Entry> all = records_.items();
    const auto found = std::ranges::lower_bound(all, position, {}, &Entry::start);
    return found != all.end() && found->start == position ? found->bytes.view() : "";
  }

  // The record that has committed once the commit point reaches that. It must be here.
  log::Record EndingFrom(Position mark) const {
    const std::span<const Entry> all = records_.items();
    const auto next = std::ranges::lower_bound(all, mark, {}, &Entry::start);
    WEIR_CHECK(next != all.begin());
    WEIR_CHECK(mark <= end_);
    return *log::Record::Peek(std::prev(next)->bytes.view());
  }

  // Drops the records that end by that position.
  void DropBelow(Position position) {
    while (!records_.empty() && start() + records_.front().bytes.size() <= position) {
      Buffer bytes = records_.Pop().bytes;
      total_bytes_ -= bytes.size();
      if (bytes.capacity() <= kSpareSizeMax) spare_ = std::move(bytes);
    }
  }

  // An empty buffer, with the memory of a dropped record if there is one.
  Buffer TakeSpare() {
    spare_.Clear();
    return std::move(spare_);
  }

 private:
  static constexpr size_t kSpareSizeMax = 64 * kKiB;

  struct Entry {
    Position start;
    Buffer bytes;
  };

  Fifo<Entry, 4> records_;
  Buffer spare_;
  Position end_;
  size_t& total_bytes_;
};

}  // namespace weir::owner
