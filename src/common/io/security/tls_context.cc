#include "common/io/security/tls_context.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/base/check.h"
#include "common/base/keys.h"
#include "common/io/disk/flag_file.h"
#include "common/io/security/openssl.h"

#ifdef __SANITIZE_THREAD__
// The system's OpenSSL is not instrumented, so the sanitizer would see its calls of memcmp() and
// free(), but not the atomics that order them.
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_suppressions() {
  return "called_from_lib:libcrypto.so.3\ncalled_from_lib:libssl.so.3\n";
}
#endif

namespace weir::io {
namespace {

constexpr size_t kFileSizeMax = 4 * kMiB;
constexpr Duration kLookPeriod = 1s;
// AES-128 comes first, as the cheapest. All have forward secrecy.
constexpr const char* kSuites13 =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
constexpr const char* kSuites12 = "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20";

Gauge expiry("weir_tls_certificate_expiry_timestamp_seconds",
             "When the certificates in a file stop working, since 1970. 0 without TLS.", "flag");

using Chain = Owned<STACK_OF(X509)>;

// OpenSSL's queue of errors says only that a certificate was rejected.
thread_local std::string rejection;

// Such as `"CN=a" is not valid: certificate has expired`.
std::string Fault(X509_STORE_CTX* check) {
  char subject[128] = "";
  if (const X509* certificate = X509_STORE_CTX_get_current_cert(check)) {
    X509_NAME_oneline(X509_get_subject_name(certificate), subject, sizeof subject);
  }
  const int error = X509_STORE_CTX_get_error(check);
  std::string cause = X509_verify_cert_error_string(error);
  if (error == X509_V_ERR_HOSTNAME_MISMATCH || error == X509_V_ERR_IP_ADDRESS_MISMATCH) {
    X509_VERIFY_PARAM* expected = X509_STORE_CTX_get0_param(check);
    const char* name = X509_VERIFY_PARAM_get0_host(expected, 0);
    char* address = name == nullptr ? X509_VERIFY_PARAM_get1_ip_asc(expected) : nullptr;
    cause = fmt::format("its subjectAltName does not name {}", name == nullptr ? address : name);
    OPENSSL_free(address);
  } else if (error == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY ||
             error == X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN ||
             error == X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT ||
             error == X509_V_ERR_CERT_SIGNATURE_FAILURE) {
    cause = "no authority in the CA file signed it";
  } else if (error == X509_V_ERR_INVALID_PURPOSE) {
    cause =
        "its extendedKeyUsage forbids this use; a node's or proxy's needs serverAuth and "
        "clientAuth";
  }
  return fmt::format("{} is not valid: {}", Printable(subject), cause);
}

int NoteRejection(int accepted, X509_STORE_CTX* check) {
  if (accepted == 0) rejection = "the peer's certificate " + Fault(check);
  return accepted;
}

void SetRules(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_ciphersuites(context, kSuites13);
  SSL_CTX_set_cipher_list(context, kSuites12);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, NoteRejection);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  // No session is resumed, so every connection's certificates are checked afresh.
  SSL_CTX_set_options(context,
                      SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

Chain::pointer Intermediates(SSL_CTX* context) {
  Chain::pointer chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  return chain;
}

int64_t ExpiryOf(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time);
}

// One of the three files.
class PemFile {
 public:
  PemFile(const TlsContext::Files& files, std::string_view kind, std::string path)
      : flag_(fmt::format(fmt::runtime(files.flag_pattern), kind)), path_(std::move(path)) {}

  const std::string& flag() const { return flag_; }
  std::string name() const { return flag_ + " " + path_; }
  absl::Status Complain(std::string_view cause) const {
    return absl::InvalidArgumentError(fmt::format("{} {}", name(), cause));
  }

  absl::StatusOr<Chain> ReadCertificates() {
    WEIR_TRY(Open(Secrecy::kPublic));
    Chain chain(sk_X509_new_null());
    while (X509* certificate = PEM_read_bio_X509(bio_.get(), nullptr, NoPassphrase, this)) {
      sk_X509_push(chain.get(), certificate);
    }
    if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
      return Complain("holds a damaged certificate");
    }
    if (sk_X509_num(chain.get()) == 0) return Complain("holds no certificate in PEM format");
    return chain;
  }

  absl::StatusOr<Owned<EVP_PKEY>> ReadKey() {
    WEIR_TRY(Open(Secrecy::kPrivate));
    Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(bio_.get(), nullptr, NoPassphrase, this));
    if (key) return key;
    if (!encrypted_) return Complain("holds no private key in PEM format");
    return Complain(
        fmt::format("is encrypted; make a plain copy with: openssl pkey -in {} -out NEW_FILE",
                    ShellWord(path_)));
  }

 private:
  // Without it, OpenSSL would ask at the terminal.
  static int NoPassphrase(char* /*buffer*/, int /*size*/, int /*writing*/, void* file) {
    static_cast<PemFile*>(file)->encrypted_ = true;
    return -1;
  }

  absl::Status Open(Secrecy secrecy) {
    auto text = ReadFlagFile(flag_, path_, secrecy, kFileSizeMax);
    WEIR_TRY(text.status());
    text_ = *std::move(text);
    bio_.reset(BIO_new_mem_buf(text_.data(), static_cast<int>(text_.size())));
    return absl::OkStatus();
  }

  const std::string flag_;
  const std::string path_;
  std::string text_;
  Owned<BIO> bio_;
  bool encrypted_ = false;
};

absl::Status Trust(SSL_CTX* context, PemFile& ca) {
  const auto authorities = ca.ReadCertificates();
  WEIR_TRY(authorities.status());
  for (int i = 0; i < sk_X509_num(authorities->get()); ++i) {
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), sk_X509_value(authorities->get(), i));
  }
  return absl::OkStatus();
}

absl::Status Show(SSL_CTX* context, PemFile& cert, PemFile& key) {
  const auto chain = cert.ReadCertificates();
  WEIR_TRY(chain.status());
  const auto private_key = key.ReadKey();
  WEIR_TRY(private_key.status());
  const Owned<X509> own(sk_X509_shift(chain->get()));
  if (X509_check_private_key(own.get(), private_key->get()) != 1) {
    return key.Complain("is not the key of " + cert.name());
  }
  if (ExpiryOf(own.get()) < std::time(nullptr)) return cert.Complain("has expired");
  ERR_clear_error();
  if (SSL_CTX_use_cert_and_key(context, own.get(), private_key->get(), chain->get(), 1) != 1) {
    return cert.Complain("cannot be used: " + TakeTlsError());
  }
  return absl::OkStatus();
}

// Some keys are valid in a certificate, but TLS cannot sign with them.
absl::Status TryHandshake(SSL_CTX* context, const PemFile& cert) {
  const Owned<SSL> caller(SSL_new(context));
  const Owned<SSL> server(SSL_new(context));
  BIO* callers_end = nullptr;
  BIO* servers_end = nullptr;
  WEIR_CHECK(BIO_new_bio_pair(&callers_end, 0, &servers_end, kFileSizeMax) == 1);
  SSL_set_bio(caller.get(), callers_end, callers_end);
  SSL_set_bio(server.get(), servers_end, servers_end);
  for (SSL* side : {caller.get(), server.get()}) SSL_set_verify(side, SSL_VERIFY_NONE, nullptr);
  ERR_clear_error();
  SSL_connect(caller.get());
  // Its first answer has the signature.
  if (SSL_get_error(server.get(), SSL_accept(server.get())) == SSL_ERROR_WANT_READ)
    return absl::OkStatus();
  return cert.Complain("has a kind of key that TLS cannot use; take RSA, Ed25519 or P-256");
}

// By OpenSSL's code.
using Faults = std::map<int, std::string>;

// Judges the process's own certificate as a peer with the same authorities would.
Faults FaultsOf(SSL_CTX* context, const char* use, const std::string& host) {
  const Owned<X509_STORE_CTX> check(X509_STORE_CTX_new());
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context),
                      SSL_CTX_get0_certificate(context), Intermediates(context));
  X509_STORE_CTX_set_default(check.get(), use);
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_PARTIAL_CHAIN);
  if (!host.empty()) ExpectHost(X509_STORE_CTX_get0_param(check.get()), host);
  Faults faults;
  X509_STORE_CTX_set_app_data(check.get(), &faults);
  X509_STORE_CTX_set_verify_cb(check.get(), [](int accepted, X509_STORE_CTX* step) {
    auto& found = *static_cast<Faults*>(X509_STORE_CTX_get_app_data(step));
    if (accepted == 0) found.emplace(X509_STORE_CTX_get_error(step), Fault(step));
    return 1;
  });
  if (X509_verify_cert(check.get()) != 1)
    faults.emplace(X509_STORE_CTX_get_error(check.get()), Fault(check.get()));
  return faults;
}

// Only a node knows that its peers trust what it does. Others may have an authority that their CA
// file lacks. So a proxy's renewal must merely be no worse than `old`, which is null at first, and
// the authority of one that only calls is left to its peers.
absl::Status CheckOwn(SSL_CTX* context, SSL_CTX* old, const PemFile& cert, bool serves,
                      const std::string& node_host) {
  std::vector<const char*> uses = {"ssl_client"};
  if (serves) uses.push_back("ssl_server");
  for (const char* use : uses) {
    for (const auto& [error, fault] : FaultsOf(context, use, node_host)) {
      const bool is_new = old != nullptr && !FaultsOf(old, use, node_host).contains(error);
      if (!node_host.empty() || error == X509_V_ERR_INVALID_PURPOSE ||
          (is_new && (serves || error == X509_V_ERR_CERT_NOT_YET_VALID))) {
        return cert.Complain("cannot be used: the certificate " + fault);
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Owned<SSL_CTX>> Build(const TlsContext::Files& files, const std::string& node_host,
                                     bool serves, SSL_CTX* old) {
  PemFile ca(files, "ca", files.ca);
  PemFile cert(files, "cert", files.cert);
  PemFile key(files, "key", files.key);
  if (files.ca.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "TLS needs {}, with the authority that signed the peers' certificates", ca.flag()));
  }
  const bool certified = !files.cert.empty() || !files.key.empty() || !node_host.empty();
  if (certified && (files.cert.empty() || files.key.empty())) {
    return absl::InvalidArgumentError(fmt::format("give both {} and {}", cert.flag(), key.flag()));
  }
  Owned<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  if (!context) return absl::InternalError("cannot set up TLS: " + TakeTlsError());
  SetRules(context.get());
  WEIR_TRY(Trust(context.get(), ca));
  if (!certified) return context;
  WEIR_TRY(Show(context.get(), cert, key));
  WEIR_TRY(TryHandshake(context.get(), cert));
  WEIR_TRY(CheckOwn(context.get(), old, cert, serves, node_host));
  return context;
}

// A chain ends with its first certificate to expire, and trust with the last authority.
Gauge::Levels Expiries(SSL_CTX* context, const TlsContext::Files& files) {
  Gauge::Levels ends;
  int64_t& trust_end = ends[PemFile(files, "ca", files.ca).flag()];
  const Chain authorities(X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context)));
  for (int i = 0; i < sk_X509_num(authorities.get()); ++i) {
    trust_end = std::max(trust_end, ExpiryOf(sk_X509_value(authorities.get(), i)));
  }
  const X509* own = SSL_CTX_get0_certificate(context);
  if (own == nullptr) return ends;
  int64_t& chain_end = ends[PemFile(files, "cert", files.cert).flag()] = ExpiryOf(own);
  for (int i = 0; i < sk_X509_num(Intermediates(context)); ++i) {
    chain_end = std::min(chain_end, ExpiryOf(sk_X509_value(Intermediates(context), i)));
  }
  return ends;
}

std::vector<int64_t> Stamp(const TlsContext::Files& files) {
  std::vector<int64_t> stamp;
  for (const std::string& path : {files.ca, files.cert, files.key}) {
    struct stat facts{};
    stat(path.c_str(), &facts);
    stamp.insert(stamp.end(), {static_cast<int64_t>(facts.st_ino), facts.st_size,
                               facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec});
  }
  return stamp;
}

}  // namespace

TlsContext::TlsContext(Files files) : files_(std::move(files)), expiry_(expiry) {}

absl::StatusOr<std::shared_ptr<TlsContext>> TlsContext::Load(Files files) {
  if (!files.any()) {
    // A label stays listed, at 0.
    Gauge::Part(expiry).SetAll({{PemFile(files, "cert", files.cert).flag(), 0}});
    return nullptr;
  }
  auto context = std::make_shared<TlsContext>(std::move(files));
  context->logs_ = true;
  WEIR_TRY(context->Current().status());
  return context;
}

absl::Status TlsContext::RequireNodeAt(const std::string& host) {
  const std::lock_guard lock(mutex_);
  node_host_ = host;
  serves_ = true;
  return Reload();
}

absl::Status TlsContext::RequireProxy() { return RequireNodeAt(""); }

absl::StatusOr<std::shared_ptr<SSL_CTX>> TlsContext::Current() {
  const std::lock_guard lock(mutex_);
  if (const Instant now = std::chrono::steady_clock::now(); now >= next_look_) {
    next_look_ = now + kLookPeriod;
    const bool changed = Stamp(files_) != stamp_;
    const bool renewal = logs_ && changed && current_ != nullptr;
    // A certificate that was not yet valid may be so by now.
    if (changed || !trouble_.ok()) Reload().IgnoreError();
    if (renewal && trouble_.ok()) {
      spdlog::info("read the renewed TLS files: {} {}", files_.ca, files_.cert);
    } else if (renewal) {
      spdlog::warn("keeping the old TLS files: {}", std::string(trouble_.message()));
    }
  }
  if (current_ == nullptr) return trouble_;
  return current_;
}

absl::Status TlsContext::Reload() {
  stamp_ = Stamp(files_);
  auto built = Build(files_, node_host_, serves_, current_.get());
  ERR_clear_error();
  trouble_ = built.status();
  refusal_.Set("TLS files", trouble_);
  WEIR_TRY(trouble_);
  current_ = *std::move(built);
  expiry_.SetAll(Expiries(current_.get(), files_));
  return absl::OkStatus();
}

void AdoptTls(SSL_CTX* to, SSL_CTX* from, const std::string& host) {
  SetRules(to);
  SSL_CTX_set1_cert_store(to, SSL_CTX_get_cert_store(from));
  ExpectHost(SSL_CTX_get0_param(to), host);
  if (SSL_CTX_get0_certificate(from) == nullptr) return;
  // For each connection, as `to` would keep an older certificate whose key is of another kind.
  const auto show = [](SSL* session, void* context) {
    auto* own = static_cast<SSL_CTX*>(context);
    return SSL_use_cert_and_key(session, SSL_CTX_get0_certificate(own),
                                SSL_CTX_get0_privatekey(own), Intermediates(own), 1);
  };
  SSL_CTX_set_cert_cb(to, show, from);
}

void ExpectHost(X509_VERIFY_PARAM* check, const std::string& host) {
  WEIR_CHECK(!host.empty());  // OpenSSL would then check no name.
  X509_VERIFY_PARAM_set_hostflags(
      check, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  if (X509_VERIFY_PARAM_set1_ip_asc(check, host.c_str()) == 1) return;
  WEIR_CHECK(X509_VERIFY_PARAM_set1_host(check, host.c_str(), 0) == 1);
}

std::string TakeTlsError() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (!rejection.empty() || error == 0) return std::exchange(rejection, {});
  const char* reason = ERR_reason_error_string(error);
  switch (ERR_GET_LIB(error) == ERR_LIB_SSL ? ERR_GET_REASON(error) : 0) {
    case SSL_R_SHUTDOWN_WHILE_IN_INIT:  // Only the aftermath of a handshake that broke off.
      return "";
    case SSL_R_WRONG_VERSION_NUMBER:
      return "the peer does not speak TLS";
    case SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE:
      return "the peer showed no certificate";
    case SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED:
      return "the peer demands a certificate, and none was given";
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return "the peer does not trust the authority that signed this side's certificate";
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return "the peer finds that this side's certificate has expired";
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
      return "the peer rejects this side's certificate, or the lack of one";
    default:
      return fmt::format("TLS failed: {}", reason == nullptr ? "unknown error" : reason);
  }
}

}  // namespace weir::io
