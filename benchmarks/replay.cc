// weir-replay: sends recorded commands through RESP or the C++ client, checks every reply, and
// prints the rate and the waits as JSON. benchmarks/width.py writes its input.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <sstream>

#include "commands/bench/reply_parser.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "common/base/keys.h"
#include "common/io/loop/event_loop.h"
#include "proxy/resp/commands/commands.h"
#include "weir/client.h"

namespace weir {
namespace {

constexpr Duration kPatience = 60s;

// One command or transaction. If no reply is given, it must be some bulk string.
struct Exchange {
  std::string_view request;
  std::string_view reply;
};

// Calls `visit` with the words of each RESP array.
template <class Visit>
void ForEachArray(std::string_view input, Visit visit) {
  const resp::Parser::Limits none = {SIZE_MAX, SIZE_MAX, SIZE_MAX, UINT32_MAX, UINT32_MAX};
  for (resp::Parser parser; !input.empty(); visit(parser.words())) {
    WEIR_CHECK(parser.Next(input, none) == resp::Parser::Verdict::kCommand);
  }
}

class Player {
 public:
  explicit Player(std::span<const Exchange> script) : script_(script) {}
  Player(const Player&) = delete;
  virtual ~Player() = default;

  // Ends after `count` exchanges or that much time. False if a reply was wrong or never came.
  bool Play(size_t depth, size_t count, Duration length) {
    const Instant start = Now();
    for (size_t sent = 0; problem_.empty(); Poll()) {
      const Instant now = Now();
      if (now - start >= length) count = sent;
      if (waits_.size() == count) break;
      if (now - start >= length + kPatience) problem_ = "no reply";
      for (; sent < count && sent - waits_.size() < depth; ++sent) Send(sent % script_.size(), now);
    }
    if (!problem_.empty()) {
      fmt::print(stderr, "{}\n", problem_);
      return false;
    }
    const double seconds = std::chrono::duration<double>(Now() - start).count();
    std::ranges::sort(waits_);
    fmt::print(R"({{"rate": {}, "median_us": {}, "refused": {}}})"
               "\n",
               static_cast<double>(waits_.size() - refused_count_) / seconds,
               waits_[waits_.size() / 2] / 1us, refused_count_);
    return true;
  }

 protected:
  virtual void Send(size_t index, Instant now) = 0;
  virtual void Poll() = 0;

  // `reply` may leave out what a transaction is told before its EXEC.
  void Check(size_t index, Instant sent, std::string_view reply) {
    waits_.push_back(Now() - sent);
    const auto [request, expected] = script_[index];
    if (reply.starts_with("-BUSY")) {
      ++refused_count_;
    } else if (expected.empty() ? !reply.starts_with('$') : reply != WithoutQueuing(expected)) {
      problem_ = fmt::format("{} got {}", Printable(request), Printable(reply));
    }
  }

  static std::string_view WithoutQueuing(std::string_view replies) {
    if (!replies.starts_with("+OK\r\n+QUEUED")) return replies;
    return replies.substr(replies.find('*'));
  }

  const std::span<const Exchange> script_;
  std::string problem_;

 private:
  std::vector<Duration> waits_;
  size_t refused_count_ = 0;
};

class RespPlayer final : public Player, io::Stream::Receiver {
 public:
  RespPlayer(std::span<const Exchange> script, const std::string& address)
      : Player(script), stream_(loop_->DialPlain(address)) {
    stream_->Start(*this);
  }

 private:
  void Send(size_t index, Instant now) override {
    stream_->Output().Append(script_[index].request);
    sent_.emplace_back(index, now);
  }
  void Poll() override { loop_->Turn(10ms); }

  size_t OnData(std::string_view bytes) override {
    std::string_view rest = bytes;
    while (!sent_.empty()) {
      const auto [index, time] = sent_.front();
      const std::string_view expected = script_[index].reply;
      size_t size = WithoutQueuing(expected).size();
      const size_t skipped = expected.size() - size;
      if (rest.size() <= skipped) break;
      const std::string_view reply = rest.substr(skipped);
      if (expected.empty() || reply.front() != expected[skipped] || reply.starts_with("$-")) {
        bench::Reply odd;
        const auto progress = bench::ReplyParser().Parse(reply, odd);
        if (progress == bench::ReplyParser::Progress::kIncomplete) break;
        size = odd.size;
      }
      if (reply.size() < size) break;
      Check(index, time, reply.substr(0, size));
      rest = reply.substr(size);
      sent_.pop_front();
    }
    return bytes.size() - rest.size();
  }
  void OnClose(const absl::Status& reason) override { problem_ = reason.ToString(); }

  std::unique_ptr<io::EventLoop> loop_ = io::EventLoop::Create();
  std::unique_ptr<io::Stream> stream_;
  std::deque<std::pair<size_t, Instant>> sent_;
};

// Has the RESP front end plan the commands beforehand, and encodes the answers to check them.
class ClientPlayer final : public Player {
 public:
  ClientPlayer(std::span<const Exchange> script, ClientOptions access)
      : Player(script), client_(Client::Create(std::move(access))) {
    const resp::Options options;
    resp::ClientRecord record(1, "", {}, [] {});
    resp::Session session(options, record);
    for (const Exchange& exchange : script) {
      resp::Request& request = requests_.emplace_back();
      ForEachArray(exchange.request, [&](resp::Words words) { Execute(session, words, request); });
      WEIR_CHECK(!request.plan.empty());
      request.Describe();
      request.Detach();
    }
    // Finding the first owner is not part of any command's time.
    client_->Get(requests_.front().least_key, [](Status, Value) {});
    client_->Drain();
  }

 private:
  using Kind = resp::Request::Kind;

  void Send(size_t index, Instant now) override {
    const resp::Plan& plan = requests_[index].plan;
    const auto check = [this, index, now](Status status, const auto& write) {
      reply_.Clear();
      status.ok() ? write(resp::Writer(reply_)) : WriteFailure(resp::Writer(reply_), status);
      Check(index, now, reply_.view());
    };
    if (plan.scan) return SendScan(*plan.scan, check);
    const auto on_outcomes = [check, &plan](Status status, std::span<const Outcome> outcomes) {
      check(status, [&](resp::Writer reply) { WriteOutcomes(reply, plan, outcomes); });
    };
    const auto on_values = [this, on_outcomes](Status status, std::span<const Value> values) {
      outcomes_.clear();
      for (const Value& it : values) outcomes_.push_back({false, it.has_value(), it.value_or("")});
      on_outcomes(status, outcomes_);
    };
    const Operation& first = plan.steps.front();
    if (requests_[index].kind == Kind::kTransact) return client_->Transact(plan.steps, on_outcomes);
    if (requests_[index].kind == Kind::kPut) {
      return client_->Put(first.key, first.value, [on_outcomes](Status status) {
        on_outcomes(status, std::array{Outcome{.applied = true}});
      });
    }
    std::vector<std::string_view> keys;
    keys.reserve(plan.steps.size());
    for (const Operation& step : plan.steps) keys.push_back(step.key);
    requests_[index].kind == Kind::kExists ? client_->Exists(keys, on_values)
                                           : client_->MultiGet(keys, on_values);
  }

  void SendScan(const resp::ScanPlan& scan, const auto& check) {
    const auto& [start, end] = scan.bounds;
    switch (scan.action) {
      case resp::ScanPlan::Action::kOpen:
        return client_->OpenSnapshot({start, end, scan.ttl}, [check](Status status, auto id) {
          check(status, [&](resp::Writer reply) { reply.Bulk(id); });
        });
      case resp::ScanPlan::Action::kClose:
        return client_->CloseSnapshot(scan.snapshot.value_or(""), [check](Status status) {
          check(status, [](resp::Writer reply) { reply.Ok(); });
        });
      case resp::ScanPlan::Action::kErase:
        return client_->EraseRange(start, end, [check](Status status) {
          check(status, [](resp::Writer reply) { reply.Ok(); });
        });
      case resp::ScanPlan::Action::kListKeys:
      case resp::ScanPlan::Action::kListPage:
        CheckFailed("the library has no KEYS, SCAN or DBSIZE", __FILE__, __LINE__);
      case resp::ScanPlan::Action::kOpenFeed:
      case resp::ScanPlan::Action::kReadFeed:
        CheckFailed("a feed cannot be replayed", __FILE__, __LINE__);
      case resp::ScanPlan::Action::kRead:
        return client_->Scan({start, end, scan.limit, scan.reverse, scan.snapshot},
                             [check, &scan](Status status, std::span<const Row> rows) {
                               check(status, [&](resp::Writer to) { WriteRows(to, rows); });
                             });
    }
  }

  void Poll() override { client_->Poll(10ms); }

  std::unique_ptr<Client> client_;
  std::deque<resp::Request> requests_;
  std::vector<Outcome> outcomes_;
  Buffer reply_;
};

int Main(int count, char** words) {
  std::string path;
  std::vector<std::string> addresses;
  std::string cluster_id;
  bool repeat = false;
  size_t depth = 1;
  int milliseconds = 60'000;
  CLI::App app;
  app.add_option("script", path, "RESP arrays, each of a request's bytes and its reply's")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("addresses", addresses, "Only the first is used for RESP")->required();
  app.add_option("--client", cluster_id, "Use the C++ client, for the cluster with this id");
  app.add_flag("--repeat", repeat, "Go round the script until the time is up");
  app.add_option("--depth", depth, "Exchanges in flight")->check(CLI::PositiveNumber);
  app.add_option("--milliseconds", milliseconds, "Send no longer")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, count, words);

  std::ostringstream file;
  file << std::ifstream(path).rdbuf();
  std::vector<Exchange> script;
  ForEachArray(file.view(), [&](resp::Words pair) {
    WEIR_CHECK(pair.size() == 2);
    script.push_back({pair[0], pair[1]});
  });
  WEIR_CHECK(!script.empty());
  const auto play = [&](Player&& player) {
    return player.Play(depth, repeat ? SIZE_MAX : script.size(), milliseconds * 1ms) ? 0 : 1;
  };
  if (cluster_id.empty()) return play(RespPlayer(script, addresses[0]));
  return play(ClientPlayer(script, {addresses, cluster_id}));
}

}  // namespace
}  // namespace weir

int main(int count, char** words) try {
  return weir::Main(count, words);
} catch (const std::exception& error) {
  std::fprintf(stderr, "weir-replay: %s\n", error.what());
  return 2;
}
