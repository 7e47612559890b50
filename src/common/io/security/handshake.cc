#include "common/io/security/handshake.h"

#include <fmt/core.h>
#include <sys/random.h>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/keys.h"
#include "common/io/security/sealed_password.h"
#include "common/io/security/tls_context.h"

namespace weir::io {
namespace {

constexpr size_t kProofSize = 32;
constexpr uint16_t kLastSealingVersion = 13;
constexpr uint16_t kFirstClaimingVersion = 14;
constexpr const char* kVersionMismatch = "weir/version-mismatch";

struct Preamble {
  std::array<char, 4> magic = {'W', 'E', 'I', 'R'};
  uint16_t version = kWireVersion;
  uint16_t transport = 0;
};

// Padded with zeros.
using Name = std::array<char, 64>;

Name ToName(std::string_view text) {
  Name name{};
  text.copy(name.data(), name.size());
  return name;
}

std::string TextOf(const Name& name) { return {name.begin(), std::ranges::find(name, '\0')}; }

// The caller says whom it wants, and the node who it is.
struct Greeting {
  std::array<char, 32> nonce{};
  uint16_t service = 0;
  uint16_t is_client = 0;
  uint32_t lane = 0;
  VersionSpan versions;
  Name cluster{};
  Name node{};
  Name user{};
};

struct Claim {
  uint8_t size = 0;
  std::array<char, PeerCheck::kClaimSizeMax> text{};
};

template <class T>
T Front(std::string_view bytes) {
  WEIR_CHECK(bytes.size() >= sizeof(T));
  return Load<T>(bytes.begin());
}

bool Absent(std::string_view proof) { return proof.find_first_not_of('\0') == proof.npos; }

Preamble PreambleOf(bool tls, uint16_t version = kWireVersion) {
  return {.version = version, .transport = static_cast<uint16_t>(tls ? 1 : 0)};
}

absl::Status VersionMismatch(uint16_t peer, uint16_t own) {
  absl::Status mismatch = absl::FailedPreconditionError(fmt::format(
      "the peer speaks version {} of Weir's protocol, and this program version {}", peer, own));
  mismatch.SetPayload(kVersionMismatch, {});
  return mismatch;
}

absl::Status CheckPreamble(const Preamble& peer, bool tls, VersionSpan versions) {
  const Preamble own = PreambleOf(tls);
  if (BeginsTls({peer.magic.data(), peer.magic.size()})) {
    return absl::UnauthenticatedError("the peer speaks TLS, but this node has no --tls-cert-file");
  }
  if (peer.magic != own.magic) {
    return absl::FailedPreconditionError("the peer does not speak Weir's own protocol");
  }
  if (peer.version < versions.lowest) return VersionMismatch(peer.version, versions.highest);
  if (peer.transport != own.transport) {
    return absl::UnauthenticatedError("the node demands TLS, and no CA file was given");
  }
  return absl::OkStatus();
}

}  // namespace

bool IsVersionMismatch(const absl::Status& reason) {
  return reason.GetPayload(kVersionMismatch).has_value();
}

absl::Status ShutOutByPeer() {
  return absl::UnavailableError(
      "the node there has been through a recovery that this node took no part in");
}

enum class Handshake::Outcome : uint8_t {
  kNotOffered = 0,
  kAdmitted = 1,
  kSecretMissing = 2,
  kSecretWrong = 3,
  kPasswordMissing = 4,
  kPasswordWrong = 5,
  kCertificateMissing = 6,
  kUserWrong = 7,
  kOnlyHashKnown = 8,  // Under TLS it is no refusal, but asks for the password.
  kShutOut = 9,
};

absl::Status Handshake::Explain(Outcome outcome) {
  switch (outcome) {
    case Outcome::kAdmitted:
      return absl::OkStatus();
    case Outcome::kSecretMissing:
      return absl::UnauthenticatedError("the node demands the cluster secret, and none was given");
    case Outcome::kSecretWrong:
      return absl::UnauthenticatedError("wrong cluster secret");
    case Outcome::kPasswordMissing:
      return absl::UnauthenticatedError("the node demands a password, and none was given");
    case Outcome::kPasswordWrong:
      return absl::UnauthenticatedError("wrong password");
    case Outcome::kCertificateMissing:
      return absl::UnauthenticatedError(
          "the node demands --tls-cert-file beside the cluster secret");
    case Outcome::kUserWrong:
      return absl::UnauthenticatedError("wrong user or password");
    case Outcome::kOnlyHashKnown:
      return absl::UnauthenticatedError(
          "the node's --users-file has that password only as #HASH, which needs TLS: turn TLS on, "
          "or list it as >PASSWORD");
    case Outcome::kShutOut:
      return ShutOutByPeer();
    case Outcome::kNotOffered:
      break;
  }
  return absl::UnavailableError("the node does not offer that service");
}

Handshake::Handshake(Side side, Credentials credentials, Purpose purpose, VersionSpan versions)
    : side_(side),
      credentials_(std::move(credentials)),
      purpose_(std::move(purpose)),
      versions_(versions) {
  Greeting greeting{.versions = versions};
  greeting.cluster = ToName(credentials_.cluster->get());
  greeting.node = ToName(side == Side::kCaller ? purpose_.node : credentials_.node);
  if (side == Side::kCaller) {
    // The verdict is checked by what was proved, even if the files change meanwhile.
    credentials_.secret = credentials_.secret.text();
    credentials_.password = credentials_.password.text();
    if (!credentials_.user.empty() && credentials_.user != kDefaultUser) {
      // A name that no user can have must not be cut to one that some user has.
      greeting.user = ToName(IsUserName(credentials_.user) ? credentials_.user : " ");
      user_ = credentials_.user;
      user_password_ = credentials_.password.text();
      credentials_.password = PasswordKey(user_password_);
      credentials_.secret.clear();
    }
    greeting.service = static_cast<uint16_t>(purpose_.service);
    greeting.is_client = credentials_.is_client ? 1 : 0;
    greeting.lane = purpose_.lane;
  }
  if (side == Side::kNode || !user_.empty()) {
    greeting.nonce = exchange_.emplace().offer();
  } else {
    WEIR_CHECK(getentropy(greeting.nonce.data(), greeting.nonce.size()) == 0);
  }
  own_greeting_ = BytesOf(greeting);
}

std::string Handshake::TlsDemand() { return std::string(BytesOf(PreambleOf(/*tls=*/true))); }

void Handshake::OnSecured(std::string binding, bool peer_certified) {
  binding_ = std::move(binding);
  peer_certified_ = peer_certified;
}

std::string Handshake::opening() const {
  return std::string(BytesOf(PreambleOf(!binding_.empty(), versions_.highest))) + own_greeting_;
}

size_t Handshake::wanted() const {
  const size_t proofs = 2 * kProofSize + (seals_password() ? kPaddedPasswordSize : claim_size());
  const size_t verdict = 1 + kProofSize + claim_size();
  const size_t sizes[] = {sizeof(Preamble),    sizeof(Greeting), proofs,
                          kPaddedPasswordSize, verdict,          0};
  return sizes[static_cast<size_t>(step_)];
}

absl::StatusOr<std::string> Handshake::Next(std::string_view bytes) {
  WEIR_CHECK(step_ != Step::kDone);
  WEIR_CHECK(bytes.size() == wanted());
  if (step_ == Step::kPreamble) {
    WEIR_TRY(CheckPreamble(Front<Preamble>(bytes), !binding_.empty(), versions_));
    peer_version_ = Front<Preamble>(bytes).version;
    step_ = Step::kGreeting;
  } else if (step_ == Step::kGreeting) {
    step_ = side_ == Side::kCaller ? Step::kVerdict : Step::kProofs;
    return OnGreeting(bytes);
  } else if (step_ == Step::kProofs) {
    callers_claim_ = bytes.substr(2 * kProofSize, claim_size());
    nodes_claim_ = OwnClaim();
    outcome_ = Judge(bytes);
    const bool asks = outcome_ == Outcome::kOnlyHashKnown && !binding_.empty();
    step_ = asks ? Step::kPassword : Step::kDone;
    if (asks) return Verdict(/*service_offered=*/true);
  } else if (step_ == Step::kPassword) {
    const std::string password = UnpadPassword(bytes);
    proven_credential_ = PasswordKey(password);
    outcome_ = LogIn(PasswordDigest(password));
    step_ = Step::kDone;
  } else {
    nodes_claim_ = bytes.substr(1 + kProofSize);
    const std::string_view verdict = bytes.substr(0, 1 + kProofSize);
    if (IsFairRequestForPassword(verdict)) return PadPassword(std::exchange(user_password_, {}));
    WEIR_TRY(CheckVerdict(verdict));
    WEIR_TRY(peer().Judge());
    step_ = Step::kDone;
  }
  return "";
}

std::string Handshake::Proof(Side side, const std::string& credential) const {
  if (credential.empty()) return std::string(kProofSize, '\0');
  const char* label = side == Side::kCaller ? "weir caller" : "weir node";
  return Sign(credential, label + both_greetings_ + binding_ + callers_claim_ +
                              (side == Side::kNode ? nodes_claim_ : ""));
}

size_t Handshake::claim_size() const {
  return version_ >= kFirstClaimingVersion ? sizeof(Claim) : 0;
}

std::string Handshake::OwnClaim() const {
  const std::string text = credentials_.peer_check ? credentials_.peer_check->Claim() : "";
  Claim claim{.size = static_cast<uint8_t>(text.size())};
  WEIR_CHECK(text.copy(claim.text.data(), claim.text.size()) == text.size());
  return std::string(BytesOf(claim).substr(0, claim_size()));
}

JudgedPeer Handshake::peer() const {
  const bool listens = side_ == Side::kCaller;
  if (!listens && !trusted_) return {};
  const std::string& sent = listens ? nodes_claim_ : callers_claim_;
  return {credentials_.peer_check, sent.empty() ? "" : sent.substr(1, Front<Claim>(sent).size),
          listens};
}

bool Handshake::seals_password() const { return !user_.empty() && version_ <= kLastSealingVersion; }

std::string Handshake::SealingKey(const std::string& password_digest) const {
  const size_t peers_start = side_ == Side::kCaller ? sizeof(Greeting) : 0;
  const auto peer = Front<Greeting>(std::string_view(both_greetings_).substr(peers_start));
  return Sign(password_digest,
              "weir password" + both_greetings_ + binding_ + exchange_->SecretWith(peer.nonce));
}

absl::StatusOr<std::string> Handshake::OnGreeting(std::string_view greeting) {
  // Unlike the preamble, the greeting is covered by the proofs.
  const VersionSpan peer = Front<Greeting>(greeting).versions;
  version_ = std::min(peer.highest, versions_.highest);
  if (version_ < std::max(peer.lowest, versions_.lowest) || peer.highest != peer_version_) {
    return VersionMismatch(peer_version_, versions_.highest);
  }
  if (side_ == Side::kCaller) {
    both_greetings_ = own_greeting_ + std::string(greeting);
    // Before the proofs, so that a stranger's other credentials do not pass for a denial.
    WEIR_TRY(CheckIdentity());
    callers_claim_ = OwnClaim();
    if (!user_.empty()) return UsersProofs();
    return Proof(side_, credentials_.secret.text()) + Proof(side_, credentials_.password.text()) +
           callers_claim_;
  }
  both_greetings_ = std::string(greeting) + own_greeting_;
  const auto caller = Front<Greeting>(greeting);
  purpose_ = {static_cast<Service>(std::min<uint32_t>(caller.service, UINT8_MAX)), caller.lane};
  from_client_ = caller.is_client != 0;
  user_ = TextOf(caller.user);
  return "";
}

absl::Status Handshake::CheckIdentity() const {
  const auto caller = Front<Greeting>(both_greetings_);
  const auto node = Front<Greeting>(std::string_view(both_greetings_).substr(sizeof(Greeting)));
  if (caller.cluster != node.cluster) {
    if (node.cluster == Name{}) {
      return absl::UnavailableError("the node there has yet to hear of its cluster's memory nodes");
    }
    return absl::UnavailableError(
        fmt::format("the node there is {} of another cluster, {}, and not of {}",
                    Printable(TextOf(node.node)), Printable(TextOf(node.cluster)),
                    caller.cluster == Name{} ? "this new one" : Printable(TextOf(caller.cluster))));
  }
  if (caller.node == Name{} || caller.node == node.node) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("the node there is {}, and not {}",
                                            Printable(TextOf(node.node)),
                                            Printable(TextOf(caller.node))));
}

absl::StatusOr<std::string> Handshake::UsersProofs() {
  const std::string digest = PasswordDigest(user_password_);
  if (!seals_password()) {
    return Proof(side_, digest) + Proof(side_, credentials_.password.text()) + callers_claim_;
  }
  // Whoever has the hash can claim to be such a node, and would then unseal the password.
  if (binding_.empty()) {
    return absl::FailedPreconditionError(
        "the node runs Weir 0.4, to which a named user can log in only under TLS: upgrade the "
        "compute nodes first");
  }
  credentials_.password = digest;
  return Proof(side_, "") + Proof(side_, digest) +
         SealPassword(SealingKey(digest), std::exchange(user_password_, {}));
}

Handshake::Outcome Handshake::Judge(std::string_view proofs) {
  if (purpose_.service < Service::kOwner || purpose_.service > Service::kLease ||
      !CheckIdentity().ok()) {
    return Outcome::kNotOffered;
  }
  if (!user_.empty()) return JudgeUser(proofs);
  const std::string_view secret_proof = proofs.substr(0, kProofSize);
  const std::string_view password_proof = proofs.substr(kProofSize, kProofSize);
  const Secret& secret = credentials_.secret;
  const Secret& password = credentials_.password;
  if (!secret.empty() && !Absent(secret_proof)) {
    if (!binding_.empty() && !peer_certified_) return Outcome::kCertificateMissing;
    if (!Proves(secret_proof, secret.accepted())) return Outcome::kSecretWrong;
  } else if (!password.empty() && purpose_.service == Service::kOwner) {
    if (Absent(password_proof)) return Outcome::kPasswordMissing;
    if (!Proves(password_proof, password.accepted())) return Outcome::kPasswordWrong;
  } else if (!secret.empty()) {
    return Outcome::kSecretMissing;
  }
  trusted_ = secret.empty() || !Absent(secret_proof);
  return peer().Judge().ok() ? Outcome::kAdmitted : Outcome::kShutOut;
}

Handshake::Outcome Handshake::JudgeUser(std::string_view proofs) {
  if (purpose_.service != Service::kOwner) return Outcome::kSecretMissing;
  if (!credentials_.users) return Outcome::kUserWrong;
  const std::shared_ptr<const User> user = credentials_.users->Find(user_);
  const std::string_view second = proofs.substr(kProofSize, kProofSize);
  if (seals_password()) {
    if (!Proves(second, user->password_digests)) return Outcome::kUserWrong;
    return LogIn(PasswordDigest(
        UnsealPassword(SealingKey(proven_credential_), proofs.substr(2 * kProofSize))));
  }
  for (const auto& [digest, key] : user->password_key_by_digest) {
    if (Proves(second, {key})) return LogIn(digest);
  }
  return Proves(proofs.substr(0, kProofSize), user->password_digests) ? Outcome::kOnlyHashKnown
                                                                      : Outcome::kUserWrong;
}

Handshake::Outcome Handshake::LogIn(std::string password_digest) {
  login_ = Login::For(credentials_.users, user_, std::move(password_digest));
  return login_ ? Outcome::kAdmitted : Outcome::kUserWrong;
}

bool Handshake::Proves(std::string_view proof, const std::vector<std::string>& accepted) {
  for (const std::string& text : accepted) {
    if (SameSignature(proof, Proof(Side::kCaller, text))) proven_credential_ = text;
  }
  return !proven_credential_.empty();
}

absl::Status Handshake::admission() const { return Explain(outcome_); }

std::string Handshake::Verdict(bool service_offered) const {
  const bool withheld = outcome_ == Outcome::kAdmitted && !service_offered;
  const Outcome outcome = withheld ? Outcome::kNotOffered : outcome_;
  const bool refuses = outcome != Outcome::kAdmitted && outcome != Outcome::kOnlyHashKnown;
  return std::string(BytesOf(outcome)) + (refuses
                                              ? std::string(kProofSize + claim_size(), '\0')
                                              : Proof(side_, proven_credential_) + nodes_claim_);
}

// A certificate alone does not earn the password: the node must also prove that it has the hash.
bool Handshake::IsFairRequestForPassword(std::string_view verdict) const {
  return Front<Outcome>(verdict) == Outcome::kOnlyHashKnown && !binding_.empty() &&
         !user_password_.empty() &&
         SameSignature(verdict.substr(1), Proof(Side::kNode, PasswordDigest(user_password_)));
}

// A caller demands the best credential it has, or a client could pose as a node.
absl::Status Handshake::CheckVerdict(std::string_view verdict) const {
  WEIR_TRY(Explain(Front<Outcome>(verdict)));
  const bool by_secret = !credentials_.secret.empty();
  if (!by_secret && purpose_.service != Service::kOwner) return absl::OkStatus();
  const std::string credential = (by_secret ? credentials_.secret : credentials_.password).text();
  if (credential.empty() || SameSignature(verdict.substr(1), Proof(Side::kNode, credential))) {
    return absl::OkStatus();
  }
  const char* name = by_secret ? "cluster secret" : "password";
  return absl::UnauthenticatedError(
      fmt::format("a {} was given, but the node did not prove that it has it", name));
}

}  // namespace weir::io
