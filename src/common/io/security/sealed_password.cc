#include "common/io/security/sealed_password.h"

#include <openssl/evp.h>

#include <array>
#include <memory>

#include "common/base/check.h"

namespace weir::io {
namespace {

// Stands between the password and the zeros that hide its length.
constexpr char kEndMark = 1;

// Its own inverse.
std::string Cipher(std::string_view key, std::string text) {
  WEIR_CHECK(key.size() == 32);
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  constexpr std::array<uint8_t, 16> kCounter{};
  auto* const bytes = reinterpret_cast<uint8_t*>(text.data());
  int size = static_cast<int>(text.size());
  WEIR_CHECK(EVP_EncryptInit(cipher.get(), EVP_aes_256_ctr(),
                             reinterpret_cast<const uint8_t*>(key.data()), kCounter.data()) == 1);
  WEIR_CHECK(EVP_EncryptUpdate(cipher.get(), bytes, &size, bytes, size) == 1);
  return text;
}

}  // namespace

std::string PadPassword(std::string_view password) {
  std::string padded = std::string(password) + kEndMark;
  padded.resize(kPaddedPasswordSize);
  return padded;
}

std::string UnpadPassword(std::string_view padded) {
  const size_t end = padded.find_last_not_of('\0');
  return std::string(end != padded.npos && padded[end] == kEndMark ? padded.substr(0, end)
                                                                   : padded);
}

std::string SealPassword(std::string_view key, std::string_view password) {
  return Cipher(key, PadPassword(password));
}

std::string UnsealPassword(std::string_view key, std::string_view sealed) {
  return UnpadPassword(Cipher(key, std::string(sealed)));
}

}  // namespace weir::io
