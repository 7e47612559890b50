#include "cli/command_line.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/check.h"
#include "base/keys.h"
#include "base/units.h"
#include "cli/config_file.h"
#include "cli/names.h"

namespace weir::cli {
namespace {

namespace fs = std::filesystem;
using Words = std::span<const std::string>;

absl::Status Refusal(const std::string& cause) { return absl::InvalidArgumentError(cause); }

absl::Status At(const std::string& origin, const absl::Status& status) {
  if (status.ok()) return status;
  return Refusal(fmt::format("{}: {}", origin, std::string(status.message())));
}

const std::string& TakeWord(Words& words) { return std::exchange(words, words.subspan(1)).front(); }

bool LooksLikeFlag(const std::string& word) {
  const size_t letter = word.find_first_not_of('-');
  return (letter == 1 || letter == 2) && absl::ascii_isalpha(word[letter]);
}

std::string NameOf(const CLI::Option& option) {
  return (option.get_positional() ? "" : "--") + option.get_single_name();
}

bool IsSwitch(const CLI::Option& option) { return option.get_items_expected_max() == 0; }
bool IsList(const CLI::Option& option) { return option.get_items_expected_max() > 1; }
bool HasType(const CLI::Option& option, std::string_view type) {
  const std::string name = option.get_type_name();
  return name.substr(0, name.find(':')) == type;
}

absl::StatusOr<std::string> SwitchValue(const CLI::Option& option, const std::string& text) {
  const std::string word = absl::AsciiStrToLower(text);
  bool on = word != "off";
  if (word.empty() || word == "on" || word == "off" || absl::SimpleAtob(word, &on)) {
    return on ? "true" : "false";
  }
  return Refusal(fmt::format("{} is true or false, not {}", NameOf(option), Printable(text)));
}

// No shell has seen a path in a file, or one that follows "=".
absl::StatusOr<std::string> PathValue(const CLI::Option& option, const std::string& text,
                                      const fs::path& base) {
  if (text.empty()) return Refusal(NameOf(option) + " is empty");
  if (text.starts_with('$')) {
    return Refusal(fmt::format("{}: {} names a variable; write the path out", NameOf(option),
                               Printable(text)));
  }
  const char* home = secure_getenv("HOME");
  if (text.starts_with("~/") && home != nullptr) return home + text.substr(1);
  return (base / text).string();
}

// Hands a value to CLI11, as its own parser would. A relative path starts at `base`.
absl::Status Give(CLI::Option& option, const std::string& text, const fs::path& base = {}) {
  absl::StatusOr<std::string> value = text;
  if (IsSwitch(option)) value = SwitchValue(option, text);
  if (HasType(option, "FILE") || HasType(option, "DIR")) value = PathValue(option, text, base);
  WEIR_TRY(value.status());
  if (option.get_delimiter() != ',') {
    option.add_result(*value);
  } else if (const std::vector<std::string> items = ListItems(*value); !items.empty()) {
    option.add_result(items);
  } else {
    return Refusal(NameOf(option) + " is empty");
  }
  return absl::OkStatus();
}

// Checks and stores what an option was given.
absl::Status Convert(CLI::Option& option) {
  try {
    option.run_callback();
    return absl::OkStatus();
  } catch (const CLI::ConversionError&) {
    return Refusal(fmt::format("{}: {} is not a number that it can take", NameOf(option),
                               Printable(option.results().back())));
  } catch (const CLI::ParseError& error) {
    return Refusal(error.what());
  }
}

class CommandLine {
 public:
  explicit CommandLine(CLI::App& app) : app_(app), command_(&app) {}

  absl::Status Run(Words words) {
    if (!words.empty() && words.front() == "help") {
      help_ = true;
      TakeWord(words);
    }
    while (!words.empty() && !help_or_version_seen()) WEIR_TRY(ReadWord(words));
    if (*app_.get_version_ptr()) {
      fmt::print("{}\n", app_.version());
    } else if (help_ || *command_->get_help_ptr() || !CommandsIn(*command_).empty()) {
      const CLI::App* parent = command_->get_parent();
      fmt::print("{}", command_->help(parent == nullptr ? "" : FullName(*parent)));
    } else {
      const CLI::Option& config = *FindFlag(*command_, "config");
      if (config) WEIR_TRY(ApplyConfig(config.results().front()));
      return RunCommand();
    }
    return absl::OkStatus();
  }

 private:
  bool help_or_version_seen() const { return *command_->get_help_ptr() || *app_.get_version_ptr(); }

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
    for (CLI::Option* option : command_->get_options()) {
      if (!option->get_positional() || (*option && !IsList(*option))) continue;
      return word == "-" ? (option->add_result(word), absl::OkStatus()) : Give(*option, word);
    }
    return Refusal(UnexpectedWord(*command_, word));
  }

  absl::Status ReadFlag(const std::string& word, Words& words) {
    const size_t equals = word.find('=');
    const std::string name = PlainName(word.substr(0, equals));
    CLI::Option* option = FindFlag(*command_, name);
    if (option == nullptr) return Refusal(UnknownFlag(*command_, name, "--"));
    if (*option && !IsSwitch(*option) && !IsList(*option)) {
      return Refusal(NameOf(*option) + " is given twice");
    }
    if (equals != word.npos || IsSwitch(*option)) {
      return Give(*option,
                  WithUnit(*option, equals == word.npos ? "" : word.substr(equals + 1), words));
    }
    if (words.empty() ||
        (words.front().starts_with("--") && FindFlag(*command_, PlainName(words.front())))) {
      return Refusal(NameOf(*option) + " needs a value");
    }
    do {
      const std::string& value = TakeWord(words);
      WEIR_TRY(Give(*option, WithUnit(*option, value, words)));
    } while (!words.empty() && !LooksLikeFlag(words.front()) && option->get_allow_extra_args());
    return absl::OkStatus();
  }

  // Takes the next words too, while they complete a size, a time or a list.
  static std::string WithUnit(const CLI::Option& option, std::string value, Words& words) {
    while (!words.empty() && !LooksLikeFlag(words.front())) {
      const std::string longer = value + " " + words.front();
      if (!(HasType(option, "SIZE") && ParseSize(longer).ok()) &&
          !(HasType(option, "TIME") && ParseDuration(longer).ok()) &&
          !(option.get_delimiter() == ',' && value.ends_with(','))) {
        break;
      }
      value = longer;
      TakeWord(words);
    }
    return value;
  }

  absl::Status ApplyConfig(const std::string& path) {
    const auto lines = ReadConfig(path);
    WEIR_TRY(lines.status());
    std::error_code ignored;
    const fs::path base = fs::is_regular_file(path, ignored) ? fs::path(path).parent_path() : "";
    const bool borrowed = std::ranges::any_of(
        *lines, [&](const ConfigLine& line) { return FindFlag(*command_, line.name) == nullptr; });
    for (const ConfigLine& line : *lines) {
      // To a compute node `resp` is where it listens, but to `weir bench` another kind of run.
      if (borrowed && line.name == "resp" && !IsStrict()) continue;
      WEIR_TRY(At(line.origin, ApplyLine(line, base)));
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
      return Refusal(line.value.empty() && !known ? "a line must have the form name = value"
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
    if (line.value.empty() && !IsSwitch(*option)) return Refusal(line.name + " needs a value");
    origins_.emplace(option, line.origin);
    const bool several = option->get_allow_extra_args();
    for (const std::string& value :
         several ? ListItems(line.value) : std::vector{Unquoted(line.value)}) {
      WEIR_TRY(Give(*option, value, base));
    }
    return Convert(*option);
  }

  absl::Status RunCommand() {
    for (CLI::Option* option : command_->get_options()) {
      if (*option && !origins_.contains(option)) WEIR_TRY(Convert(*option));
    }
    try {
      app_.parse(std::vector(path_.rbegin(), path_.rend()));
      return absl::OkStatus();
    } catch (const CLI::RequiredError& error) {
      return Refusal(fmt::format("{}; see `{} --help`", error.what(), FullName(*command_)));
    } catch (const CLI::ParseError& error) {
      return Refusal(WithOrigins(error.what()));
    }
  }

  // Says where the file set the flags that a message names.
  std::string WithOrigins(const std::string& message) const {
    std::string notes;
    for (const auto& [option, origin] : origins_) {
      if ((message + " ").find(NameOf(*option) + " ") == message.npos) continue;
      notes += fmt::format("\n  {} is set at {}", option->get_single_name(), origin);
    }
    return message + notes;
  }

  CLI::App& app_;
  CLI::App* command_;
  std::vector<std::string> path_;  // The words that lead to `command_`.
  bool help_ = false;
  bool flags_ended_ = false;
  std::map<CLI::Option*, std::string> first_lines_;  // Of all that the file names.
  std::map<CLI::Option*, std::string> origins_;      // Of those that took their value from it.
};

}  // namespace

absl::Status RunCommandLine(CLI::App& app, std::span<const std::string> words) {
  for (CLI::App* command : RunnableCommands(app)) {
    command->add_option("--config", "A file of lines `name = value`, for the flags not given here")
        ->type_name("FILE")
        ->configurable(false);
  }
  return CommandLine(app).Run(words);
}

}  // namespace weir::cli
