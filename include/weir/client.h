#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "weir/store.h"

namespace weir {

struct ClientOptions {
  // host:port of one or more compute nodes' native ports. The rest are learnt from them.
  std::vector<std::string> addresses;
  // Required: the `cluster_id` that `weir status --json` shows. Nodes of any other cluster count as
  // unreachable, so an address that has passed to one does no harm.
  std::string cluster_id;
  std::string password;
  // Turns TLS on: a PEM file with the authorities that signed the nodes' certificates. If a file
  // cannot be used, requests fail with kInvalid and the cause.
  std::string tls_ca_file;
  // The client's own certificate and its key, for nodes that demand one.
  std::string tls_cert_file;
  std::string tls_key_file;
  // One of the nodes' --users-file, whose password `password` then is.
  std::string user;
  Reserved reserved = {};
};

// An asynchronous client that sends each request straight to the key's owner. Requests leave, and
// callbacks run, only inside Poll(). Use one for each thread.
// Destroying it drops the callbacks that have not run.
//
// It belongs to the process that created it. In the child of a fork() its calls fail with kInvalid,
// and the callbacks of earlier calls run only in the parent.
class Client : public Store {
 public:
  // Never null. If the cluster's id is missing or malformed, or the process is out of descriptors,
  // the client's calls fail with kInvalid and the cause.
  static std::unique_ptr<Client> Create(ClientOptions options);

  // Sends what was issued, waits at most `timeout` for something to happen, and runs callbacks.
  virtual void Poll(std::chrono::nanoseconds timeout) = 0;
  // Polls until every callback has run.
  virtual void Drain() = 0;
};

}  // namespace weir
