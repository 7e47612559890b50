// The commands by which clients and tools learn what they are talking to.

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/base/numbers.h"
#include "common/io/loop/resident.h"
#include "proxy/resp/commands/glob.h"
#include "proxy/resp/commands/handlers.h"

namespace weir::resp::handlers {
namespace {

using Pair = std::pair<std::string_view, std::string_view>;

// Redis's settings that tools ask for, with the values that come nearest to what Weir does.
constexpr Pair kSettings[] = {
    {"appendonly", "yes"}, {"databases", "1"}, {"maxmemory-policy", "noeviction"},
    {"save", ""},          {"timeout", "0"},
};

constexpr std::pair<Command::Flag, std::string_view> kFlagNames[] = {
    {Command::kWrite, "write"},
    {Command::kReadOnly, "readonly"},
    {Command::kNoAuth, "no_auth"},
    {Command::kNoMulti, "no_multi"},
};

void WritePairs(Writer reply, const std::vector<Pair>& pairs) {
  for (const auto& [name, value] : pairs) {
    reply.Bulk(name);
    reply.Bulk(value);
  }
}

void WriteKeySearch(Writer reply, std::string_view stage, std::string_view type,
                    std::initializer_list<std::pair<std::string_view, int>> numbers) {
  reply.Bulk(stage);
  reply.Map(2);
  WritePairs(reply, {{"type", type}});
  reply.Bulk("spec");
  reply.Map(numbers.size());
  for (const auto& [name, number] : numbers) {
    reply.Bulk(name);
    reply.Integer(number);
  }
}

void WriteKeySpecifications(Writer reply, const Command& command) {
  const auto [first, last, step] = command.keys;
  if (first == 0) return reply.Set(0);
  reply.Set(1);
  reply.Map(3);
  reply.Bulk("flags");
  reply.Set(1);
  reply.Simple(command.flags & Command::kWrite ? "RW" : "RO");
  WriteKeySearch(reply, "begin_search", "index", {{"index", first}});
  WriteKeySearch(reply, "find_keys", "range",
                 {{"lastkey", last < 0 ? last : last - first}, {"keystep", step}, {"limit", 0}});
}

void WriteCommandInfo(Writer reply, const Command* command) {
  if (command == nullptr) return reply.Null();
  reply.Array(10);
  reply.Bulk(command->name);
  reply.Integer(command->arity);
  const auto has = [&](const auto& flag) { return (command->flags & flag.first) != 0; };
  reply.Set(std::ranges::count_if(kFlagNames, has));
  for (const auto& flag : kFlagNames) {
    if (has(flag)) reply.Simple(flag.second);
  }
  reply.Integer(command->keys.first);
  reply.Integer(command->keys.last);
  reply.Integer(command->keys.step);
  reply.Set(0);  // Access control categories.
  reply.Set(0);  // Tips.
  WriteKeySpecifications(reply, *command);
  reply.Set(0);  // Subcommands.
}

// redis-cli shows these in its help, and as hints while a command is typed.
void WriteArguments(Writer reply, std::string_view rest) {
  std::vector<std::string_view> arguments;
  while (!rest.empty()) {
    arguments.push_back(rest.substr(0, rest.find(' ', rest[0] == '[' ? rest.find(']') : 0)));
    rest.remove_prefix(std::min(arguments.back().size() + 1, rest.size()));
  }
  reply.Array(arguments.size());
  for (const std::string_view argument : arguments) {
    const bool optional = argument[0] == '[';
    reply.Map(3);
    WritePairs(reply, {{"name", optional ? argument.substr(1, argument.size() - 2) : argument},
                       {"type", "string"}});
    reply.Bulk("flags");
    reply.Set(optional ? 1 : 0);
    if (optional) reply.Simple("optional");
  }
}

void WriteCommandDocs(Writer reply, std::vector<const Command*> commands) {
  std::erase(commands, nullptr);
  reply.Map(commands.size());
  for (const Command* command : commands) {
    reply.Bulk(command->name);
    reply.Map(4);
    WritePairs(reply, {{"summary", command->summary}, {"since", "0.1.0"}, {"group", "generic"}});
    reply.Bulk("arguments");
    WriteArguments(reply, command->arguments);
  }
}

// All of them if there are no names. Null stands for an unknown name.
std::vector<const Command*> CommandsNamed(Words names) {
  std::vector<const Command*> commands;
  for (const std::string_view name : names) commands.push_back(FindCommand(name));
  if (names.empty()) {
    for (const Command& command : AllCommands()) commands.push_back(&command);
  }
  return commands;
}

}  // namespace

void Info(const Call& call) {
  const std::pair<std::string_view, std::string> sections[] = {
      {"server", fmt::format("# Server\r\nredis_version:{}\r\nredis_mode:standalone\r\n"
                             "server_name:weir\r\nweir_version:{}\r\nnode_name:{}\r\n",
                             kRedisVersion, WEIR_VERSION, call.session.options.node_name)},
      {"clients", fmt::format("# Clients\r\nconnected_clients:{}\r\nblocked_clients:0\r\n",
                              ConnectionCount())},
      {"memory", fmt::format("# Memory\r\nused_memory:{}\r\n", io::ResidentBytes())},
      {"stats", fmt::format("# Stats\r\ntotal_connections_received:{}\r\n"
                            "total_commands_processed:{}\r\n",
                            AcceptedTotal(), CommandTotal())},
      {"persistence", "# Persistence\r\nloading:0\r\n"},
      {"replication", fmt::format("# Replication\r\nrole:{}\r\n",
                                  call.session.options.is_read_only() ? "slave" : "master")},
      {"cluster", "# Cluster\r\ncluster_enabled:0\r\n"},
  };
  const Words asked = call.words.subspan(1);
  std::string text;
  for (const auto& section : sections) {
    const auto selects = [&](std::string_view word) {
      return Is(word, section.first) || Is(word, "all") || Is(word, "default") ||
             Is(word, "everything");
    };
    if (asked.empty() || std::ranges::any_of(asked, selects)) {
      text += (text.empty() ? "" : "\r\n") + section.second;
    }
  }
  call.reply().Verbatim(text);
}

void Config(const Call& call) {
  constexpr std::string_view kSlowerThan = "slowlog-log-slower-than";
  SlowLog& slow_log = *call.session.options.slow_log;
  if (Is(call.words[1], "set") && call.words.size() == 4 && Is(call.words[2], kSlowerThan)) {
    if (!CheckOperator(call)) return;
    const std::optional<int64_t> threshold_us = ParseInteger(call.words[3]);
    if (!threshold_us) return call.Fail(fmt::format("ERR {}", kNotAnInteger));
    slow_log.set_threshold_us(*threshold_us);
    return call.reply().Ok();
  }
  if (!Is(call.words[1], "get") || call.words.size() < 3) return FailSubcommand(call);
  size_t size = 0;
  for (const std::string_view pattern : call.words.subspan(2)) size += pattern.size();
  if (size > kKeySizeMax) return call.Fail("ERR the patterns are limited to 4 KiB together");
  const std::string threshold = std::to_string(slow_log.threshold_us());
  std::vector<Pair> settings(std::begin(kSettings), std::end(kSettings));
  settings.emplace_back(kSlowerThan, threshold);
  std::vector<Pair> found;
  for (const Pair& setting : settings) {
    const auto selects = [&](std::string_view pattern) {
      return GlobMatches(absl::AsciiStrToLower(std::string(pattern)), setting.first);
    };
    if (std::ranges::any_of(call.words.subspan(2), selects)) found.push_back(setting);
  }
  call.reply().Map(found.size());
  WritePairs(call.reply(), found);
}

void Commands(const Call& call) {
  const Words words = call.words;
  const auto commands = CommandsNamed(words.size() > 2 ? words.subspan(2) : Words());
  if (words.size() == 1 || Is(words[1], "info")) {
    call.reply().Array(commands.size());
    for (const Command* command : commands) WriteCommandInfo(call.reply(), command);
  } else if (Is(words[1], "docs")) {
    WriteCommandDocs(call.reply(), commands);
  } else if (Is(words[1], "count") && words.size() == 2) {
    call.reply().Integer(static_cast<int64_t>(commands.size()));
  } else {
    FailSubcommand(call);
  }
}

}  // namespace weir::resp::handlers
