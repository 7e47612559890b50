#include "proxy/resp/commands/commands.h"

#include <fmt/core.h>

#include "common/base/keys.h"
#include "common/io/disk/flag_file.h"
#include "proxy/resp/commands/handlers.h"
#include "proxy/resp/commands/permissions.h"

namespace weir::resp {
namespace {

using enum Command::Flag;
using namespace handlers;

// Charged for each queued word, so that very many tiny ones also reach a transaction's limit.
constexpr size_t kWordOverhead = 16;

constexpr Command::Keys kNoKeys = {};
constexpr Command::Keys kOneKey = {1, 1, 1};
constexpr Command::Keys kAllKeys = {1, -1, 1};
constexpr Command::Keys kPairs = {1, -1, 2};

// Searched from the top, so the most frequent come first.
constexpr Command kCommands[] = {
    {"get", Get, 2, kOneKey, kReadOnly, "Read a key", "key"},
    {"set", Set, -3, kOneKey, kWrite, "Write a key, perhaps on a condition",
     "key value [NX|XX|IFEQ old|IFNE old] [GET] "
     "[EX seconds|PX milliseconds|EXAT time|PXAT time|KEEPTTL]"},
    {"del", Del, -2, kAllKeys, kWrite, "Remove keys", "key [key ...]"},
    {"range", Range, -3, kNoKeys, kReadOnly | kNoMulti, "Read an interval of keys in order",
     "start end [LIMIT count] [REV] [AT id]"},
    {"exists", Exists, -2, kAllKeys, kReadOnly, "Count the keys that are present", "key [key ...]"},
    {"mget", Mget, -2, kAllKeys, kReadOnly, "Read keys from one snapshot", "key [key ...]"},
    {"mset", Mset, -3, kPairs, kWrite, "Write keys atomically", "key value [key value ...]"},
    {"multi", Multi, 1, kNoKeys, kImmediate, "Start a transaction"},
    {"exec", Exec, -1, kNoKeys, kImmediate, "Apply the transaction, perhaps on conditions",
     "[IFEQ key value|IFNE key value|IFGE key n|IFLE key n|NX key|XX key ...] [WHY]"},
    {"incr", Incr, 2, kOneKey, kWrite, "Add 1 to an integer", "key"},
    {"incrby", IncrBy, 3, kOneKey, kWrite, "Add to an integer", "key amount"},
    {"addby", AddBy, -3, kOneKey, kWrite, "Add to an integer, perhaps with a floor",
     "key amount [MIN floor]"},
    {"decr", Decr, 2, kOneKey, kWrite, "Subtract 1 from an integer", "key"},
    {"decrby", DecrBy, 3, kOneKey, kWrite, "Subtract from an integer", "key amount"},
    {"watch", Watch, -2, kAllKeys, kImmediate, "Make the next EXEC fail if a key changes",
     "key [key ...]"},
    {"unwatch", Unwatch, 1, kNoKeys, 0, "Forget the watched keys"},
    {"setnx", SetNx, 3, kOneKey, kWrite, "Write a key if it is absent", "key value"},
    {"msetnx", MsetNx, -3, kPairs, kWrite, "Write keys if all are absent",
     "key value [key value ...]"},
    {"getset", GetSet, 3, kOneKey, kWrite, "Write a key, and return its old value", "key value"},
    {"getdel", GetDel, 2, kOneKey, kWrite, "Remove a key, and return its value", "key"},
    {"delex", DelEx, -2, kOneKey, kWrite, "Remove a key, or only if it has that value",
     "key [IFEQ value]"},
    {"delifeq", DelIfEq, 3, kOneKey, kWrite, "Remove a key if it has that value", "key value"},
    {"incrbyfloat", IncrByFloat, 3, kOneKey, kWrite, "Add to a floating-point number",
     "key amount"},
    {"append", Append, 3, kOneKey, kWrite, "Add bytes to the end of a value", "key value"},
    {"setrange", SetRange, 4, kOneKey, kWrite, "Overwrite part of a value", "key offset value"},
    {"getrange", GetRange, 4, kOneKey, kReadOnly, "Read part of a value", "key first last"},
    {"setex", SetEx, 4, kOneKey, kWrite, "Write a key that expires", "key seconds value"},
    {"psetex", PsetEx, 4, kOneKey, kWrite, "Write a key that expires", "key milliseconds value"},
    {"getex", GetEx, -2, kOneKey, kWrite, "Read a key, and change when it expires",
     "key [EX seconds|PX milliseconds|EXAT time|PXAT time|PERSIST]"},
    {"expire", Expire, -3, kOneKey, kWrite, "Make a key expire", "key seconds [NX|XX|GT|LT]"},
    {"pexpire", Pexpire, -3, kOneKey, kWrite, "Make a key expire",
     "key milliseconds [NX|XX|GT|LT]"},
    {"expireat", ExpireAt, -3, kOneKey, kWrite, "Make a key expire at a Unix time",
     "key seconds [NX|XX|GT|LT]"},
    {"pexpireat", PexpireAt, -3, kOneKey, kWrite, "Make a key expire at a Unix time",
     "key milliseconds [NX|XX|GT|LT]"},
    {"persist", Persist, 2, kOneKey, kWrite, "Keep a key from expiring", "key"},
    {"ttl", Ttl, 2, kOneKey, kReadOnly, "Say in how many seconds a key expires", "key"},
    {"pttl", Pttl, 2, kOneKey, kReadOnly, "Say in how many milliseconds a key expires", "key"},
    {"expiretime", ExpireTime, 2, kOneKey, kReadOnly, "Say when a key expires, in seconds", "key"},
    {"pexpiretime", PexpireTime, 2, kOneKey, kReadOnly, "Say when a key expires, in milliseconds",
     "key"},
    {"delrange", DelRange, 3, kNoKeys, kWrite | kNoMulti, "Remove an interval of keys",
     "start end"},
    {"flushall", FlushAll, -1, kNoKeys, kWrite | kNoMulti, "Remove all keys, if that is allowed",
     "[ASYNC|SYNC]"},
    {"flushdb", FlushAll, -1, kNoKeys, kWrite | kNoMulti, "The same as FLUSHALL", "[ASYNC|SYNC]"},
    {"discard", Discard, 1, kNoKeys, kImmediate, "Drop the transaction"},
    {"scan", Scan, -2, kNoKeys, kReadOnly | kNoMulti, "List keys a page at a time",
     "cursor [MATCH pattern] [COUNT count] [TYPE type]"},
    {"snapshot", Snapshot, -2, kNoKeys, kReadOnly | kNoMulti, "Open or close a lasting snapshot",
     "OPEN|CLOSE [start end] [TTL seconds] [id]"},
    {"feed", Feed, -2, kNoKeys, kReadOnly | kNoMulti, "Follow the changes to an interval of keys",
     "OPEN|READ [start end] [AT id] [cursor] [UNTIL cursor] [LIMIT count] [BLOCK milliseconds] "
     "[WITHTIMES]"},
    {"type", Type, 2, kOneKey, kReadOnly, "Say string if the key is present, else none", "key"},
    {"strlen", Strlen, 2, kOneKey, kReadOnly, "Measure a value", "key"},
    {"unlink", Del, -2, kAllKeys, kWrite, "The same as DEL", "key [key ...]"},
    {"keys", Keys, 2, kNoKeys, kReadOnly | kNoMulti, "List the keys of a small prefix or store",
     "pattern"},
    {"dbsize", Dbsize, 1, kNoKeys, kReadOnly | kNoMulti, "Count the keys of a small store"},
    {"ping", Ping, -1, kNoKeys, 0, "Check the connection", "[text]"},
    {"echo", Echo, 2, kNoKeys, 0, "Return the argument", "text"},
    {"time", Time, 1, kNoKeys, 0, "Read the node's clock"},
    {"auth", Auth, -2, kNoKeys, kNoAuth | kNoMulti, "Give the password", "[user] password"},
    {"hello", Hello, -1, kNoKeys, kNoAuth | kNoMulti, "Choose the protocol's version",
     "[version] [AUTH user password] [SETNAME name]"},
    {"client", Client, -2, kNoKeys, kNoMulti, "Name, list or close connections"},
    {"slowlog", Slowlog, -2, kNoKeys, kNoMulti, "List the commands that waited long",
     "GET|LEN|RESET [count]"},
    {"select", Select, 2, kNoKeys, 0, "Choose database 0, the only one", "index"},
    {"reset", Reset, 1, kNoKeys, kNoAuth | kImmediate, "Make the connection as new"},
    {"quit", Quit, -1, kNoKeys, kNoAuth | kImmediate, "Close the connection"},
    {"info", Info, -1, kNoKeys, 0, "Describe the node", "[section ...]"},
    {"config", Config, -2, kNoKeys, kNoMulti, "Read the settings that Redis tools ask for"},
    {"command", Commands, -1, kNoKeys, kNoMulti, "Describe the commands"},
};

bool HasArity(const Command& command, Words words) {
  const auto count = static_cast<int>(words.size());
  return command.arity < 0 ? count >= -command.arity : count == command.arity;
}

bool KeysFit(const Command::Keys& keys, Words words) {
  if (keys.first == 0) return true;
  const size_t last = keys.last < 0 ? words.size() - 1 : keys.last;
  for (size_t i = keys.first; i <= last; i += keys.step) {
    if (words[i].size() > kKeySizeMax) return false;
  }
  return true;
}

void FailUnknown(const Call& call) {
  // A web page can make a browser send a form to a local port, with commands as its body.
  if (Is(call.words[0], "post") || Is(call.words[0], "host:")) call.session.quitting = true;
  call.Fail(fmt::format("ERR unknown command {}", Printable(call.words[0])));
}

// Runs the command on a lasting copy of its words, and moves the result to the transaction.
void Enqueue(const Command& command, const Call& call) {
  Transaction& transaction = *call.session.transaction;
  if (command.flags & kNoMulti) {
    return call.Fail(fmt::format("ERR '{}' is not allowed inside MULTI", command.name));
  }
  for (const std::string_view word : call.words) transaction.size += kWordOverhead + word.size();
  if (transaction.size > kTransactionSizeMax) {
    return call.Fail("ERR a transaction is limited to 8 MiB");
  }
  Plan& plan = transaction.plan;
  const std::vector<std::string_view> kept = plan.Keep(call.words);
  Request& request = call.request;
  command.run({call.session, kept, request});
  // Also if it is not permitted: the transaction is then doomed, but a resend is known by these.
  transaction.outline.Add(command.name, call.words.subspan(1));
  plan.steps.insert(plan.steps.end(), request.plan.steps.begin(), request.plan.steps.end());
  if (call.session.login) CheckPermission(call);
  if (request.reply.view().starts_with('-')) return;

  if (request.plan.empty()) {
    plan.parts.push_back({Part::Shape::kLiteral, request.reply.size()});
    plan.literals += request.reply.view();
    transaction.size += request.reply.size();
  } else {
    plan.parts.push_back(request.plan.parts.front());
  }
  request.plan.Clear();
  request.reply.Clear();
  call.reply().Simple("QUEUED");
}

void Run(const Command& command, const Call& call) {
  const Session& session = call.session;
  if (!session.authenticated && !(command.flags & kNoAuth)) {
    return call.Fail("NOAUTH Authentication required.");
  }
  if (!HasArity(command, call.words)) return FailArity(call, command.name);
  if (!KeysFit(command.keys, call.words)) return call.Fail("ERR a key is limited to 4 KiB");
  if (session.transaction && !(command.flags & kImmediate)) return Enqueue(command, call);
  command.run(call);
  if (session.login) CheckPermission(call);
  LogIfRangeDelete(call);
}

void DoomWatches(Session& session) {
  if (!session.watches) session.watches = std::make_shared<WatchList>();
  session.watches->Doom();
}

}  // namespace

std::span<const Command> AllCommands() { return kCommands; }

const Command* FindCommand(std::string_view name) {
  // A file of commands may begin with one. Were its MULTI unknown, the rest would run unguarded.
  if (name.starts_with('\xef')) io::RemoveByteOrderMark(name).IgnoreError();
  for (const Command& command : kCommands) {
    if (Is(name, command.name)) return &command;
  }
  return nullptr;
}

void Execute(Session& session, Words words, Request& request) {
  const Call call = {session, words, request};
  request.protocol = session.protocol;
  const Command* command = FindCommand(words[0]);
  session.record.OnCommand(command);
  if (command == nullptr) return FailUnknown(call);
  request.command = command - kCommands;
  Run(*command, call);
  if (command->run != Watch) {
    if (session.watches) session.watches->EndRound();
  } else if (request.plan.empty()) {
    DoomWatches(session);
  }
}

void RefuseUnread(Session& session, std::string_view name, std::string_view error,
                  Request& request) {
  if (Is(name, "watch")) DoomWatches(session);
  if (Is(name, "exec") && session.transaction) {
    handlers::TakeWatches(session, *session.transaction, std::nullopt);
    session.transaction.reset();
  } else if (session.transaction) {
    const Command* command = FindCommand(name);
    session.transaction->outline.AddUnread(command != nullptr ? command->name : "");
  }
  Refuse(session, error, request);
}

void Refuse(Session& session, std::string_view error, Request& request) {
  if (session.transaction) {
    session.transaction->doomed = true;
    session.transaction->invalid |= !error.starts_with("BUSY") && !error.starts_with("NOPERM");
  }
  request.plan.Clear();
  request.writer().Error(error);
}

void handlers::FailArity(const Call& call, std::string_view name) {
  call.Fail(fmt::format("ERR wrong number of arguments for '{}' command", name));
}

void handlers::FailOption(const Call& call, std::string_view option) {
  call.Fail(fmt::format("ERR syntax error: option {} is unsupported, incomplete or in conflict",
                        Printable(option)));
}

void handlers::FailSubcommand(const Call& call) {
  call.Fail(fmt::format("ERR unknown subcommand or wrong number of arguments for {}",
                        Printable(call.words[1])));
}

}  // namespace weir::resp
