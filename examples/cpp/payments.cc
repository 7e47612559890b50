// A payment that is credited exactly once, and a fare that cannot overdraw, on the C++ client.

#include <weir/client.h>

#include <iostream>
#include <stdexcept>
#include <thread>

#include "connect.h"

using namespace std::chrono_literals;
using Code = weir::Status::Code;
using Condition = weir::Operation::Condition;
using Kind = weir::Operation::Kind;

std::string Key(const std::string& owner, const std::string& field) {
  return "wallets/{" + owner + "}" + field;
}

// The index of the check that failed, if one did. Each transaction leaves a receipt and checks for
// it, so it is safe to repeat even after kUnknown.
std::optional<size_t> Transact(weir::Client& client, const std::vector<weir::Operation>& steps) {
  for (auto pause = 10ms;; pause *= 2) {
    Code code = Code::kOk;
    std::string message;  // A callback's views end with it.
    size_t outcome_count = 0;
    client.Transact(steps, [&](weir::Status status, std::span<const weir::Outcome> outcomes) {
      code = status.code;
      message = status.message;
      outcome_count = outcomes.size();
    });
    client.Drain();
    if (code == Code::kOk) return std::nullopt;
    if (code == Code::kCheckFailed) return outcome_count - 1;
    if ((code != Code::kBusy && code != Code::kUnknown) || pause > 20s) {
      throw std::runtime_error(message);
    }
    std::this_thread::sleep_for(pause);
  }
}

// False if the payment had been credited already.
bool Credit(weir::Client& client, const std::string& rider, const std::string& payment,
            int64_t cents) {
  const std::string receipt = Key(rider, "payment/" + payment);
  return !Transact(client, {{.kind = Kind::kCheck, .key = receipt, .condition = Condition::kAbsent},
                            {.kind = Kind::kPut, .key = receipt, .value = std::to_string(cents)},
                            {.kind = Kind::kAdd, .key = Key(rider, "cash"), .amount = cents}});
}

// Whether the fare has been paid, now or before. It is not if funds are short.
bool Settle(weir::Client& client, const std::string& trip, const std::string& rider,
            const std::string& driver, int64_t fare) {
  const std::string receipt = Key(rider, "paid/" + trip);
  const std::string cash = Key(rider, "cash");
  const int64_t fee = fare / 5;
  const std::optional<size_t> failed = Transact(
      client,
      {{.kind = Kind::kCheck, .key = receipt, .condition = Condition::kAbsent},
       {.kind = Kind::kPut, .key = receipt, .value = std::to_string(fare)},
       {.kind = Kind::kAdd, .key = cash, .amount = -fare},
       {.kind = Kind::kCheck, .key = cash, .condition = Condition::kAtLeast, .expected = "0"},
       {.kind = Kind::kAdd, .key = Key(driver, "cash"), .amount = fare - fee},
       // The busiest account goes last.
       {.kind = Kind::kAdd, .key = Key("platform", "fees"), .amount = fee}});
  return !failed || *failed == 0;
}

void PrintBalances(weir::Client& client, const std::string& rider, const std::string& driver) {
  const std::string rider_cash = Key(rider, "cash");
  const std::string driver_cash = Key(driver, "cash");
  const std::string_view keys[] = {rider_cash, driver_cash};
  client.MultiGet(keys, [](weir::Status status, std::span<const weir::Value> values) {
    if (!status.ok()) throw std::runtime_error(std::string(status.message));
    std::cout << "rider " << values[0].value_or("0") << " driver " << values[1].value_or("0")
              << '\n';
  });
  client.Drain();
}

int main(int argc, char** argv) try {
  if (argc < 3) throw std::invalid_argument("usage: payments ADDRESS CLUSTER_ID [RIDER]");
  const auto client = Connect(argv[1], argv[2]);
  const std::string rider = argc > 3 ? argv[3] : "bo";
  const std::string driver = "driver-of-" + rider;
  for (int count = 0; count < 2; ++count)
    std::cout << (Credit(*client, rider, "p7", 1850) ? "credited\n" : "already credited\n");
  for (const char* trip : {"t1", "t1", "t2"}) {
    const bool is_paid = Settle(*client, trip, rider, driver, 1000);
    std::cout << trip << (is_paid ? " paid\n" : " declined\n");
  }
  PrintBalances(*client, rider, driver);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
