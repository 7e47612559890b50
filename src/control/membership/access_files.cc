#include "control/membership/access_files.h"

#include "common/base/check.h"
#include "common/io/security/users.h"

namespace weir::control {

absl::StatusOr<io::Credentials> AccessFiles::ReadCredentials() const {
  const auto secret_text = io::Secret::Read("--secret-file", secret);
  WEIR_TRY(secret_text.status());
  const auto password_text = io::Secret::Read("--password-file", password);
  WEIR_TRY(password_text.status());
  const auto context = io::TlsContext::Load(tls);
  WEIR_TRY(context.status());
  if (password.empty() && !users.empty()) {
    return absl::FailedPreconditionError(
        "--users-file needs --password-file too, or any client could use all keys");
  }
  if (password.empty() && !user.empty())
    return absl::InvalidArgumentError("--user needs --password-file too");
  const auto known_users = io::Users::Read(users);
  WEIR_TRY(known_users.status());
  return io::Credentials{.secret = *secret_text,
                         .password = *password_text,
                         .tls = *context,
                         .user = user,
                         .users = *known_users};
}

absl::StatusOr<Access> AccessFiles::Read(std::vector<std::string> etcd_urls) const {
  const auto credentials = ReadCredentials();
  WEIR_TRY(credentials.status());
  const auto context = io::TlsContext::Load(etcd);
  WEIR_TRY(context.status());
  const std::string scheme = *context ? "https://" : "http://";
  for (std::string& url : etcd_urls) {
    if (url.find("://") == std::string::npos) url.insert(0, scheme);
    if (url.starts_with(scheme)) continue;
    return absl::InvalidArgumentError(
        url + (*context ? " is not encrypted, though --etcd-ca-file was given: write https://"
                        : " needs --etcd-ca-file, with the authority that signed its certificate"));
  }
  return Access{{std::move(etcd_urls), *context}, *credentials};
}

}  // namespace weir::control
