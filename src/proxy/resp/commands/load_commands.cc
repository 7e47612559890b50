// The commands by which an operator finds the cause of a load, and ends it.

#include <fmt/core.h>

#include "common/base/numbers.h"
#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

// Of CLIENT KILL. A connection must meet all that are set.
struct Filter {
  std::optional<int64_t> id;
  std::optional<std::string_view> address;
  std::optional<std::string_view> user;
  bool skips_caller = true;

  // False if the option is unknown, or its value is.
  bool Take(std::string_view option, std::string_view value) {
    if (Is(option, "id")) return (id = ParseInteger(value)).has_value();
    if (Is(option, "addr")) return (address = value).has_value();
    if (Is(option, "user")) return (user = value).has_value();
    if (Is(option, "type")) return Is(value, "normal");
    skips_caller = Is(value, "yes");
    return Is(option, "skipme") && (skips_caller || Is(value, "no"));
  }

  bool Selects(const ClientRecord& client) const {
    return id.value_or(client.id) == client.id && (!address || *address == client.address) &&
           (!user || *user == client.names().user);
  }
};

int64_t Kill(Session& caller, const Filter& filter) {
  int64_t count = 0;
  caller.options.clients->ForEach([&](ClientRecord& client) {
    if (!filter.Selects(client)) return;
    if (&client != &caller.record) {
      count += client.Kill() ? 1 : 0;
    } else if (!filter.skips_caller) {
      caller.quitting = true;
      ++count;
    }
  });
  return count;
}

void WriteEntry(Writer reply, const SlowLog::Entry& entry) {
  reply.Array(6);
  reply.Integer(entry.id);
  reply.Integer(entry.unix_seconds);
  reply.Integer(entry.wait / 1us);
  reply.Array(entry.words.size());
  for (const std::string& word : entry.words) reply.Bulk(word);
  reply.Bulk(entry.client_address);
  reply.Bulk(entry.client_name);
}

}  // namespace

bool CheckOperator(const Call& call) {
  if (call.session.login) call.Fail("NOPERM only the default user may run that command");
  return !call.session.login;
}

void ClientList(const Call& call) {
  if (!CheckOperator(call)) return;
  const Words options = call.words.subspan(2);
  std::vector<int64_t> ids;
  if (options.size() > 1 && Is(options[0], "id")) {
    for (const std::string_view word : options.subspan(1)) {
      const std::optional<int64_t> id = ParseInteger(word);
      if (!id) return call.Fail("ERR Invalid client ID");
      ids.push_back(*id);
    }
    std::ranges::sort(ids);
  } else if (!options.empty() &&
             (options.size() != 2 || !Is(options[0], "type") || !Is(options[1], "normal"))) {
    return FailOption(call, options[0]);
  }
  std::string text;
  call.session.options.clients->ForEach([&](const ClientRecord& client) {
    if (!client.killed() && (ids.empty() || std::ranges::binary_search(ids, client.id)))
      text += client.Describe(call.session.record.active_at());
  });
  call.reply().Verbatim(text);
}

void ClientKill(const Call& call) {
  if (!CheckOperator(call)) return;
  const Words words = call.words;
  if (words.size() == 3) {
    const int64_t count = Kill(call.session, {.address = words[2], .skips_caller = false});
    return count > 0 ? call.reply().Ok() : call.Fail("ERR No such client");
  }
  Filter filter;
  for (size_t i = 2; i < words.size(); i += 2) {
    if (i + 1 == words.size() || !filter.Take(words[i], words[i + 1]))
      return FailOption(call, words[i]);
  }
  call.reply().Integer(Kill(call.session, filter));
}

void Slowlog(const Call& call) {
  if (!CheckOperator(call)) return;
  const Words words = call.words;
  SlowLog& log = *call.session.options.slow_log;
  if (Is(words[1], "get") && words.size() <= 3) {
    const int64_t count = words.size() == 3 ? ParseInteger(words[2]).value_or(-2) : 10;
    if (count < -1) return call.Fail("ERR the count must be a whole number, or -1 for all");
    std::deque<SlowLog::Entry> entries = log.entries();
    entries.resize(std::min(entries.size(), static_cast<size_t>(count)));
    call.reply().Array(entries.size());
    for (const SlowLog::Entry& entry : entries) WriteEntry(call.reply(), entry);
  } else if (Is(words[1], "len") && words.size() == 2) {
    call.reply().Integer(std::ssize(log.entries()));
  } else if (Is(words[1], "reset") && words.size() == 2) {
    log.Clear();
    call.reply().Ok();
  } else {
    FailSubcommand(call);
  }
}

}  // namespace weir::resp::handlers
