#include "commands/local/cluster_file.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "common/base/check.h"
#include "common/base/format_version.h"
#include "common/base/keys.h"

namespace weir::local {
namespace {

using Json = nlohmann::ordered_json;

Json ToJson(const Layout& layout, const Node& node) {
  Json entry = {{"name", node.name()}, {"role", NameOf(node.role)}};
  // Never 0, which kill(1) would take for the caller's own process group.
  if (node.pid != 0) entry["pid"] = node.pid;
  if (node.role != Role::kProxy) entry["address"] = layout.Address(node);
  if (node.serves_resp()) entry["resp"] = layout.RespAddress(node);
  entry["metrics"] = layout.MetricsAddress(node);
  if (!node.serves_resp()) entry["data_dir"] = layout.DataDir(node).string();
  entry["log"] = layout.Log(node).string();
  entry["argv"] = node.argv;
  return entry;
}

// Throws if a field is missing or has the wrong type.
absl::StatusOr<Layout> FromJson(const Path& dir, const Json& file) {
  WEIR_TRY(CheckVersion("it", file.at("version"), kClusterFileVersion));
  Layout layout{dir, file.at("settings").get<Settings>(), file.at("etcd_token")};
  layout.cluster_id = file.value("cluster_id", "");
  WEIR_TRY(CheckSettings(layout.settings));
  for (const Json& entry : file.at("nodes")) {
    const auto* role = std::ranges::find(kRoles, entry.at("role").get<std::string>(), NameOf);
    if (role == std::end(kRoles) || layout.Add(*role).name() != entry.value("name", "")) {
      return absl::DataLossError("each role's nodes must be numbered from 0, in order");
    }
    // etcd holds the old addresses, where a copy would find its original and take it for itself.
    const std::string planned = layout.Address(layout.nodes.back());
    if (const std::string address = entry.value("address", planned); address != planned) {
      return absl::FailedPreconditionError(fmt::format(
          "`base-port` cannot change, and {} was made for {}; to move the data to other "
          "ports, dump it and restore it into a new cluster",
          layout.nodes.back().name(), Printable(address)));
    }
    layout.nodes.back().pid = entry.value("pid", 0);
    entry.at("argv").get_to(layout.nodes.back().argv);
  }
  for (const Role role : kRoles) {
    if (role == Role::kProxy || layout.Count(role) > 0) continue;
    return absl::DataLossError("it has no " + NameOf(role) + " node");
  }
  return layout;
}

}  // namespace

Path ClusterFile(const Path& dir) { return dir / "cluster.json"; }

absl::StatusOr<Layout> LoadLayout(const Path& dir) {
  const Path path = ClusterFile(dir);
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    if (error) return PathError("read", path, error.value());
    return absl::NotFoundError(fmt::format(
        "{} holds no cluster; `weir local up --dir {}` makes one", dir.string(), ShellWord(dir)));
  }
  std::string cause;
  try {
    auto layout = FromJson(dir, Json::parse(ReadText(path)));
    if (layout.ok()) return layout;
    cause = std::string(layout.status().message());
  } catch (const Json::exception& error) {
    cause = error.what();
  }
  return absl::DataLossError(fmt::format("cannot use {}: {}", path.string(), cause));
}

absl::Status SaveLayout(const Layout& layout) {
  Json file = {{"version", kClusterFileVersion},
               {"settings", layout.settings},
               {"etcd_token", layout.etcd_token},
               {"cluster_id", layout.cluster_id}};
  for (const Node& node : layout.nodes) file["nodes"].push_back(ToJson(layout, node));
  try {
    return ReplaceText(ClusterFile(layout.dir), file.dump(2) + "\n");
  } catch (const Json::exception&) {
    return absl::InvalidArgumentError("the folder's name and all flags must be valid UTF-8");
  }
}

}  // namespace weir::local
