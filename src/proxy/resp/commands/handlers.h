#pragma once

#include "proxy/resp/commands/commands.h"

// The functions that the table of commands names.
namespace weir::resp::handlers {

// key_commands.cc
void Get(const Call& call);
void Set(const Call& call);
void Del(const Call& call);
void Exists(const Call& call);
void Type(const Call& call);
void Mget(const Call& call);
void Mset(const Call& call);
void MsetNx(const Call& call);
void SetNx(const Call& call);
void GetSet(const Call& call);
void GetDel(const Call& call);
void DelIfEq(const Call& call);
void DelEx(const Call& call);

// string_commands.cc
void Incr(const Call& call);
void Decr(const Call& call);
void IncrBy(const Call& call);
void DecrBy(const Call& call);
void AddBy(const Call& call);
void IncrByFloat(const Call& call);
void Append(const Call& call);
void SetRange(const Call& call);
void GetRange(const Call& call);
void Strlen(const Call& call);

// expiry_commands.cc
void SetEx(const Call& call);
void PsetEx(const Call& call);
void GetEx(const Call& call);
void Expire(const Call& call);
void Pexpire(const Call& call);
void ExpireAt(const Call& call);
void PexpireAt(const Call& call);
void Persist(const Call& call);
void Ttl(const Call& call);
void Pttl(const Call& call);
void ExpireTime(const Call& call);
void PexpireTime(const Call& call);

// Of SET and GETEX: EX, PX, EXAT or PXAT with a time, or else one bare word.
class ExpiryOption {
 public:
  // Moves `index` to the option's last word. False if there is none, or it is in conflict.
  bool Take(Words words, size_t& index, std::string_view bare_name);
  // False if it has failed the call.
  bool ApplyTo(const Call& call, Operation& step, Operation::Expiry bare) const;

 private:
  std::string_view name_;
  std::string_view time_;
};

// transaction_commands.cc
void Multi(const Call& call);
void Exec(const Call& call);
void Discard(const Call& call);
void Watch(const Call& call);
void Unwatch(const Call& call);

// scan_commands.cc
void Range(const Call& call);
void Scan(const Call& call);
void Keys(const Call& call);
void Dbsize(const Call& call);
void Snapshot(const Call& call);
void Feed(const Call& call);
void DelRange(const Call& call);
void FlushAll(const Call& call);

// session_commands.cc
void Auth(const Call& call);
void Hello(const Call& call);
void Client(const Call& call);
void Select(const Call& call);
void Reset(const Call& call);
void Quit(const Call& call);
void Ping(const Call& call);
void Echo(const Call& call);
void Time(const Call& call);

// load_commands.cc
void ClientList(const Call& call);
void ClientKill(const Call& call);
void Slowlog(const Call& call);
// Fails the call unless its user may see and end other users' connections.
bool CheckOperator(const Call& call);

// server_commands.cc
void Info(const Call& call);
void Config(const Call& call);
void Commands(const Call& call);

// The release of Redis whose replies these follow. Clients choose what to send by it.
inline constexpr std::string_view kRedisVersion = "7.0.0";

// Of SET and EXEC. kAlways if the word names none.
Operation::Condition ConditionNamed(std::string_view word);

void FailArity(const Call& call, std::string_view name);
void FailOption(const Call& call, std::string_view option);
void FailSubcommand(const Call& call);
// The watches that guard the transaction, which has come to its EXEC. Null if there are none.
// `conditions` are EXEC's own words, unless it was refused unread.
std::shared_ptr<WatchList> TakeWatches(Session& session, const Transaction& transaction,
                                       std::optional<Words> conditions);

}  // namespace weir::resp::handlers
