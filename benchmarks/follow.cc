// Follows the change feed with several threads, each on a share of the cursor's ranges, and prints
// their rate and lag as JSON. feed.py runs it.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <iostream>
#include <thread>

#include "client/feed/feed_cursor.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "weir/client.h"

namespace weir {
namespace {

using Seconds = std::chrono::duration<double>;

// A probe erases an absent key that ends with this and the time.
constexpr std::string_view kProbeMark = "\1probe";
constexpr Duration kProbePeriod = 10ms;

struct Tally {
  uint64_t change_count = 0;
  uint64_t page_count = 0;
  std::vector<Duration> lags;
};

void Count(const FeedPage& page, Instant began, Tally& tally) {
  constexpr size_t kSize = kProbeMark.size() + sizeof(Instant);
  tally.change_count += page.changes.size();
  ++tally.page_count;
  for (const Change& change : page.changes) {
    if (change.kind != Change::Kind::kErase || change.key.size() < kSize) continue;
    const std::string_view end = change.key.substr(change.key.size() - kSize);
    const auto sent = Load<Instant>(&end[kProbeMark.size()]);
    if (end.starts_with(kProbeMark) && sent >= began) tally.lags.push_back(Now() - sent);
  }
}

// Without a length, it ends once it has caught up.
Tally Follow(const ClientOptions& options, const client::FeedCursor& first, Duration length) {
  const auto client = Client::Create(options);
  const Instant began = Now();
  std::string cursor = first.Text();
  Tally tally;
  bool is_reading = false;
  bool is_done = false;
  for (size_t probe_count = 0; !is_done; client->Poll(1ms)) {
    if (length > 0s && Now() >= began + probe_count * kProbePeriod) {
      std::string key = first.parts[++probe_count * 7919 % first.parts.size()].keys.start;
      client->Erase(key.append(kProbeMark).append(BytesOf(Now())), [](Status /*ignored*/) {});
    }
    if (std::exchange(is_reading, true)) continue;
    client->ReadFeed({cursor, UINT64_MAX}, [&](Status status, const FeedPage& page) {
      is_reading = false;
      if (!status.ok()) fmt::print(stderr, "{}\n", status.message);
      if (!status.ok()) WEIR_CHECK(status.code == Status::Code::kBusy);
      if (status.ok()) cursor = page.cursor;
      Count(page, began, tally);
      is_done = length > 0s ? Now() >= began + length : page.caught_up;
    });
  }
  return tally;
}

void Run(const ClientOptions& options, size_t thread_count, Duration length) {
  std::string text;
  std::cin >> text;
  client::FeedCursor all;
  WEIR_CHECK(all.Parse(text).ok());
  const size_t part_count = all.parts.size();
  std::vector<Tally> tallies(std::min(thread_count, part_count));
  const Instant began = Now();
  {
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < tallies.size(); ++i) {
      client::FeedCursor share = all;
      share.Narrow({all.parts[i * part_count / tallies.size()].keys.start,
                    all.parts[(i + 1) * part_count / tallies.size() - 1].keys.end});
      threads.emplace_back([&, i, share] { tallies[i] = Follow(options, share, length); });
    }
  }
  Tally sum{.lags = {0s}};
  for (const Tally& tally : tallies) {
    sum.change_count += tally.change_count;
    sum.page_count += tally.page_count;
    sum.lags.insert(sum.lags.end(), tally.lags.begin(), tally.lags.end());
  }
  std::ranges::sort(sum.lags);
  fmt::print(R"({{"changes": {}, "pages": {}, "seconds": {}, "cpu_s": {}, "lag_ms": [{}, {}]}})"
             "\n",
             sum.change_count, sum.page_count, Seconds(Now() - began).count(),
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
             sum.lags[sum.lags.size() / 2] / 1ms, sum.lags.back() / 1ms);
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) try {
  CLI::App app("Follows the change feed from the cursor on standard input.");
  weir::ClientOptions options;
  size_t thread_count = 1;
  int seconds = 0;
  app.add_option("--address", options.addresses)->required();
  app.add_option("--cluster-id", options.cluster_id)->required();
  app.add_option("--threads", thread_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", seconds, "Without it, the run ends once it has caught up");
  CLI11_PARSE(app, argc, argv);
  weir::Run(options, thread_count, std::chrono::seconds(seconds));
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
