// The ledger's load on one replica, with a real disk under $TMPDIR and everything on one thread.
// The times are CPU time, the kernel's included.

#include <benchmark/benchmark.h>

#include "common/io/disk/posix_disk.h"
#include "common/io/disk/temporary_folder.h"
#include "memory/store/ledger_rig.h"
#include "memory/store/record.h"

namespace weir::store {
namespace {

constexpr size_t kBatchSize = 2000;

class Replica {
 public:
  // Summed over the batches.
  struct Totals {
    double insert_ns = 0;
    double flush_ns = 0;
    double merge_ns = 0;
    double lookup_ns = 0;
    double scan_ns = 0;
    double disk_bytes = 0;
    double run_count = 0;
  };

  Replica(uint64_t live_count, size_t memtable_size, size_t file_budget)
      : load(live_count),
        memtable_size_(memtable_size),
        arena_(pool::Arena::Create(
            {.budget = file_budget + 256 * kMiB, .log_budget = 256 * kMiB, .prefault = true})) {}

  void WriteBatch() {
    const pool::Block block = arena_->Allocate(kMiB, pool::Arena::Use::kLog);
    char* out = block->data();
    const auto copy = [&](std::string_view bytes) {
      return std::string_view(std::exchange(out, CopyBytes(bytes, out)), bytes.size());
    };
    writes_.clear();
    for (size_t i = 0; i < kBatchSize; ++i) {
      load.Set([&](std::string_view key, std::optional<std::string_view> value) {
        key = copy(key);
        writes_.emplace_back(key, value ? std::optional(copy(*value)) : std::nullopt);
      });
    }
    AddCpuTime(totals.insert_ns, [&] {
      for (const auto& [key, value] : writes_) tree_->Insert(key, value, position_ += 360, block);
    });
    tree_->Retain({position_});
    if (tree_->Stats().active_bytes >= memtable_size_) {
      AddCpuTime(totals.flush_ns, [&] {
        Flush(*tree_);
        background_.RunAll();
      });
      AddCpuTime(totals.merge_ns, [&] {
        MergeWhileDue(*tree_);
        background_.RunAll();
      });
    }
    totals.disk_bytes += static_cast<double>(engine_->disk_bytes());
    totals.run_count += static_cast<double>(tree_->Stats().run_count);
  }

  void ReadBatch(size_t lookup_count, size_t scan_count) {
    keys_.resize(lookup_count);
    for (std::string& key : keys_) key = load.KeyToRead();
    AddCpuTime(totals.lookup_ns, [&] {
      for (const std::string& key : keys_) {
        const Lookup lookup = tree_->Get(key, position_);
        reply_.Clear();
        reply_.Append(*(lookup.cold ? lookup.cold->Run().value().value : lookup.value));
      }
    });
    AddCpuTime(totals.scan_ns, [&] {
      for (size_t i = 0; i < scan_count; ++i) {
        WEIR_CHECK(ReadPage(*tree_->Scan({load.TripToScan(), false, position_, 100, kMiB})).ok());
      }
    });
  }

  LedgerLoad load;
  Totals totals;

 private:
  const size_t memtable_size_;
  const io::TemporaryFolder folder_;
  const std::unique_ptr<io::Disk> disk_ = io::OpenPosixDisk(folder_.path()).value();
  const std::unique_ptr<pool::Arena> arena_;
  HeldExecutor background_;
  std::vector<Engine::Recovered> recovered_;
  const std::unique_ptr<Engine> engine_ =
      Engine::Open(*disk_, *arena_, background_, {}, recovered_).value();
  const std::unique_ptr<Tree> tree_ = engine_->NewTree({}, 4);
  Position position_ = 0;
  std::vector<std::pair<std::string_view, std::optional<std::string_view>>> writes_;
  std::vector<std::string> keys_;
  Buffer reply_;
};

// Arguments: live data, memtable size and memory for files, in MiB, and whether it is read. It
// writes four times the live data, after loading it.
void Ledger(benchmark::State& state) {
  const uint64_t live_count = state.range(0) * kMiB / LedgerLoad(1).record_size();
  Replica replica(live_count, state.range(1) * kMiB, state.range(2) * kMiB);
  const size_t lookup_count = state.range(3) * kBatchSize;
  const size_t scan_count = lookup_count / 32;
  for (uint64_t i = 0; i <= live_count / kBatchSize; ++i) replica.WriteBatch();
  replica.totals = {};
  const uint64_t flushed = CounterValue("flush_written_bytes");
  const uint64_t merged = CounterValue("merge_written_bytes");
  const uint64_t cold = CounterValue("cold_reads");
  const uint64_t loaded = CounterValue("cache_loaded_bytes");
  const uint64_t batch_count = 4 * live_count / kBatchSize;
  for ([[maybe_unused]] auto iteration : state) {
    for (uint64_t i = 0; i < batch_count; ++i) {
      replica.WriteBatch();
      if (lookup_count > 0) replica.ReadBatch(lookup_count, scan_count);
    }
  }

  const auto report = [&](const char* name, auto total, uint64_t per_batch) {
    if (per_batch == 0) return;
    state.counters[name] =
        static_cast<double>(total) / static_cast<double>(per_batch * batch_count);
  };
  const uint64_t record_size = replica.load.record_size();
  report("insert_ns", replica.totals.insert_ns, kBatchSize);
  report("flush_ns", replica.totals.flush_ns, kBatchSize);
  report("merge_ns", replica.totals.merge_ns, kBatchSize);
  report("lookup_ns", replica.totals.lookup_ns, lookup_count);
  report("scan_ns", replica.totals.scan_ns, scan_count);
  report("cold_reads", CounterValue("cold_reads") - cold, lookup_count);
  report("loaded_bytes", CounterValue("cache_loaded_bytes") - loaded, lookup_count);
  report("flushed", CounterValue("flush_written_bytes") - flushed, kBatchSize * record_size);
  report("merged", CounterValue("merge_written_bytes") - merged, kBatchSize * record_size);
  report("space", replica.totals.disk_bytes, live_count * record_size);
  report("runs", replica.totals.run_count, 1);
}
BENCHMARK(Ledger)
    ->ArgNames({"live", "memtable", "memory", "read"})
    ->Args({1024, 64, 4096, 1})
    ->Args({256, 64, 1024, 0})
    ->Args({256, 16, 1024, 1})
    ->Args({256, 4, 1024, 1})
    ->Args({256, 1, 1024, 1})
    ->Args({256, 16, 0, 0})
    ->Args({64, 4, 32, 1})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace weir::store
