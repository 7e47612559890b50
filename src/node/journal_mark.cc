#include "node/journal_mark.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/format_version.h"
#include "io/disk.h"

namespace weir::node {
namespace {

// Version 1 is the same, but never has a token.
constexpr uint64_t kVersion = 2;

}  // namespace

std::string JournalMark::ToJson() const {
  nlohmann::json mark = {{"version", kVersion},
                         {"cluster", cluster_id},
                         {"durable_end", durable_end},
                         {"start", start}};
  // As text, because many tools round large numbers.
  if (token != 0) mark["token"] = io::NumberedName("", token);
  return mark.dump();
}

absl::StatusOr<JournalMark> JournalMark::Parse(const std::string& key,
                                               const std::string& json) try {
  const nlohmann::json mark = nlohmann::json::parse(json);
  const uint64_t version = mark.at("version");
  if (version != 1) WEIR_TRY(CheckVersion(key + " in etcd", version, kVersion));
  return JournalMark{mark.at("cluster"), mark.at("durable_end").get_ref<const uint64_t&>(),
                     io::NumberInName("", mark.value("token", "")).value_or(0),
                     mark.value("start", uint64_t{0})};
} catch (const nlohmann::json::exception&) {
  return absl::DataLossError(fmt::format(
      "{} in etcd is malformed, so an old disk would not be noticed. If this node's disk is its "
      "latest, delete that key",
      key));
}

}  // namespace weir::node
