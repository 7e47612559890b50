#include "common/io/security/key_exchange.h"

#include <openssl/err.h>
#include <sys/random.h>

#include "common/base/check.h"
#include "common/io/security/openssl.h"

namespace weir::io {

KeyExchange::KeyExchange() {
  std::array<uint8_t, sizeof(Offer)> seed{};
  WEIR_CHECK(getentropy(seed.data(), seed.size()) == 0);
  key_ = Owned<EVP_PKEY>(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, seed.data(), seed.size()));
  WEIR_CHECK(key_ != nullptr);
}

KeyExchange::Offer KeyExchange::offer() const {
  Offer own{};
  size_t size = own.size();
  WEIR_CHECK(
      EVP_PKEY_get_raw_public_key(key_.get(), reinterpret_cast<uint8_t*>(own.data()), &size) == 1);
  return own;
}

std::string KeyExchange::SecretWith(const Offer& peers) const {
  const Owned<EVP_PKEY> peer(EVP_PKEY_new_raw_public_key(
      EVP_PKEY_X25519, nullptr, reinterpret_cast<const uint8_t*>(peers.data()), peers.size()));
  const std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)> context(
      EVP_PKEY_CTX_new(key_.get(), nullptr), EVP_PKEY_CTX_free);
  WEIR_CHECK(EVP_PKEY_derive_init(context.get()) == 1);
  std::string secret(sizeof(Offer), '\0');
  size_t size = secret.size();
  if (EVP_PKEY_derive_set_peer(context.get(), peer.get()) == 1 &&
      EVP_PKEY_derive(context.get(), reinterpret_cast<uint8_t*>(secret.data()), &size) == 1) {
    return secret;
  }
  ERR_clear_error();  // TLS would take it for its own.
  return "";
}

}  // namespace weir::io
