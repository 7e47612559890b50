#include "common/io/security/credentials.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "common/base/check.h"

namespace weir::io {

std::string Sign(std::string_view credential, std::string_view text) {
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  WEIR_CHECK(HMAC(EVP_sha256(), credential.data(), static_cast<int>(credential.size()),
                  reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                  reinterpret_cast<uint8_t*>(signature.data()), nullptr) != nullptr);
  return signature;
}

bool SameSignature(std::string_view given, std::string_view expected) {
  return given.size() == expected.size() &&
         CRYPTO_memcmp(given.data(), expected.data(), given.size()) == 0;
}

std::string MetricsToken(std::string_view credential) {
  return credential.empty() ? "" : absl::BytesToHexString(Sign(credential, "weir metrics"));
}

std::string MetricsToken(const Credentials& credentials) {
  return MetricsToken(
      (credentials.secret.empty() ? credentials.password : credentials.secret).text());
}

}  // namespace weir::io
