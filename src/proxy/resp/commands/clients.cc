#include "proxy/resp/commands/clients.h"

#include <fmt/core.h>

#include "proxy/resp/commands/commands.h"

namespace weir::resp {

void ClientRecord::set_name(std::string_view name) {
  const std::lock_guard lock(mutex_);
  names_.name = name;
}

void ClientRecord::set_user(std::string_view user) {
  const std::lock_guard lock(mutex_);
  names_.user = user;
}

ClientRecord::Names ClientRecord::names() const {
  const std::lock_guard lock(mutex_);
  return names_;
}

bool ClientRecord::Kill() {
  if (killed_.exchange(true)) return false;
  on_killed_();
  return true;
}

std::string ClientRecord::Describe(Instant now) const {
  const auto [name, user] = names();
  const Command* command = last_command_;
  return fmt::format(
      "id={} addr={} name={} age={} idle={} flags=N db=0 tot-mem={} cmd={} user={} "
      "tot-net-in={} tot-cmds={}\n",
      id, address, name, (now - opened) / 1s, (now - active_at()) / 1s, held_size_.load(),
      command != nullptr ? command->name : "NULL", user, received_size_.load(),
      command_count_.load());
}

void Clients::Add(ClientRecord& record) {
  const std::lock_guard lock(mutex_);
  records_[record.id] = &record;
}

void Clients::Remove(const ClientRecord& record) {
  const std::lock_guard lock(mutex_);
  records_.erase(record.id);
}

}  // namespace weir::resp
