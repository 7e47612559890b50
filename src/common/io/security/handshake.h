#pragma once

// How a connection to one of Weir's own ports begins: docs/formats/handshake.md.

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "common/io/loop/event_loop.h"
#include "common/io/security/key_exchange.h"
#include "common/io/security/peer_check.h"
#include "common/io/security/users.h"

namespace weir::io {

// Whether a connection ended because its two sides have no wire version in common.
bool IsVersionMismatch(const absl::Status& reason);
// Why a connection ends if the node refuses the caller's claim.
absl::Status ShutOutByPeer();

struct VersionSpan {
  uint16_t lowest = kWireVersionMin;
  uint16_t highest = kWireVersion;
};

struct Purpose {
  Service service = Service::kOwner;
  uint32_t lane = 0;
  std::string node;  // As in Endpoint.
};

// One side's part, without I/O: send opening(), then pass Next() exactly wanted() bytes and send
// what it returns, until no more are wanted.
class Handshake {
 public:
  enum class Side : uint8_t { kCaller, kNode };

  // A node learns the purpose from its caller.
  Handshake(Side side, Credentials credentials, Purpose purpose = {}, VersionSpan versions = {});

  // What a node with TLS says to a caller without.
  static std::string TlsDemand();
  // Comes first, if there is TLS. The proofs then hold for that session alone.
  void OnSecured(std::string binding, bool peer_certified);

  std::string opening() const;
  size_t wanted() const;
  absl::StatusOr<std::string> Next(std::string_view bytes);
  // Once no more bytes are wanted.
  uint16_t version() const { return version_; }
  JudgedPeer peer() const;

  // The rest is for a node that wants no more bytes, and has yet to send its verdict.
  absl::Status admission() const;
  Purpose purpose() const { return purpose_; }
  bool trusted() const { return trusted_; }
  // Nothing for the default user.
  const std::optional<Login>& login() const { return login_; }
  bool from_client() const { return from_client_ || !trusted_; }
  std::string Verdict(bool service_offered) const;

 private:
  enum class Step : uint8_t { kPreamble, kGreeting, kProofs, kPassword, kVerdict, kDone };
  enum class Outcome : uint8_t;

  static absl::Status Explain(Outcome outcome);

  std::string Proof(Side side, const std::string& credential) const;
  size_t claim_size() const;
  std::string OwnClaim() const;
  bool seals_password() const;
  std::string SealingKey(const std::string& password_digest) const;
  absl::StatusOr<std::string> OnGreeting(std::string_view greeting);
  absl::Status CheckIdentity() const;
  absl::StatusOr<std::string> UsersProofs();
  Outcome Judge(std::string_view proofs);
  Outcome JudgeUser(std::string_view proofs);
  Outcome LogIn(std::string password_digest);
  // Whether the proof is of any of these, which becomes the proven one.
  bool Proves(std::string_view proof, const std::vector<std::string>& accepted);
  bool IsFairRequestForPassword(std::string_view verdict) const;
  absl::Status CheckVerdict(std::string_view verdict) const;

  Side side_;
  Credentials credentials_;
  Purpose purpose_;
  VersionSpan versions_;
  uint16_t peer_version_ = 0;  // From its preamble.
  uint16_t version_ = 0;
  Step step_ = Step::kPreamble;
  std::string own_greeting_;
  std::string both_greetings_;  // The caller's first.
  std::string callers_claim_;   // These two as they are sent.
  std::string nodes_claim_;
  std::string binding_;
  bool peer_certified_ = false;
  Outcome outcome_{};
  std::string proven_credential_;
  std::string user_;                     // Empty for the default one.
  std::string user_password_;            // Only a caller has it.
  std::optional<KeyExchange> exchange_;  // For a password that may have to be sealed.
  std::optional<Login> login_;
  bool trusted_ = false;
  bool from_client_ = false;
};

}  // namespace weir::io
