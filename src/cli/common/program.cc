#include "cli/common/program.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <filesystem>
#include <span>

#include "base/parallel.h"
#include "files/whole_file.h"
#include "http/client/url.h"

namespace driftway {
namespace {

// A URL that stands in the wrong place, as after a mistyped option, is quoted as a stray word or a file's name.
std::string without_secrets(std::string message, std::span<char*> words) {
  for (std::string_view word : words) {
    if (word.starts_with("--")) word.remove_prefix(word.find('=') + 1);
    if (word.find(':') >= word.rfind('@')) continue;
    boost::replace_all(message, word, Url(std::string(word)).shown());
  }
  return message;
}

// The next file to be opened would take the number of a closed stream, and get what is printed. Writes to a stream that
// was closed still fail.
void fill_closed_streams() {
  int descriptor = open("/dev/null", O_RDONLY);
  while (descriptor >= 0 && descriptor <= STDERR_FILENO) descriptor = dup(descriptor);
  if (descriptor >= 0) close(descriptor);
}

std::size_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

std::string cause_of(const std::exception& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  if (failure == nullptr || failure->code() != std::errc::resource_unavailable_try_again) return error.what();
  return "cannot start a thread: raise the limit on tasks (ulimit -u, or TasksMax) or on memory (ulimit -v)";
}

void check_options(CLI::App& parent, const CLI::Validator& validator) {
  for (CLI::App* command : parent.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      if (option->nonpositional()) option->check(validator);
    }
    check_options(*command, validator);
  }
}

// CLI11 says only that a subcommand is required.
std::string parse_failure(const CLI::App* command, const CLI::Error& error) {
  const CLI::App* last = command;
  while (!last->get_subcommands().empty()) last = last->get_subcommands().front();
  std::vector<std::string> names;
  for (const CLI::App* each : last->get_subcommands({})) names.push_back(each->get_name());
  const std::string message = CLI::FailureMessage::simple(command, error);
  return names.empty() ? message : fmt::format("{}The subcommands are {}.\n", message, fmt::join(names, ", "));
}

// CLI11 would take `-hop` for `-h`, and succeed with its help where a list should be.
void parse(CLI::App& program, std::span<char*> words) try {
  program.parse(static_cast<int>(words.size()), words.data());
} catch (const CLI::CallForHelp&) {
  for (const std::string word : words) {
    if (word.starts_with("-h") && word != "-h" && word != "-help") throw CLI::ExtrasError({word});
  }
  throw;
}

// Returns only if it fails, with the cause.
std::string hand_over(std::span<char*> words) {
  std::error_code unreadable;
  const auto past = std::filesystem::path("/") /
                    std::filesystem::read_symlink("/proc/self/exe", unreadable).parent_path() / "driftway-audit-past";
  execv(past.c_str(), words.data());
  const std::string cause = std::generic_category().message(errno);
  return fmt::format("this needs rules or formats from before version {}, which only {} has. It cannot be run: {}",
                     kOldestRules.value, past.string(), cause);
}

}  // namespace

void need_rules(RuleVersion version) {
  if (version < kOldestRules && RuleBook::released().find(version) == nullptr) throw NeedsThePast();
}

int run_program(const Program& which, std::span<char*> words) {
  fill_closed_streams();
  CLI::App program(which.summary, which.name);
  program.set_version_flag("--version", DRIFTWAY_VERSION);
  program.require_subcommand(1);
  which.add_commands(program);

  // An unset shell variable must neither pass for an option that was left out, nor swallow the next one.
  const CLI::Validator has_text(
      [](const std::string& text) -> std::string {
        if (text.starts_with("--")) return "it has no value before " + text;
        return text.empty() ? "it is empty" : "";
      },
      "");
  check_options(program, has_text);

  program.failure_message([&](const CLI::App* command, const CLI::Error& error) {
    return without_secrets(parse_failure(command, error), words);
  });

  loop_threads = usable_cores();
  try {
    parse(program, words);
  } catch (const CLI::ParseError& error) {
    const bool is_malformed = error.get_exit_code() >= std::to_underlying(CLI::ExitCodes::IncorrectConstruction);
    if (is_malformed && which.on_malformed != nullptr) which.on_malformed(program, words);
    return program.exit(error);
  } catch (const NeedsThePast&) {
    write_notice(fmt::format("driftway-audit: {}\n", hand_over(words)));
    return 1;
  } catch (const std::bad_alloc&) {
    std::fputs("driftway-audit: out of memory. Free some, or raise this process's limit\n", stderr);
    return 1;
  } catch (const std::exception& error) {
    write_notice(fmt::format("driftway-audit: {}\n", without_secrets(cause_of(error), words)));
    return 1;
  }
  return 0;
}

}  // namespace driftway
