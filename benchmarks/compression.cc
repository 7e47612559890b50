// Compares ways to compress the ledger's records, with the trip events of `weir bench` as values.
// It prints bytes on disk for each byte of key and value, and CPU time on one core.
//
//   clang++ -O2 -std=c++20 -Isrc -Iinclude benchmarks/compression.cc src/commands/bench/values.cc \
//     src/memory/store/file/block.cc build/libweir_base.a -lfmt -lisal -llz4 -lzstd

#include <fmt/format.h>
#include <lz4.h>
#include <zdict.h>
#include <zstd.h>

#include <ctime>
#include <functional>

#include "commands/bench/random.h"
#include "commands/bench/values.h"
#include "memory/store/file/block.h"

using namespace weir;
using Pieces = std::vector<std::string>;

namespace {

constexpr size_t kCount = 200'000;
constexpr size_t kKeySize = 36;

double CpuUs() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

size_t Total(const Pieces& pieces) {
  size_t total = 0;
  for (const std::string& piece : pieces) total += piece.size();
  return total;
}

Pieces Blocks(const Pieces& values, size_t block_size) {
  Pieces blocks;
  std::string room(2 * block_size + 8192, '\0');
  store::BlockBuilder builder;
  builder.Start(room.data());
  std::string last;
  bench::Random random(1);
  for (uint64_t i = 0, trip = 0; i < values.size(); ++i) {
    if (i % 5 == 0) trip += random.Below(uint64_t{1} << 40);
    if (i % 5 == 0 && builder.size() >= block_size) {
      const size_t size = builder.size();
      builder.Finish(size, i);
      blocks.push_back(room.substr(0, size));
    }
    const std::string key = fmt::format("ledger/{{trip:{:016x}}}t0000{}", trip, i % 5);
    const size_t shared = std::ranges::mismatch(key, last).in1 - key.begin();
    builder.Add({key, values[i], 1'000'000'000 + random.Below(5'000'000)}, shared, random.Next());
    last = key;
  }
  return blocks;
}

using Code = std::function<size_t(std::string_view, std::string&, size_t number)>;

// `beside` is what the records take apart from the pieces.
void Measure(std::string_view name, const Pieces& pieces, size_t beside, size_t live, Code pack,
             Code unpack) {
  Pieces packed;
  std::string out(128 * 1024, '\0');
  double began = CpuUs();
  for (size_t i = 0; i < pieces.size(); ++i)
    packed.push_back(out.substr(0, pack(pieces[i], out, i)));
  const double pack_us = CpuUs() - began;
  began = CpuUs();
  for (size_t i = 0, at = 0; i < pieces.size(); ++i, at = (at + 7919) % pieces.size()) {
    if (unpack(packed[at], out, at) != pieces[at].size()) std::abort();
  }
  fmt::print("{:44} disk {:.3f}  pack {:.2f} us a record  open one {:.2f} us\n", name,
             1.0 * (Total(packed) + beside) / live, pack_us / kCount,
             (CpuUs() - began) / pieces.size());
}

std::string Train(const Pieces& pieces) {
  std::string all;
  std::vector<size_t> sizes;
  for (size_t i = 0; all.size() < 400'000; ++i) {
    all += pieces[i];
    sizes.push_back(pieces[i].size());
  }
  std::string dictionary(4096, '\0');
  const double began = CpuUs();
  dictionary.resize(ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), all.data(),
                                          sizes.data(), sizes.size()));
  fmt::print("training: {:.0f} us\n", CpuUs() - began);
  return dictionary;
}

void Compare(const Pieces& values, bool all) {
  const size_t live = Total(values) + kCount * kKeySize;
  ZSTD_CCtx* packer = ZSTD_createCCtx();
  ZSTD_DCtx* unpacker = ZSTD_createDCtx();
  const auto zstd = [&](std::string_view name, const Pieces& pieces, size_t beside, int level) {
    Measure(
        name, pieces, beside, live,
        [&](auto in, auto& out, size_t) {
          return ZSTD_compressCCtx(packer, out.data(), out.size(), in.data(), in.size(), level);
        },
        [&](auto in, auto& out, size_t) {
          return ZSTD_decompressDCtx(unpacker, out.data(), out.size(), in.data(), in.size());
        });
  };
  // With many files, a read finds its file's tables cold.
  const auto with_dictionary = [&](std::string name, const Pieces& pieces, size_t beside) {
    const std::string dictionary = Train(pieces);
    ZSTD_CDict* tables = ZSTD_createCDict(dictionary.data(), dictionary.size(), 1);
    for (const size_t file_count : {1, 4000}) {
      std::vector<ZSTD_DDict*> files(file_count);
      for (auto& file : files) file = ZSTD_createDDict(dictionary.data(), dictionary.size());
      Measure(
          fmt::format("{}, {} of {} B", name, file_count, ZSTD_sizeof_DDict(files[0])), pieces,
          beside, live,
          [&](auto in, auto& out, size_t) {
            return ZSTD_compress_usingCDict(packer, out.data(), out.size(), in.data(), in.size(),
                                            tables);
          },
          [&](auto in, auto& out, size_t number) {
            return ZSTD_decompress_usingDDict(unpacker, out.data(), out.size(), in.data(),
                                              in.size(), files[number % file_count]);
          });
    }
  };

  const Pieces blocks = Blocks(values, 4608);
  const size_t frame = 16 * blocks.size();  // A checksum, and padding.
  const size_t heads = Total(blocks) - Total(values);
  fmt::print("{:44} disk {:.3f}\n", "none", 1.0 * Total(blocks) / live);
  Measure(
      "blocks, lz4", blocks, frame, live,
      [](auto in, auto& out, size_t) {
        return LZ4_compress_default(in.data(), out.data(), in.size(), out.size());
      },
      [](auto in, auto& out, size_t) {
        return LZ4_decompress_safe(in.data(), out.data(), in.size(), out.size());
      });
  for (const int level : {-1, 1, 3})
    zstd(fmt::format("blocks, zstd {}", level), blocks, frame, level);
  if (!all) return;
  const Pieces large = Blocks(values, 16384);
  zstd("blocks of 16 KiB, zstd 1", large, 16 * large.size(), 1);
  with_dictionary("blocks, dictionaries", blocks, frame);
  zstd("values, zstd 1", values, heads, 1);
  with_dictionary("values, dictionaries", values, heads);
}

}  // namespace

int main() {
  for (const auto& [size, json] : {std::pair(300, true), {300, false}, {10, false}}) {
    fmt::print("== {} bytes, {}\n", size, json ? "JSON" : "random");
    bench::Values maker(size, size, json);
    Pieces values;
    for (size_t i = 0; i < kCount; ++i) values.emplace_back(maker.Make(bench::Scramble(i), 1));
    if (json) fmt::print("{}\nmean {}\n", values[0], Total(values) / kCount);
    Compare(values, json);
  }
}
