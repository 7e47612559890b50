// What lands in a memory node's pool: batches of verbs, and the log records that they carry.

#include "common/base/check.h"
#include "protocol/pool/queue_pair.h"
#include "protocol/pool/verb_batch.h"
#include "protocol/pool/verb_format.h"
#include "testing/fuzz/sample.h"
#include "testing/fuzz/target.h"

namespace weir::fuzz {
namespace {

using pool::Verb;

// Three small regions, with bytes between them that no verb may touch.
struct Pool {
  static constexpr size_t kSize = 64;
  static constexpr char kFiller = '\xa5';

  Pool() {
    const auto add = [this](size_t index, std::shared_ptr<pool::Region> region) {
      region->block = std::make_shared<std::span<char>>(&memory[index * kSize], kSize);
      return regions->Register(std::move(region));
    };
    std::fill_n(&memory[kSize], kSize, '\0');
    plain = add(1, std::make_shared<pool::Region>());
    const auto region = std::make_shared<pool::Region>();
    region->on_append = [this](const pool::Block&, std::string_view bytes) { appended += bytes; };
    append_only = add(3, region);
    revoked = add(5, std::make_shared<pool::Region>());
    regions->Revoke(revoked);
  }

  std::string memory = std::string(7 * kSize, kFiller);
  std::string appended;
  const std::unique_ptr<pool::Regions> regions = pool::Regions::Create(/*seed=*/1);
  Fixed64 plain;
  Fixed64 append_only;
  Fixed64 revoked;
};

void RunVerbs(std::string_view input) {
  Pool pool;
  Buffer results;
  pool::ExecuteBatch(*pool.regions, Exact(Encoded(pool::kVerbFormatVersion, input, true)).view(),
                     Instant(), results);
  WEIR_CHECK(results.size() <= input.size() * Pool::kSize);
  if (input.find(Pool::kFiller) == std::string_view::npos) {
    WEIR_CHECK(results.view().find(std::string(Pool::kSize / 4, Pool::kFiller)) ==
               std::string_view::npos);
  }
  std::string expected(pool.memory.size(), Pool::kFiller);
  expected.replace(Pool::kSize, Pool::kSize, pool.memory, Pool::kSize, Pool::kSize);
  expected.replace(3 * Pool::kSize, pool.appended.size(), pool.appended);
  WEIR_CHECK(pool.appended.size() <= Pool::kSize);
  WEIR_CHECK(pool.memory == expected);
}

Inputs VerbSeeds() {
  const Pool pool;
  Inputs seeds;
  for (const Fixed64 handle : {pool.plain, pool.append_only, pool.revoked}) {
    seeds.push_back(Encoded(Verb::kWrite, handle, 0U, std::string("some bytes"),  //
                            Verb::kWrite, handle, 10U, std::string(40, 'x'),      //
                            Verb::kRead, handle, 4U, 40U,                         //
                            Verb::kCompareAndSwap, handle, 56U, 0U, 9U));
  }
  return seeds;
}

struct Chain {
  Chain() {
    StoredNode node({});
    Found(node);
    node.Log(kSampleRange, log::Kind::kStart, Encoded(log::Start{1}));
    for (const char* key : {"a", "b", "c"}) node.Write(kSampleRange, key, "value");
    records = node.replica(kSampleRange).contents()->Copy(0, UINT64_MAX);
  }

  static replica::Replica& Found(StoredNode& node) {
    replica::Replica& replica = node.replica(kSampleRange);
    replica.Fence({.range = kSampleRange, .epoch = 1, .found = Descriptor{kSampleRange}});
    return replica;
  }

  std::string records;
};

// Whatever arrives, a log only ever holds the start of what its owner wrote.
void RunRecords(std::string_view input) {
  static const Chain chain;
  StoredNode node({});
  replica::Replica& replica = Chain::Found(node);
  if (!input.empty()) replica.AddFetched(input).IgnoreError();
  const std::string held = replica.contents()->Copy(0, UINT64_MAX);
  WEIR_CHECK(chain.records.starts_with(held));
  WEIR_CHECK(held.size() == replica.contents()->end());
  if (input.starts_with(chain.records)) WEIR_CHECK(held == chain.records);
}

}  // namespace

std::vector<Target> PoolTargets() {
  return {{"verbs", 20'000, VerbSeeds, RunVerbs},
          {"records", 5000, [] { return Inputs{Chain().records}; }, RunRecords}};
}

}  // namespace weir::fuzz
