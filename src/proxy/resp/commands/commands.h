#pragma once

#include <span>
#include <string_view>

#include "proxy/resp/commands/request.h"
#include "proxy/resp/commands/session.h"
#include "proxy/resp/syntax/parser.h"

namespace weir::resp {

// Runs one command as far as can be done without the store: fills in the request's plan or reply.
void Execute(Session& session, Words words, Request& request);
// Answers a command with an error, which also dooms an open transaction.
void Refuse(Session& session, std::string_view error, Request& request);
// The same for a command that was not read to its end. Its name is empty if unknown.
void RefuseUnread(Session& session, std::string_view name, std::string_view error,
                  Request& request);

// What a command's handler works with. Its arity and the sizes of its keys have been checked.
struct Call {
  Session& session;
  Words words;
  Request& request;

  Writer reply() const { return Writer(request.reply, session.protocol); }
  void Fail(std::string_view error) const { Refuse(session, error, request); }
  // For a command of one step.
  void PlanStep(const Operation& step, Part::Shape shape) const {
    request.plan.steps.push_back(step);
    request.plan.parts.push_back({shape});
  }
};

struct Command {
  enum Flag : uint8_t {
    kWrite = 1 << 0,
    kReadOnly = 1 << 1,
    kNoAuth = 1 << 2,     // Allowed before AUTH.
    kNoMulti = 1 << 3,    // Refused inside MULTI.
    kImmediate = 1 << 4,  // Not queued inside MULTI.
  };
  // Positions among the words. No keys if `first` is 0; up to the end if `last` is -1.
  struct Keys {
    int first = 0;
    int last = 0;
    int step = 0;
  };

  std::string_view name;
  void (*run)(const Call&);
  int arity;  // The number of words; if negative, the least number.
  Keys keys;
  uint8_t flags;
  std::string_view summary;
  // Words with spaces between, and brackets around those that are optional together.
  std::string_view arguments = {};
};

std::span<const Command> AllCommands();
const Command* FindCommand(std::string_view name);

// Compares without regard to the word's case. `name` is in lower case.
inline bool Is(std::string_view word, std::string_view name) {
  if (word.size() != name.size()) return false;
  for (size_t i = 0; i < word.size(); ++i) {
    if ((word[i] >= 'A' && word[i] <= 'Z' ? word[i] + ('a' - 'A') : word[i]) != name[i])
      return false;
  }
  return true;
}

}  // namespace weir::resp
