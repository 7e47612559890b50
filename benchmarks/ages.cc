// Loads trip events, and then overwrites and replaces them at random ages. It prints a line after
// each of the two, waits for one on standard input, and then checks a sample. ages.py runs it.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "commands/bench/random.h"
#include "commands/bench/values.h"
#include "common/base/check.h"
#include "common/base/clock.h"
#include "weir/client.h"

namespace weir {
namespace {

constexpr size_t kWindow = 1000;
constexpr uint64_t kTripKeys = 5;
constexpr uint64_t kCheckedCount = 100'000;

class Load {
 public:
  Load(const ClientOptions& options, uint64_t key_count, double rate, bool json)
      : client_(Client::Create(options)), slots_(key_count), rate_(rate), values_(300, 300, json) {}

  void Fill() {
    for (uint64_t slot = 0; slot < slots_.size(); ++slot) Put(slot);
    Report();
  }

  void Churn(double rounds) {
    for (double count = rounds * slots_.size(); count > 0; --count) {
      const uint64_t slot = random_.Below(slots_.size());
      if (random_.Below(2) == 0) {
        Erase(KeyOf(slot));
        ++slots_[slot].generation;
      }
      ++slots_[slot].version;
      Put(slot);
    }
    Report();
  }

  void Check() {
    for (uint64_t count = 0; count < kCheckedCount; ++count) {
      while (in_flight_ >= kWindow / 10) client_->Poll(1ms);
      const uint64_t slot = random_.Below(slots_.size());
      Expect(KeyOf(slot), std::string(ValueOf(slot)));
      if (slots_[slot].generation > 0) Expect(KeyOf(slot, 1), std::nullopt);
    }
    client_->Drain();
  }

 private:
  // It has one live key at a time.
  struct Slot {
    uint16_t generation = 0;
    uint16_t version = 1;
  };

  std::string KeyOf(uint64_t slot, int generations_ago = 0) const {
    return fmt::format("ledger/{{trip:{:016x}}}t{:05}", bench::Scramble(slot / kTripKeys),
                       (slots_[slot].generation - generations_ago) * kTripKeys + slot % kTripKeys);
  }
  std::string_view ValueOf(uint64_t slot) {
    return values_.Make(bench::Scramble(slot), slots_[slot].version);
  }

  // A refused write is sent again as its slot stands then, so no older one can land last.
  void Put(uint64_t slot) {
    const Instant due = began_ + std::chrono::duration_cast<Duration>(++put_count_ / rate_ * 1s);
    while (in_flight_ >= kWindow || Now() + 2ms < due) client_->Poll(1ms);
    SendPut(slot);
  }
  void SendPut(uint64_t slot) {
    ++in_flight_;
    client_->Put(KeyOf(slot), ValueOf(slot), [this, slot](const Status& status) {
      if (!Ends(status)) SendPut(slot);
    });
  }
  void Erase(const std::string& key) {
    ++in_flight_;
    client_->Erase(key, [this, key](const Status& status) {
      if (!Ends(status)) Erase(key);
    });
  }
  void Expect(const std::string& key, const std::optional<std::string>& expected) {
    ++in_flight_;
    client_->Get(key, [=, this](const Status& status, const Value& value) {
      Ends(status) ? WEIR_CHECK(value == expected) : Expect(key, expected);
    });
  }
  bool Ends(const Status& status) {
    --in_flight_;
    if (!status.ok()) WEIR_CHECK(status.code == Status::Code::kBusy);
    refused_count_ += !status.ok();
    return status.ok();
  }

  void Report() {
    client_->Drain();
    fmt::print("{} {}\n", std::exchange(put_count_, 0), std::exchange(refused_count_, 0));
    std::fflush(stdout);
    std::cin.get();
    began_ = Now();
  }

  const std::unique_ptr<Client> client_;
  std::vector<Slot> slots_;
  const double rate_;
  bench::Values values_;
  bench::Random random_{1};
  Instant began_ = Now();
  size_t in_flight_ = 0;
  uint64_t put_count_ = 0;
  uint64_t refused_count_ = 0;
};

}  // namespace
}  // namespace weir

int main(int argc, char** argv) try {
  CLI::App app("Loads keys, and overwrites and replaces them at random ages.");
  weir::ClientOptions options;
  uint64_t key_count = 0;
  double rate = 0;
  double rounds = 0;
  bool random_values = false;
  app.add_option("--address", options.addresses)->required();
  app.add_option("--cluster-id", options.cluster_id)->required();
  app.add_option("--keys", key_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--rate", rate, "SETs a second, at most")->required()->check(CLI::PositiveNumber);
  app.add_option("--rounds", rounds, "SETs for each key, after the loading")
      ->check(CLI::Range(0.0, 100.0));
  app.add_flag("--random-values", random_values);
  CLI11_PARSE(app, argc, argv);
  weir::Load load(options, key_count, rate, !random_values);
  load.Fill();
  load.Churn(rounds);
  load.Check();
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
