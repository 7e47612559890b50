#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/base/gauge.h"
#include "common/base/types.h"
#include "common/io/security/refused_file.h"

namespace weir::io {

// Whom this process trusts, and the certificate that it shows, if any. The files are read again
// when they have changed; until they make sense again, the old contents stay in use. Thread-safe.
class TlsContext {
 public:
  // All in PEM.
  struct Files {
    std::string ca;
    std::string cert;  // With any intermediate certificates after it.
    std::string key;
    // How messages name the three: {} stands for ca, cert or key.
    std::string flag_pattern = "--tls-{}-file";

    bool any() const { return !ca.empty() || !cert.empty() || !key.empty(); }
  };

  explicit TlsContext(Files files);
  // Null if no file is named. Unlike the constructor, it fails if they cannot be used, and has
  // renewals logged.
  static absl::StatusOr<std::shared_ptr<TlsContext>> Load(Files files);

  // From now on, accepts only a certificate with which a node at `host` could serve and call.
  absl::Status RequireNodeAt(const std::string& host);
  // The same for a proxy, whose host and whose clients' authorities are unknown.
  absl::Status RequireProxy();

  // May block on the files.
  absl::StatusOr<std::shared_ptr<SSL_CTX>> Current();

 private:
  absl::Status Reload();

  const Files files_;
  bool logs_ = false;
  std::mutex mutex_;
  std::string node_host_;
  bool serves_ = false;
  std::shared_ptr<SSL_CTX> current_;
  absl::Status trouble_;
  std::vector<int64_t> stamp_;  // Of the files, when they were last read.
  Instant next_look_;
  Gauge::Part expiry_;
  RefusedFile refusal_;
};

// Gives another library's client the trust, the certificate and the rules of `from`, which must
// last while the client connects.
void AdoptTls(SSL_CTX* to, SSL_CTX* from, const std::string& host);

// The peer's certificate must name this DNS name or IP address.
void ExpectHost(X509_VERIFY_PARAM* check, const std::string& host);

// Whether a connection's first bytes are those of a TLS handshake.
inline bool BeginsTls(std::string_view bytes) { return bytes.starts_with("\x16\x03"); }

// Why TLS has failed on this thread since the last call. Empty if it has not.
std::string TakeTlsError();

}  // namespace weir::io
