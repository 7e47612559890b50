#pragma once

#include <array>
#include <memory>
#include <string>

struct evp_pkey_st;

namespace weir::io {

// One side of an X25519 exchange, which gives both a secret that nobody who overhears it can know.
// Only the sealed password of wire version 13 needs it.
class KeyExchange {
 public:
  using Offer = std::array<char, 32>;

  KeyExchange();

  // Random, and new for each exchange.
  Offer offer() const;
  // Empty for the few offers that give no secret.
  std::string SecretWith(const Offer& peers) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
};

}  // namespace weir::io
