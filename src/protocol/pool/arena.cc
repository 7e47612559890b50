#include "protocol/pool/arena.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <new>
#include <optional>

#include "common/base/check.h"
#include "common/io/disk/disk.h"
#include "protocol/pool/warm_memory.h"

namespace weir::pool {
namespace {

constexpr std::align_val_t kAlignment{io::kSectorSize};
constexpr int kPoison = 0xdd;

class IndexMemory final : public std::pmr::memory_resource {
 public:
  explicit IndexMemory(WarmMemory& warm) : warm_(warm) {}

 private:
  // 0 if whole pages would waste too much.
  static size_t PagedSize(size_t size) {
    const size_t paged = io::RoundUpToSector(size);
    return paged - size <= size / 8 ? paged : 0;
  }

  void* do_allocate(size_t size, size_t alignment) override {
    if (PagedSize(size) == 0) return std::pmr::new_delete_resource()->allocate(size, alignment);
    // Loops add only small pieces to their indexes.
    const auto user = size < kHugePageSize / 4 ? WarmMemory::For::kLoop : WarmMemory::For::kJob;
    const std::span<char> pages = warm_.Take(PagedSize(size), user);
    WEIR_CHECK(!pages.empty());
    return pages.data();
  }

  void do_deallocate(void* start, size_t size, size_t alignment) override {
    if (PagedSize(size) > 0) return warm_.Give({static_cast<char*>(start), PagedSize(size)});
    std::pmr::new_delete_resource()->deallocate(start, size, alignment);
  }

  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  WarmMemory& warm_;
};

// Keeps the accounts. The memory comes from WarmMemory or, without prefaulting, from the heap.
class BudgetedArena final : public Arena {
 public:
  explicit BudgetedArena(const Options& options) : poison_(options.poison) {
    WEIR_CHECK(options.log_budget <= options.budget);
    AccountOf(Use::kLog).budget = options.log_budget;
    AccountOf(Use::kLog).overdraft_max = options.log_overdraft_max;
    AccountOf(Use::kFiles).budget = options.budget - options.log_budget;
    if (!options.prefault) return;
    warm_ = std::make_unique<WarmMemory>(options.budget);
    index_memory_.emplace(*warm_);
  }

  Block AllocateUpTo(size_t limit, size_t size, Use use) override {
    Account& account = AccountOf(use);
    if (size > std::max(limit, account.overdraft_max)) return nullptr;
    size = std::bit_ceil(std::max(size, io::kSectorSize));
    const bool overdrawn = !account.Charge(size, limit);
    if (overdrawn && !account.Overdraw(size)) return nullptr;
    std::atomic<size_t>& balance = overdrawn ? account.overdraft : account.used;
    const std::span<char> bytes = Obtain(size, use);
    if (bytes.empty()) {
      balance -= size;
      return nullptr;
    }
    auto loan = std::make_shared<Loan>(bytes, *this, balance);
    return {loan, &loan->bytes};
  }

  void CountHeap(Use use, int64_t change) override {
    AccountOf(use).heap_bytes += change;
    if (warm_) warm_->Count(change);
  }
  size_t heap_bytes(Use use) const override {
    return accounts_[static_cast<size_t>(use)].heap_bytes;
  }

  std::pmr::memory_resource* index_memory() override {
    return index_memory_ ? &*index_memory_ : std::pmr::new_delete_resource();
  }

  size_t used(Use use) const override {
    const Account& account = accounts_[static_cast<size_t>(use)];
    return account.used + account.overdraft;
  }
  size_t budget(Use use) const override { return accounts_[static_cast<size_t>(use)].budget; }

 private:
  struct Account {
    size_t budget = 0;
    size_t overdraft_max = 0;
    std::atomic<size_t> used = 0;
    std::atomic<size_t> heap_bytes = 0;
    // Apart from the rest, so that it does not take what was left as a reserve.
    std::atomic<size_t> overdraft = 0;

    bool Charge(size_t size, size_t limit) {
      size_t before = used;
      do {
        if (before + size > limit) return false;
      } while (!used.compare_exchange_weak(before, before + size));
      return true;
    }

    bool Overdraw(size_t size) {
      size_t none = 0;
      return size > budget / 8 && size <= overdraft_max && used <= budget - budget / 4 &&
             overdraft.compare_exchange_strong(none, size);
    }
  };

  struct Loan {
    Loan(std::span<char> bytes, BudgetedArena& arena, std::atomic<size_t>& balance)
        : bytes(bytes), arena(arena), balance(balance) {}
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() {
      arena.Release(bytes);
      balance -= bytes.size();
    }

    const std::span<char> bytes;
    BudgetedArena& arena;
    std::atomic<size_t>& balance;
  };

  Account& AccountOf(Use use) { return accounts_[static_cast<size_t>(use)]; }

  std::span<char> Obtain(size_t size, Use use) {
    if (!warm_) return {static_cast<char*>(operator new(size, kAlignment)), size};
    const std::span<char> bytes =
        warm_->Take(size, use == Use::kLog ? WarmMemory::For::kLoop : WarmMemory::For::kJob);
    warm_->Count(std::ssize(bytes));
    return bytes;
  }

  void Release(std::span<char> bytes) {
    if (poison_) {
      std::memset(bytes.data(), kPoison, bytes.size());
      // Or the compiler would drop a store to memory that is about to be freed.
      asm volatile("" : : "r"(bytes.data()) : "memory");
    }
    if (warm_) {
      warm_->Count(-std::ssize(bytes));
      warm_->Give(bytes);
    } else {
      operator delete(bytes.data(), kAlignment);
    }
  }

  const bool poison_;
  std::array<Account, 2> accounts_;
  std::unique_ptr<WarmMemory> warm_;
  std::optional<IndexMemory> index_memory_;
};

}  // namespace

std::unique_ptr<Arena> Arena::Create(const Options& options) {
  return std::make_unique<BudgetedArena>(options);
}

}  // namespace weir::pool
