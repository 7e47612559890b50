#include "cli/cluster_flags.h"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/check.h"

namespace weir::cli {
namespace {

constexpr size_t kCredentialSizeMax = 4096;

absl::StatusOr<std::string> ReadCredential(std::string_view flag, const std::string& path) {
  if (path.empty()) return "";
  std::ifstream file(path, std::ios::binary);
  if (!file) return absl::ErrnoToStatus(errno, fmt::format("cannot read {} {}", flag, path));
  std::string text(kCredentialSizeMax + 1, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  const bool too_long = text.size() > kCredentialSizeMax;
  if (text.ends_with('\n')) text.pop_back();
  if (text.ends_with('\r')) text.pop_back();
  if (text.empty() || too_long) {
    return absl::InvalidArgumentError(
        fmt::format("{} {} must hold from 1 to {} bytes", flag, path, kCredentialSizeMax));
  }
  return text;
}

void AddListed(const nlohmann::json& node, const nlohmann::json& settings,
               control::Access& access) {
  const std::string role = node.at("role");
  if (role == "etcd") return access.etcd_endpoints.push_back(node.at("address"));
  const uint32_t lanes = std::stoul(settings.value(role + "-lanes", "1"));
  access.listed_members.push_back(
      {.name = node.at("name"),
       .role = role == "compute" ? control::Role::kCompute : control::Role::kMemory,
       .address = node.at("address"),
       .resp = node.value("resp", ""),
       .metrics = node.at("metrics"),
       .lanes = std::clamp(lanes, 1U, control::kLaneCountMax)});
}

absl::Status ReadClusterFile(control::Access& access) {
  const std::string path = access.local_dir + "/cluster.json";
  std::ifstream file(path);
  if (!file) return absl::ErrnoToStatus(errno, "no local cluster here: cannot read " + path);
  try {
    const nlohmann::json cluster = nlohmann::json::parse(file);
    for (const auto& node : cluster.at("nodes")) AddListed(node, cluster.at("settings"), access);
  } catch (const std::exception& error) {
    return absl::DataLossError(fmt::format("cannot read {}: {}", path, error.what()));
  }
  if (access.etcd_endpoints.empty()) return absl::DataLossError(path + " names no etcd");
  return absl::OkStatus();
}

// Returns the complaint, if there is one.
std::string NormalizeEndpoint(std::string& url) {
  static const std::regex pattern(R"((?:http://)?((?:[\w.-]+|\[[\da-fA-F:]+\]):(\d{1,5}))/?)");
  std::smatch match;
  if (url.size() > 300 || !std::regex_match(url, match, pattern) || stoi(match[2]) > UINT16_MAX) {
    return Printable(url) + " is not a URL like http://HOST:PORT";
  }
  url = "http://" + match.str(1);
  return "";
}

}  // namespace

CLI::Option* AddEtcdEndpointsFlag(CLI::App& command, std::vector<std::string>& endpoints) {
  return command.add_option("--etcd-endpoints", endpoints, "etcd's client URLs, with commas")
      ->type_name("URLS")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(CLI::Validator(NormalizeEndpoint, ""));
}

void CredentialFlags::AddTo(CLI::App& command) {
  command.add_option("--secret-file", secret_file_, "File with the cluster's secret")
      ->type_name("FILE");
  command.add_option("--password-file", password_file_, "File with the clients' password")
      ->type_name("FILE");
}

absl::StatusOr<io::Credentials> CredentialFlags::Read() const {
  const auto secret = ReadCredential("--secret-file", secret_file_);
  WEIR_TRY(secret.status());
  const auto password = ReadCredential("--password-file", password_file_);
  WEIR_TRY(password.status());
  return io::Credentials{*secret, *password};
}

void ClusterFlags::AddTo(CLI::App& command) {
  CLI::Option* dir = command.add_option("--dir", dir_, "The folder of a local cluster");
  dir->type_name("DIR")->excludes(AddEtcdEndpointsFlag(command, etcd_endpoints_));
  credentials_.AddTo(command);
}

absl::StatusOr<control::Access> ClusterFlags::Resolve() const {
  if (!given())
    return absl::InvalidArgumentError("name the cluster with --dir or --etcd-endpoints");
  const auto credentials = credentials_.Read();
  WEIR_TRY(credentials.status());
  control::Access access{etcd_endpoints_, *credentials, dir_};
  if (!dir_.empty()) WEIR_TRY(ReadClusterFile(access));
  return access;
}

}  // namespace weir::cli
