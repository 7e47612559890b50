#include "commands/cli/command_line.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "commands/cli/config_file.h"
#include "commands/cli/help.h"
#include "commands/cli/names.h"
#include "commands/cli/values.h"
#include "common/base/check.h"
#include "common/base/units.h"

// CLI11 holds the commands and their flags, checks and stores values, and runs the command. The
// words are read here, because its parser would quote a password back, and complain of a missing
// flag before a mistyped one.
namespace weir::cli {
namespace {

namespace fs = std::filesystem;
using Words = std::span<const std::string>;

absl::Status Refusal(const std::string& cause) { return absl::InvalidArgumentError(cause); }

const std::string& TakeWord(Words& words) { return std::exchange(words, words.subspan(1)).front(); }

bool LooksLikeFlag(const std::string& word) {
  const size_t letter = word.find_first_not_of('-');
  return (letter == 1 || letter == 2) && absl::ascii_isalpha(word[letter]);
}

bool ValueFollows(Words words) {
  return !words.empty() && !LooksLikeFlag(words.front()) && words.front() != "--";
}

class CommandLine {
 public:
  explicit CommandLine(CLI::App& app) : app_(app), command_(&app) {}

  absl::Status Run(Words words) {
    const bool help = !words.empty() && words.front() == "help";
    if (help) TakeWord(words);
    while (!words.empty() && !*command_->get_help_ptr()) WEIR_TRY(ReadWord(words));
    if (*app_.get_version_ptr()) {
      fmt::print("{}\n", app_.version());
    } else if (help || *command_->get_help_ptr() || !CommandsIn(*command_).empty()) {
      fmt::print("{}", HelpOf(*command_));
    } else {
      const CLI::Option& config = *FindFlag(*command_, "config");
      if (config) WEIR_TRY(ApplyConfig(config.results().front()));
      return RunCommand();
    }
    return absl::OkStatus();
  }

 private:
  absl::Status ReadWord(Words& words) {
    const std::string& word = TakeWord(words);
    if (!flags_ended_ && word == "--") {
      flags_ended_ = true;
      return absl::OkStatus();
    }
    if (!flags_ended_ && LooksLikeFlag(word)) return ReadFlag(word, words);
    if (const std::vector<CLI::App*> commands = CommandsIn(*command_); !commands.empty()) {
      const auto found = std::ranges::find(commands, word, &CLI::App::get_name);
      if (found == commands.end()) return Refusal(UnknownCommand(*command_, word));
      command_ = *found;
      path_.push_back(word);
      return absl::OkStatus();
    }
    CLI::Option* argument = NextArgument();
    return argument != nullptr ? Give(*argument, word) : Refusal(UnexpectedWord(*command_, word));
  }

  CLI::Option* NextArgument() const {
    const std::vector<CLI::Option*> open = command_->get_options(
        [](CLI::Option* one) { return one->get_positional() && (!*one || IsList(*one)); });
    return open.empty() ? nullptr : open.front();
  }

  absl::Status ReadFlag(const std::string& word, Words& words) {
    const size_t equals = word.find('=');
    const std::string name = PlainName(word.substr(0, equals));
    CLI::Option* option = FindFlag(*command_, name);
    if (option == nullptr) return Refusal(UnknownFlag(*command_, name, "--"));
    if (*option && !IsSwitch(*option) && !IsList(*option)) {
      return Refusal(NameOf(*option) + " is given twice");
    }
    if (equals != word.npos) return GiveWords(*option, word.substr(equals + 1), words);
    if (!TakesNextWord(*option, words)) return GiveNothing(*option);
    do {
      const std::string& value = TakeWord(words);
      WEIR_TRY(GiveWords(*option, value, words));
    } while (option->get_allow_extra_args() && ValueFollows(words));
    return absl::OkStatus();
  }

  // A value that is required may start with a dash, unless it is one of the command's flags.
  bool TakesNextWord(const CLI::Option& option, Words words) const {
    if (IsSwitch(option) || words.empty()) return false;
    if (!NeedsValue(option)) return ValueFollows(words);
    return !words.front().starts_with("--") || !FindFlag(*command_, PlainName(words.front()));
  }

  absl::Status GiveWords(CLI::Option& option, std::string value, Words& words) const {
    while (ValueFollows(words) && Continues(option, value, words.front())) {
      value += " " + TakeWord(words);
    }
    return Give(option, value);
  }

  // As in `64 MiB`, `1h 30m` and `a, b`.
  bool Continues(const CLI::Option& option, const std::string& value,
                 const std::string& word) const {
    if (option.get_delimiter() == ',') return value.ends_with(',');
    const std::string type = TypeOf(option);
    if (type != "SIZE" && type != "TIME") return false;
    if (NextArgument() == nullptr) return true;
    const std::string both = value + " " + word;
    return value.find_first_not_of("0123456789.") == value.npos &&
           (type == "SIZE" ? ParseSize(both).ok() : ParseDuration(both).ok());
  }

  absl::Status ApplyConfig(const std::string& path) {
    const auto lines = ReadConfig(path);
    WEIR_TRY(lines.status());
    std::error_code ignored;
    const fs::path base = fs::is_regular_file(path, ignored) ? fs::path(path).parent_path() : "";
    const bool borrowed = !IsStrict() && std::ranges::any_of(*lines, [&](const ConfigLine& line) {
      return FindFlag(*command_, line.name) == nullptr;
    });
    for (const ConfigLine& line : *lines) {
      // These are where the node listens. A command's flags of those names mean something else.
      if (borrowed && (line.name == "resp" || line.name == "metrics")) continue;
      const absl::Status status = ApplyLine(line, base);
      if (!status.ok()) return Refusal(line.origin + ": " + std::string(status.message()));
    }
    return absl::OkStatus();
  }

  bool IsStrict() const {
    return command_->get_allow_config_extras() == CLI::config_extras_mode::error;
  }

  absl::Status ApplyLine(const ConfigLine& line, const fs::path& base) {
    CLI::Option* option = FindFlag(*command_, line.name);
    if (option == nullptr) {
      const bool known = !CommandsWithFlag(app_, line.name).empty();
      if (known && !IsStrict()) return absl::OkStatus();
      // A lone word may be a password, in a file that was named by mistake.
      return Refusal(line.value.empty() && !known
                         ? "a line must have the form name = value" + NearFlag(*command_, line.name)
                         : UnknownFlag(*command_, line.name, ""));
    }
    if (!option->get_configurable()) return Refusal(line.name + " works only on the command line");
    const auto [first, is_first] = first_lines_.emplace(option, line.origin);
    if (!is_first && !IsList(*option)) {
      return Refusal(fmt::format("{} is set already, at {}", line.name, first->second));
    }
    const auto on_command_line = [&](CLI::Option* one) { return *one && !origins_.contains(one); };
    if (on_command_line(option) || std::ranges::any_of(option->get_excludes(), on_command_line)) {
      return absl::OkStatus();
    }
    origins_.emplace(option, line.origin);
    if (line.value.empty()) {
      WEIR_TRY(GiveNothing(*option));
      return Store(*option);
    }
    const bool several = option->get_allow_extra_args();
    for (const std::string& value :
         several ? ListItems(line.value) : std::vector{Unquoted(line.value)}) {
      WEIR_TRY(Give(*option, value, base));
    }
    return Store(*option);
  }

  absl::Status RunCommand() {
    for (CLI::Option* option : command_->get_options()) {
      if (*option && !origins_.contains(option)) WEIR_TRY(Store(*option));
    }
    try {
      app_.parse(std::vector(path_.rbegin(), path_.rend()));
      return absl::OkStatus();
    } catch (const CLI::RequiredError&) {
      return Refusal(MissingFlags(*command_));
    } catch (const CLI::ParseError& error) {
      return Refusal(WithOrigins(error.what()));
    }
  }

  // Says where the file set the flags that a message names.
  std::string WithOrigins(const std::string& message) const {
    const std::string words = absl::StrReplaceAll(message, {{",", " "}, {":", " "}}) + " ";
    std::string notes;
    for (CLI::Option* option : command_->get_options()) {
      const auto origin = origins_.find(option);
      if (origin == origins_.end() || words.find(NameOf(*option) + " ") == words.npos) continue;
      notes += fmt::format("\n  {} is set at {}", option->get_single_name(), origin->second);
    }
    return message + notes;
  }

  CLI::App& app_;
  CLI::App* command_;
  std::vector<std::string> path_;  // The words that lead to `command_`.
  bool flags_ended_ = false;
  std::map<CLI::Option*, std::string> first_lines_;  // Of all that the file names.
  std::map<CLI::Option*, std::string> origins_;      // Of those that took their value from it.
};

}  // namespace

absl::Status RunCommandLine(CLI::App& app, std::span<const std::string> words) {
  for (CLI::App* command : RunnableCommands(app)) {
    command->add_option("--config", "A file of lines `name = value`, for the flags not given here")
        ->type_name("FILE")
        ->group("Options")
        ->configurable(false);
  }
  return CommandLine(app).Run(words);
}

}  // namespace weir::cli
