#pragma once

#include "compute/owner/lane.h"

namespace weir::owner {

// Passes this node's contacts with the memory nodes on to proxies: see wire::Vouch.
class Vouchers {
 public:
  explicit Vouchers(Lane& lane) : lane_(lane) {}

  void Serve(rpc::ReplyTo to, const wire::Vouch& request) {
    AwaitContact(to, lane_.loop.ExactNow(), request.at_once);
  }

 private:
  static constexpr size_t kWaitingCountMax = 4096;

  void AwaitContact(rpc::ReplyTo to, Instant asked, bool at_once) {
    if (waiting_count_ == kWaitingCountMax) {
      return lane_.server.Fail(to, rpc::Code::kBusy, "too many proxies are waiting for a lease");
    }
    ++waiting_count_;
    auto answer = [this, to, asked](const auto& contact) {
      --waiting_count_;
      Answer(to, asked, contact);
    };
    lane_.lease_holder.AwaitContact(lane_.loop, at_once, lifetime_.Guard(answer));
  }

  // The proxy may share this machine, and must not take a clock that stood still for a witness.
  void Answer(rpc::ReplyTo to, Instant asked, const std::optional<lease::Contact>& contact) {
    if (!contact || asked < lane_.lease_holder.lease_periods().confirmed())
      return lane_.server.Reply(to, ReplyFor(asked, contact));
    // By then this contact is a round trip older, which would come off the proxy's lease.
    lane_.key_uses.AwaitWitnesses(
        {to, kKiB, [=, this] { AwaitContact(to, asked, /*at_once=*/true); }});
  }

  wire::Vouch::Reply ReplyFor(Instant asked, const std::optional<lease::Contact>& contact) const {
    if (!contact) return {};
    const lease::Clock clock = lane_.key_uses.clock();
    std::optional<Fixed64> informed;
    if (!contact->unreached.empty() && contact->informed_at > Instant::min())
      informed = clock.At(contact->informed_at);
    return {.in_touch = true,
            .asked = clock.At(asked),
            .contact = clock.At(contact->at),
            .answered = clock.Read(),
            .unreached = contact->unreached,
            .stranded = contact->stranded,
            .informed = {informed},
            .role = {lane_.directory.role()}};
  }

  Lane& lane_;
  size_t waiting_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir::owner
