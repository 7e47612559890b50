#include "control/membership/access_files.h"

#include "common/base/check.h"

namespace weir::control {

absl::StatusOr<io::Credentials> AccessFiles::ReadCredentials() const {
  const auto secret_text = io::Secret::Read("--secret-file", secret);
  WEIR_TRY(secret_text.status());
  const auto password_text = io::Secret::Read("--password-file", password);
  WEIR_TRY(password_text.status());
  const auto context = io::TlsContext::Load(tls);
  WEIR_TRY(context.status());
  return io::Credentials{*secret_text, *password_text, *context};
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
