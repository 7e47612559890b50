#include "protocol/quorum/verdict.h"

#include "common/base/check.h"
#include "common/base/lists.h"

namespace weir::quorum {
namespace {

using wire::Standing;
using enum Verdict::Kind;

// Also of four: the next set, of three, may have committed on two.
constexpr size_t kLostCountMax = 1;

Verdict Classify(const Evidence& evidence, const Names& members) {
  Verdict verdict{.best = BestOf(evidence, members)};
  const log::Identities none;
  const log::Identities& identities =
      verdict.best.empty() ? none : evidence.copies.at(verdict.best).identities;
  for (const std::string& node : members) {
    const auto copy = evidence.copies.find(node);
    if (copy == evidence.copies.end()) {
      (evidence.declared_lost.contains(node) ? verdict.lost : verdict.silent).push_back(node);
      continue;
    }
    const Standing standing = Judge(node, copy->second, identities);
    Names& list = standing == Standing::kVoter       ? verdict.voters
                  : standing == Standing::kRestarted ? verdict.restarted
                                                     : verdict.lost;
    list.push_back(node);
    if (standing == Standing::kUnvouched) verdict.unvouched.push_back(node);
  }
  // A silent one may have the log that shows the empty ones to have lost nothing.
  verdict.kind = verdict.silent.empty() ? kClosed : kSilent;
  return verdict;
}

Verdict DecideFor(const Evidence& evidence, const Names& members) {
  Verdict verdict = Classify(evidence, members);
  const auto rest_on = [&](Verdict::Kind kind, Names basis) {
    const std::string best = BestOf(evidence, basis);
    if (best.empty()) return false;
    const Copy& copy = evidence.copies.at(best);
    if (copy.replicas != members || copy.rank < evidence.committed) return false;
    if (kind == kVoters && !copy.votes().IsQuorum(basis)) return false;
    verdict.kind = kind;
    verdict.best = best;
    verdict.basis = std::move(basis);
    return true;
  };
  if (rest_on(kVoters, verdict.voters)) return verdict;
  // Also if the voters are a majority: only a restarted replica may have the newest set.
  if (verdict.silent.empty() && verdict.lost.size() <= kLostCountMax) {
    Names answering = members;
    std::erase_if(answering, [&](const auto& node) { return !evidence.copies.contains(node); });
    rest_on(verdict.lost.empty() ? kAll : kAllButLost, std::move(answering));
  }
  return verdict;
}

// What makes it safe to go on from the best log, stated apart from how the verdict was reached.
void CheckAdoptable(const Evidence& evidence, const Verdict& verdict) {
  const Copy& best = evidence.copies.at(verdict.best);
  WEIR_CHECK(Has(verdict.basis, verdict.best));
  WEIR_CHECK(best.rank >= evidence.committed);
  for (const std::string& node : verdict.basis) {
    const Copy& copy = evidence.copies.at(node);
    WEIR_CHECK(Has(best.replicas, node));
    if (!copy.replicas.empty()) WEIR_CHECK(copy.rank <= best.rank);
  }
  // Each quorum that may have committed a record has a member in the basis that has lost nothing.
  const auto is_no_witness = [&](const std::string& node) {
    return !Has(verdict.basis, node) || Has(verdict.lost, node);
  };
  if (best.replicas.size() > 1) WEIR_CHECK(!best.votes().QuorumPasses(is_no_witness));
  WEIR_CHECK(verdict.kind == kVoters ? verdict.basis == verdict.voters : verdict.silent.empty());
}

}  // namespace

std::string BestOf(const Evidence& evidence, const Names& nodes) {
  std::string best;
  log::Rank highest;
  for (const std::string& node : nodes) {
    const auto copy = evidence.copies.find(node);
    if (copy == evidence.copies.end() || copy->second.replicas.empty()) continue;
    if (!best.empty() && copy->second.rank <= highest) continue;
    best = node;
    highest = copy->second.rank;
  }
  return best;
}

bool NeedsRecheck(const Evidence& evidence, const Verdict& verdict) {
  WEIR_CHECK(verdict.adoptable());
  if (verdict.kind != kVoters) return true;
  const Copy& best = evidence.copies.at(verdict.best);
  return !best.votes().QuorumPasses([&](const std::string& node) {
    if (!Has(verdict.basis, node)) return false;
    const Copy& copy = evidence.copies.at(node);
    const Epoch epoch = copy.rank.first;
    if (copy.replicas != best.replicas || epoch != best.rank.first) return false;
    return copy.previous_promise == epoch && Judge(node, copy, best.identities) == Standing::kVoter;
  });
}

Verdict Decide(const Evidence& evidence) {
  const Copy* best = nullptr;
  for (const auto& [node, copy] : evidence.copies) {
    if (copy.replicas.empty()) continue;
    if (Verdict verdict = DecideFor(evidence, copy.replicas); verdict.adoptable()) {
      CheckAdoptable(evidence, verdict);
      return verdict;
    }
    if (best == nullptr || copy.rank > best->rank) best = &copy;
  }
  return Classify(evidence, best != nullptr ? best->replicas : evidence.replicas);
}

}  // namespace weir::quorum
