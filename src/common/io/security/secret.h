#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <thread>
#include <vector>

namespace weir::io {

class TlsContext;
class Users;

// The cluster's secret or a password. Its holder proves one text, but may accept others too, so
// that it can be replaced without a stop. Copies share their contents. Thread-safe.
class Secret {
 public:
  Secret() = default;
  Secret(std::string text);
  Secret(const char* text) : Secret(std::string(text)) {}

  // The file's text, less the white space around it. A line that begins with "also:" starts another
  // text to accept. Empty if the path is.
  static absl::StatusOr<Secret> Read(std::string_view flag, const std::string& path);
  // May block on the file. While that is of no use, the old contents stay.
  void Reread() const;

  bool empty() const { return state_ == nullptr; }
  void clear() { state_.reset(); }
  std::string text() const;
  // Begins with text(), unless it is empty.
  std::vector<std::string> accepted() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

// A thread that rereads them twice a second.
std::jthread KeepRereading(std::vector<Secret> secrets, std::shared_ptr<Users> users,
                           std::shared_ptr<TlsContext> tls);

}  // namespace weir::io
