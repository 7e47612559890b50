#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "proxy/resp/commands/watch_list.h"

namespace weir::resp {

// Which commands a transaction has, as far as that is known even of those refused unread.
struct TransactionOutline {
  void Add(std::string_view name, std::span<const std::string_view> its_arguments);
  // The name is empty if not even that was read. The arguments follow once they have been skipped.
  void AddUnread(std::string_view name);
  void AddArguments(uint64_t hash);

  bool is_whole = true;               // Otherwise some steps are missing.
  std::optional<uint64_t> names = 0;  // Their hash, if all are known.
  uint64_t arguments = 0;             // The hash of all.
};

// What was seen of a transaction, by which it is known if it comes again.
class TransactionPrint {
 public:
  // The conditions are those of its EXEC, and are not known if that was refused unread.
  TransactionPrint(std::span<const Operation> steps, TransactionOutline outline,
                   std::optional<std::span<const Operation>> conditions);

  // Not if it has conditions of its own, since a nil would then pass for a verdict on those.
  bool Repeats(const TransactionPrint& earlier) const;
  // Whether it differs at most in commands of the earlier one that were refused unread. Its client
  // may have made those smaller, or it may be another transaction.
  bool MayRepeat(const TransactionPrint& earlier) const;
  bool is_whole() const { return outline_.is_whole; }
  size_t size() const { return steps_.size() * sizeof(uint64_t); }

 private:
  bool HasOtherConditions(const TransactionPrint& earlier) const;
  bool HasOtherNames(const TransactionPrint& earlier) const;

  // All are hashes.
  std::vector<uint64_t> steps_;
  std::optional<uint64_t> conditions_;  // The same for any order, and 0 for none.
  TransactionOutline outline_;
};

// The watches of a connection's transactions that were never judged. One that is sent again without
// its WATCH still rests on what was read under that.
class KeptWatches {
 public:
  // For each EXEC that follows a WATCH. The list is told later how it ended.
  void Keep(TransactionPrint print, std::shared_ptr<WatchList> watches);
  // For an EXEC that follows none. Null unless it repeats one that failed.
  std::shared_ptr<WatchList> Find(const TransactionPrint& print);
  bool ExpectsResend() const;

  // About the memory that it takes.
  size_t size() const { return size_; }

 private:
  struct Entry {
    TransactionPrint print;
    std::shared_ptr<WatchList> watches;
    // A transaction that only may be the resend gets a copy, and can end only that.
    bool lends = true;
    std::shared_ptr<WatchList> lent;

    // With room for that copy.
    size_t size() const { return print.size() + watches->size() * (print.is_whole() ? 1 : 2); }
  };

  std::vector<Entry> entries_;  // The oldest first.
  size_t size_ = 0;
};

}  // namespace weir::resp
