#include "commands/local/credentials.h"

#include <absl/strings/escaping.h>
#include <sys/random.h>
#include <sys/stat.h>

#include "common/base/check.h"
#include "common/io/security/authority.h"

namespace weir::local {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHosts = "IP:127.0.0.1,DNS:localhost";

std::string RandomWord() {
  std::string bytes(24, '\0');
  WEIR_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return absl::BytesToHexString(bytes);
}

// By name. etcd has its own authority, because it admits whoever that one has certified.
std::map<std::string, std::string> NewFiles() {
  const io::Authority weir("Weir local cluster");
  const io::Authority etcd("Weir local etcd");
  const std::string secret = RandomWord();
  std::map<std::string, std::string> files = {{"secret", secret + "\n"},
                                              {"password", RandomWord() + "\n"},
                                              {"metrics-token", io::MetricsToken(secret) + "\n"},
                                              {"ca.crt", weir.cert()},
                                              {"etcd-ca.crt", etcd.cert()}};
  const auto issue = [&](const io::Authority& authority, const std::string& name,
                         const char* hosts) {
    const io::Authority::Identity identity = authority.Issue(name, hosts);
    files[name + ".crt"] = identity.cert;
    files[name + ".key"] = identity.key;
  };
  issue(weir, "node", kHosts);
  issue(weir, "client", "");
  issue(etcd, "etcd", kHosts);
  issue(etcd, "etcd-client", "");
  return files;
}

}  // namespace

control::AccessFiles AccessFilesIn(const Path& dir) {
  const Path in = CredentialDir(dir);
  control::AccessFiles files{
      in / "secret", in / "password", {in / "ca.crt", in / "node.crt", in / "node.key"}};
  files.etcd.ca = in / "etcd-ca.crt";
  files.etcd.cert = in / "etcd-client.crt";
  files.etcd.key = in / "etcd-client.key";
  return files;
}

// All appear at once, by a rename.
absl::Status MakeCredentials(const Layout& layout) {
  const Path folder = CredentialDir(layout.dir);
  std::error_code error;
  if (!layout.tls() || fs::exists(folder, error)) return absl::OkStatus();
  const Path draft = folder.string() + ".tmp";
  fs::remove_all(draft, error);
  if (mkdir(draft.c_str(), 0700) != 0) return PathError("create", draft, errno);
  for (const auto& [name, text] : NewFiles()) {
    WEIR_TRY(ReplaceText(draft / name, text));
    if (!name.ends_with(".crt") && chmod((draft / name).c_str(), 0600) != 0) {
      return PathError("protect", draft / name, errno);
    }
  }
  fs::rename(draft, folder, error);
  return error ? PathError("create", folder, error.value()) : absl::OkStatus();
}

std::vector<std::string> CredentialArguments(const Layout& layout, Role role) {
  if (!layout.tls()) return {};
  const control::AccessFiles files = AccessFilesIn(layout.dir);
  std::vector<std::string> arguments;
  if (role == Role::kEtcd) {
    const Path in = CredentialDir(layout.dir);
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.insert(arguments.end(),
                       {prefix + "cert-file=" + (in / "etcd.crt").string(),
                        prefix + "key-file=" + (in / "etcd.key").string(),
                        prefix + "trusted-ca-file=" + files.etcd.ca, prefix + "client-cert-auth"});
    }
    return arguments;
  }
  if (role == Role::kProxy) {
    return {"--password-file", files.password, "--tls-ca-file",  files.tls.ca,
            "--tls-cert-file", files.tls.cert, "--tls-key-file", files.tls.key};
  }
  return {"--secret-file",    files.secret,    "--password-file", files.password,
          "--tls-ca-file",    files.tls.ca,    "--tls-cert-file", files.tls.cert,
          "--tls-key-file",   files.tls.key,   "--etcd-ca-file",  files.etcd.ca,
          "--etcd-cert-file", files.etcd.cert, "--etcd-key-file", files.etcd.key};
}

absl::StatusOr<control::Access> AccessTo(const Layout& layout) {
  const auto files = layout.tls() ? AccessFilesIn(layout.dir) : control::AccessFiles();
  auto access = files.Read(layout.EtcdEndpoints());
  if (access.ok()) access->local_dir = layout.dir;
  return access;
}

}  // namespace weir::local
