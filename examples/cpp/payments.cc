// A payment that is credited exactly once, and a transfer that cannot overdraw, on the C++ client.

#include <weir/client.h>

#include <iostream>
#include <stdexcept>
#include <thread>

#include "connect.h"

using namespace std::chrono_literals;
using Code = weir::Status::Code;
using Condition = weir::Operation::Condition;
using Kind = weir::Operation::Kind;
using Report = weir::Operation::Report;

// What this program needs of an Outcome, whose views end with the callback.
struct Seen {
  bool present = false;
  std::string value;
};

// Nothing if a check failed. Each transaction that writes leaves a receipt and checks for it, so
// it is safe to repeat even after kUnknown.
std::optional<std::vector<Seen>> Transact(weir::Client& client,
                                          const std::vector<weir::Operation>& steps) {
  for (auto pause = 10ms;; pause *= 2) {
    Code code = Code::kOk;
    std::string message;
    std::vector<Seen> seen;
    client.Transact(steps, [&](weir::Status status, std::span<const weir::Outcome> outcomes) {
      code = status.code;
      message = status.message;
      for (const weir::Outcome& outcome : outcomes) {
        seen.push_back({outcome.was_present, std::string(outcome.old_value)});
      }
    });
    client.Drain();
    if (code == Code::kOk) return seen;
    if (code == Code::kCheckFailed) return std::nullopt;
    if ((code != Code::kBusy && code != Code::kUnknown) || pause > 20s) {
      throw std::runtime_error(message);
    }
    std::this_thread::sleep_for(pause);
  }
}

// False if the payment had been credited already.
bool Credit(weir::Client& client, const std::string& receipt, const std::string& account,
            int64_t cents) {
  return Transact(client, {{.kind = Kind::kCheck, .key = receipt, .condition = Condition::kAbsent},
                           {.kind = Kind::kPut, .key = receipt, .value = std::to_string(cents)},
                           {.kind = Kind::kIncrement, .key = account, .amount = cents}})
      .has_value();
}

// Whether the transfer has been made, now or before. It is not if funds are short.
bool Transfer(weir::Client& client, const std::string& receipt, const std::string& source,
              const std::string& target, int64_t cents) {
  while (true) {
    const std::vector<Seen> seen =
        *Transact(client, {{.kind = Kind::kRead, .key = receipt, .report = Report::kPresence},
                           {.kind = Kind::kRead, .key = source, .report = Report::kValue}});
    const int64_t balance = seen[1].present ? std::stoll(seen[1].value) : 0;
    if (seen[0].present || balance < cents) return seen[0].present;
    const weir::Operation unchanged{
        .kind = Kind::kCheck,
        .key = source,
        .condition = seen[1].present ? Condition::kEquals : Condition::kAbsent,
        .expected = seen[1].value};
    if (Transact(client, {unchanged,
                          {.kind = Kind::kCheck, .key = receipt, .condition = Condition::kAbsent},
                          {.kind = Kind::kPut, .key = receipt, .value = std::to_string(cents)},
                          {.kind = Kind::kIncrement, .key = source, .amount = -cents},
                          {.kind = Kind::kIncrement, .key = target, .amount = cents}})) {
      return true;
    }
  }
}

int main(int argc, char** argv) try {
  if (argc < 3) throw std::invalid_argument("usage: payments ADDRESS CLUSTER_ID [RIDER]");
  const auto client = Connect(argv[1], argv[2]);
  // A transaction stays within a group, so all of a rider's accounts are in one.
  const std::string group = std::string("wallets/{") + (argc > 3 ? argv[3] : "bo") + "}";
  const std::string cash = group + "cash";
  const std::string tips = group + "tips";
  for (int count = 0; count < 2; ++count) {
    const bool is_new = Credit(*client, group + "payment/p7", cash, 1850);
    std::cout << (is_new ? "credited\n" : "already credited\n");
  }
  for (const char* name : {"t1", "t1", "t2"}) {
    const bool made = Transfer(*client, group + "transfer/" + name, cash, tips, 1000);
    std::cout << name << (made ? " made\n" : " declined\n");
  }
  const std::vector<Seen> seen = *Transact(
      *client, {{.key = cash, .report = Report::kValue}, {.key = tips, .report = Report::kValue}});
  std::cout << "cash " << seen[0].value << " tips " << seen[1].value << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
