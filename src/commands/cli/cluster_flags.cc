#include "commands/cli/cluster_flags.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "commands/local/cluster_file.h"
#include "commands/local/credentials.h"
#include "commands/local/launch.h"
#include "common/base/check.h"
#include "common/base/format_version.h"
#include "common/io/disk/file_error.h"

namespace weir::cli {
namespace {

// What cluster.json says.
struct Listing {
  std::vector<std::string> etcd_urls;
  std::vector<control::Member> members;
  std::vector<ListedProxy> proxies;
  bool tls = false;
};

void AddListed(const nlohmann::json& node, const nlohmann::json& settings, Listing& listing) {
  const std::string role = node.at("role");
  if (role == "etcd") return listing.etcd_urls.push_back(node.at("address"));
  if (role == "proxy") {
    return listing.proxies.push_back({node.at("name"), node.at("resp"), node.at("metrics")});
  }
  const uint32_t lanes = std::stoul(settings.value(role + "-lanes", "1"));
  listing.members.push_back(
      {.name = node.at("name"),
       .role = role == "compute" ? control::Role::kCompute : control::Role::kMemory,
       .address = node.at("address"),
       .resp = node.value("resp", ""),
       .metrics = node.at("metrics"),
       .lanes = std::clamp(lanes, 1U, control::kLaneCountMax)});
}

absl::StatusOr<Listing> ReadClusterFile(const std::string& dir) {
  const std::string path = dir + "/cluster.json";
  Listing listing;
  std::ifstream file(path);
  if (!file) return io::FileError(errno, "no local cluster here: cannot read " + path);
  try {
    const nlohmann::json cluster = nlohmann::json::parse(file);
    WEIR_TRY(CheckVersion(path, cluster.at("version"), local::kClusterFileVersion));
    for (const auto& node : cluster.at("nodes")) AddListed(node, cluster.at("settings"), listing);
    listing.tls = cluster.at("settings").contains("tls");
  } catch (const std::exception& error) {
    return absl::DataLossError(fmt::format("cannot read {}: {}", path, error.what()));
  }
  if (listing.etcd_urls.empty()) return absl::DataLossError(path + " names no etcd");
  return listing;
}

void FillIn(io::TlsContext::Files& given, const io::TlsContext::Files& own) {
  if (given.ca.empty()) given.ca = own.ca;
  if (!given.cert.empty() || !given.key.empty()) return;
  given.cert = own.cert;
  given.key = own.key;
}

void FillIn(control::AccessFiles& given, const control::AccessFiles& own) {
  if (given.secret.empty() && given.password.empty()) given.secret = own.secret;
  if (given.password.empty()) given.password = own.password;
  FillIn(given.tls, own.tls);
  FillIn(given.etcd, own.etcd);
}

// Returns the complaint, if there is one.
std::string NormalizeEndpoint(std::string& url) {
  if (url.find('@') != std::string::npos) {
    return "a URL must not hold a user or a password; etcd knows Weir by --etcd-cert-file";
  }
  static const std::regex pattern(R"(((?:https?://)?(?:[\w.-]+|\[[\da-fA-F:]+\]):(\d{1,5}))/?)",
                                  std::regex::icase);
  std::smatch match;
  if (url.size() > 300 || !std::regex_match(url, match, pattern) || stoi(match[2]) > UINT16_MAX) {
    // Not quoted, as it may be the part of a password that comes before a comma.
    return "one is not a URL like http://HOST:PORT or https://HOST:PORT";
  }
  url = absl::AsciiStrToLower(match.str(1));
  return "";
}

void AddFileFlag(CLI::App& command, const char* name, std::string& path, const char* help) {
  command.add_option(name, path, help)->type_name("FILE")->group("Security");
}

}  // namespace

CLI::Option* AddEtcdEndpointsFlag(CLI::App& command, std::vector<std::string>& endpoints) {
  return command.add_option("--etcd-endpoints", endpoints, "etcd's client URLs, with commas")
      ->type_name("URLS")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->transform(CLI::Validator(NormalizeEndpoint, ""));
}

void AddAckFlag(CLI::App& command, std::function<void(bool)> set) {
  command
      .add_option_function<std::string>(
          "--ack", [set = std::move(set)](const std::string& mode) { set(mode == "disk"); },
          "Where two replicas must hold a write before it is acknowledged")
      ->check(CLI::IsMember({"disk", "memory"}))
      ->default_str("disk");
}

void AddClientCredentialFlags(CLI::App& command, control::AccessFiles& files) {
  AddFileFlag(command, "--password-file", files.password, "The clients' password");
  AddFileFlag(command, "--tls-ca-file", files.tls.ca,
              "Use TLS, and trust the certificates that these authorities signed");
  AddFileFlag(command, "--tls-cert-file", files.tls.cert, "The certificate to show");
  AddFileFlag(command, "--tls-key-file", files.tls.key, "Its private key");
}

void AddCredentialFlags(CLI::App& command, control::AccessFiles& files) {
  AddFileFlag(command, "--secret-file", files.secret, "The cluster's secret");
  AddClientCredentialFlags(command, files);
  AddFileFlag(command, "--etcd-ca-file", files.etcd.ca,
              "The authorities of etcd's certificates, for https");
  AddFileFlag(command, "--etcd-cert-file", files.etcd.cert, "The certificate to show to etcd");
  AddFileFlag(command, "--etcd-key-file", files.etcd.key, "Its private key");
}

void ClusterFlags::AddTo(CLI::App& command) {
  CLI::Option* dir = command.add_option("--dir", dir_, "The folder of a local cluster");
  dir->type_name("DIR")->excludes(AddEtcdEndpointsFlag(command, etcd_endpoints_));
  AddCredentialFlags(command, files_);
}

absl::StatusOr<control::Access> ClusterFlags::Resolve() const {
  if (!given())
    return absl::InvalidArgumentError(
        "name the cluster with --dir or --etcd-endpoints, or give a node's --config");
  if (dir_.empty()) return files_.Read(etcd_endpoints_);
  auto listing = ReadClusterFile(dir_);
  WEIR_TRY(listing.status());
  control::AccessFiles files = files_;
  if (listing->tls) FillIn(files, local::AccessFilesIn(dir_));
  auto access = files.Read(listing->etcd_urls);
  WEIR_TRY(access.status());
  std::error_code ignored;
  const auto layout = local::LoadLayout(std::filesystem::canonical(dir_, ignored));
  WEIR_TRY(layout.status());
  WEIR_TRY(local::Confine(*access, *layout));
  access->local_dir = dir_;
  access->listed_members = std::move(listing->members);
  return access;
}

absl::StatusOr<std::vector<ListedProxy>> ClusterFlags::Proxies() const {
  if (dir_.empty()) return std::vector<ListedProxy>();
  auto listing = ReadClusterFile(dir_);
  WEIR_TRY(listing.status());
  return std::move(listing->proxies);
}

absl::StatusOr<io::Credentials> ClusterFlags::ReadCredentials() const {
  if (!given()) return files_.ReadCredentials();
  const auto access = Resolve();
  WEIR_TRY(access.status());
  return access->credentials;
}

}  // namespace weir::cli
