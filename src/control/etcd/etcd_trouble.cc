#include "control/etcd/etcd_trouble.h"

#include <fmt/format.h>

#include "common/base/keys.h"

namespace weir::control {
namespace {

// The payload is the trouble's number in one byte, and then the remedy.
constexpr const char* kPayload = "weir/etcd-trouble";
constexpr std::string_view kRemedyIntroduction = "; to mend: ";

constexpr auto kTroublesByPhrase = std::to_array<std::pair<std::string_view, EtcdTrouble>>({
    {"database space exceeded", EtcdTrouble::kFull},
    {"corrupt cluster", EtcdTrouble::kCorrupt},
    {"permission denied", EtcdTrouble::kPermission},
    {"user name is empty", EtcdTrouble::kPermission},
    {"auth token", EtcdTrouble::kPermission},
    {"CommonName of client", EtcdTrouble::kPermission},
    {"no leader", EtcdTrouble::kNoLeader},
    {"for learner", EtcdTrouble::kLearner},
    // The member has no answer from the others.
    {"timed out", EtcdTrouble::kUnreachable},
    {"leader changed", EtcdTrouble::kUnreachable},
});

std::string Remedy(EtcdTrouble trouble, std::span<const std::string> endpoints) {
  const std::string etcdctl =
      "etcdctl --endpoints " + ShellWord(fmt::to_string(fmt::join(endpoints, ",")));
  switch (trouble) {
    case EtcdTrouble::kUnreachable:
      return "";
    case EtcdTrouble::kOther:
      return fmt::format(
          "read etcd's log, and: {} endpoint status{}", etcdctl,
          etcdctl.find("https://") == etcdctl.npos
              ? ""
              : "; if that works, let etcd's own certificate allow clientAuth, as its JSON gateway "
                "needs");
    case EtcdTrouble::kLearner:
      return "add etcd's voting members to --etcd-endpoints";
    case EtcdTrouble::kNoGateway:
      return "put enable-grpc-gateway: true into the file that etcd's --config-file names, and "
             "restart etcd; or check --etcd-endpoints";
    case EtcdTrouble::kNoLeader:
      return fmt::format(
          "bring back a majority of etcd's members; to see which are missing: {} "
          "endpoint status",
          etcdctl);
    case EtcdTrouble::kPermission:
      return fmt::format(
          "Weir does not log in, so guard etcd by client certificates alone: {} "
          "--user root auth disable",
          etcdctl);
    case EtcdTrouble::kCorrupt:
      return fmt::format(
          "replace the member that is named by: {0} alarm list; and then: {0} alarm disarm",
          etcdctl);
    case EtcdTrouble::kNearlyFull:
      return "running nodes compact etcd by themselves; if this lasts, delete other programs' keys "
             "or raise etcd's --quota-backend-bytes";
    case EtcdTrouble::kFull:
      return fmt::format(
          "running nodes compact and defragment etcd by themselves; if this lasts, delete other "
          "programs' keys or raise etcd's --quota-backend-bytes, and then: {0} defrag --cluster; "
          "and: {0} alarm disarm",
          etcdctl);
  }
  return "";
}

}  // namespace

EtcdTrouble ClassifyRefusal(std::string_view message) {
  for (const auto& [phrase, trouble] : kTroublesByPhrase) {
    if (message.find(phrase) != std::string_view::npos) return trouble;
  }
  return EtcdTrouble::kOther;
}

absl::Status EtcdError(EtcdTrouble trouble, const std::string& cause,
                       std::span<const std::string> endpoints) {
  const bool lasting = trouble == EtcdTrouble::kNoGateway || trouble == EtcdTrouble::kPermission ||
                       trouble == EtcdTrouble::kCorrupt;
  const std::string remedy = Remedy(trouble, endpoints);
  absl::Status status(
      lasting ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
      remedy.empty() ? cause : fmt::format("{}{}{}", cause, kRemedyIntroduction, remedy));
  status.SetPayload(kPayload, absl::Cord(static_cast<char>(trouble) + remedy));
  return status;
}

std::optional<EtcdTrouble> TroubleOf(const absl::Status& status) {
  const auto payload = status.GetPayload(kPayload);
  return payload ? std::optional(static_cast<EtcdTrouble>((*payload)[0])) : std::nullopt;
}

std::string CauseOf(const absl::Status& status) {
  std::string message(status.message());
  if (const std::string remedy = RemedyOf(status); !remedy.empty()) {
    message.resize(message.size() - remedy.size() - kRemedyIntroduction.size());
  }
  return message;
}

std::string RemedyOf(const absl::Status& status) {
  const auto payload = status.GetPayload(kPayload);
  return payload ? std::string(*payload).substr(1) : "";
}

}  // namespace weir::control
