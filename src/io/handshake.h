#pragma once

// How a connection to one of Weir's own ports begins. Integers are little-endian.
//
//   both:    preamble   "WEIR", version (2), transport (2)
//            greeting   nonce (32), service (4), lane (4); the node's last two are 0
//   caller:  proofs     of the secret (32), of the password (32)
//   node:    verdict    outcome (1), proof (32)
//
// Both sides speak at once, so each learns the other's version even if they differ. Transport 0 is
// plain TCP. Under transport 1 all this follows a TLS 1.3 handshake; a caller that skips that gets
// only the preamble, in plain text. A proof is an HMAC-SHA256, keyed with the credential, of a
// label for the side, both greetings and TLS's channel binding; it is zeros where there is no
// credential. The node proves the credential by which it admitted the caller, and nothing to a
// caller that it refuses.

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "io/event_loop.h"

namespace weir::io {

// Covers the handshake and every message of the services behind it.
inline constexpr uint16_t kWireVersion = 5;

struct Purpose {
  Service service = Service::kOwner;
  uint32_t lane = 0;
};

// One side's part, without I/O: send opening(), then pass Next() exactly wanted() bytes and send
// what it returns, until no more are wanted.
class Handshake {
 public:
  enum class Side : uint8_t { kCaller, kNode };

  // A node learns the purpose from its caller.
  Handshake(Side side, Credentials credentials, Purpose purpose = {});

  // What a node with TLS says to a caller without.
  static std::string TlsDemand();
  // Comes first, if there is TLS. The proofs then hold for that session alone.
  void OnSecured(std::string binding, bool peer_certified);

  std::string opening() const;
  size_t wanted() const;
  absl::StatusOr<std::string> Next(std::string_view bytes);

  // The rest is for a node that wants no more bytes, and has yet to send its verdict.
  absl::Status admission() const;
  Purpose purpose() const { return purpose_; }
  bool trusted() const { return trusted_; }
  std::string Verdict(bool service_offered) const;

 private:
  enum class Step : uint8_t { kPreamble, kGreeting, kProofs, kVerdict, kDone };
  enum class Outcome : uint8_t;

  static absl::Status Explain(Outcome outcome);

  std::string Proof(Side side, const std::string& credential) const;
  std::string OnGreeting(std::string_view greeting);
  Outcome Judge(std::string_view secret_proof, std::string_view password_proof);
  absl::Status CheckVerdict(std::string_view verdict) const;

  Side side_;
  Credentials credentials_;
  Purpose purpose_;
  Step step_ = Step::kPreamble;
  std::string own_greeting_;
  std::string both_greetings_;  // The caller's first.
  std::string binding_;
  bool peer_certified_ = false;
  Outcome outcome_{};
  std::string proven_credential_;
  bool trusted_ = false;
};

}  // namespace weir::io
