// Checks that the key "receipt" is absent, and prints what the failed check reports of it.

#include <weir/client.h>

#include <iostream>

int main(int /*argc*/, char** argv) {
  using weir::Operation;
  const auto client = weir::Client::Create({.addresses = {argv[1]}, .cluster_id = argv[2]});
  const Operation check{.kind = Operation::Kind::kCheck,
                        .key = "receipt",
                        .condition = Operation::Condition::kAbsent,
                        .report = Operation::Report::kPresence};
  client->Transact({&check, 1}, [](weir::Status status, std::span<const weir::Outcome> outcomes) {
    if (status.code != weir::Status::Code::kCheckFailed) return;
    std::cout << (outcomes[0].was_present ? "present" : "absent");
  });
  client->Drain();
}
