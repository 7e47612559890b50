// One process of the wire model. drive.py starts them, and settings.h explains the flags.

#include <CLI/CLI.hpp>
#include <exception>
#include <iostream>
#include <map>

#include "settings.h"

int main(int argc, char** argv) try {
  using namespace weir::wire_model;
  const std::map<std::string, void (*)(const Settings&, int)> roles = {
      {"replica", RunReplica}, {"owner", RunOwner}, {"client", RunClient}};
  const std::map<std::string, Design> designs = {{"none", Design::kNone},
                                                 {"lease", Design::kLease},
                                                 {"hedge", Design::kHedge},
                                                 {"watch", Design::kWatch},
                                                 {"second-path", Design::kSecondPath}};
  Settings settings;
  std::string role;
  std::string design = "none";
  int index = 0;

  CLI::App app("Moves the ledger's traffic as Weir would, and stores nothing.");
  app.option_defaults()->always_capture_default();
  app.add_option("role", role)->required()->check(CLI::IsMember(roles));
  app.add_option("index", index)->required()->check(CLI::NonNegativeNumber);
  app.add_option("--owners", settings.owners)->required()->expected(kSharesPerNode + 1, 1000);
  app.add_option("--replicas", settings.replicas)->required()->expected(kReplicaCount, 1000);
  app.add_option("--clients", settings.clients)->check(CLI::PositiveNumber);
  app.add_option("--start", settings.start)->required();
  app.add_option("--seconds", settings.seconds);
  app.add_option("--rate", settings.rate)->check(CLI::PositiveNumber);
  app.add_option("--tick-ms", settings.tick_ms)->check(CLI::PositiveNumber);
  app.add_option("--connections", settings.connections)->delimiter(',')->check(CLI::PositiveNumber);
  app.add_option("--owner-turn-ms", settings.owner_turn_ms);
  app.add_option("--replica-turn-ms", settings.replica_turn_ms);
  app.add_option("--background", settings.background);
  app.add_option("--folder", settings.folder);
  app.add_option("--delay-ms", settings.delay_ms);
  app.add_option("--stall-owners", settings.stall_owners);
  app.add_option("--stall-replicas", settings.stall_replicas);
  app.add_option("--seed", settings.seed);
  app.add_option("--design", design)->check(CLI::IsMember(designs));
  app.add_option("--patience-ms", settings.patience_ms);
  app.add_option("--hold-ms", settings.hold_ms);
  app.add_option("--stall-ms", settings.stall_ms);
  app.add_option("--backoff-ms", settings.backoff_ms);
  app.add_option("--take-back", settings.take_back);
  app.add_option("--round-trips", settings.round_trips)->check(CLI::Range(2, 4));
  app.add_option("--sync-promise", settings.sync_promise);
  app.add_option("--early-answers", settings.early_answers);
  app.add_option("--return-ms", settings.return_ms);
  app.add_option("--shed", settings.shed);
  app.add_option("--ranges", settings.ranges)->check(CLI::Range(kSharesPerNode, 100000));
  app.add_option("--range-cost-us", settings.range_cost_us);
  CLI11_PARSE(app, argc, argv);

  const std::map<std::string, size_t> counts = {{"replica", settings.replicas.size()},
                                                {"owner", settings.owners.size()},
                                                {"client", settings.clients}};
  if (static_cast<size_t>(index) >= counts.at(role)) throw std::range_error("no such " + role);
  settings.design = designs.at(design);
  roles.at(role)(settings, index);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
