#include <fmt/format.h>

#include <thread>

#include "base/parallel.h"
#include "cli/commands.h"
#include "files/whole_file.h"

int main(int argc, char** argv) {
  CLI::App program("Checks where Driftway's relays are, from the round trips that they measure to each other.",
                   "driftway-audit");
  program.set_version_flag("--version", DRIFTWAY_VERSION);
  program.require_subcommand(1);
  driftway::add_operator_commands(program);
  driftway::add_relaunch_command(program);
  driftway::add_inherit_command(program);
  driftway::add_fetch_command(program);
  driftway::add_checkpoint_command(program);
  driftway::add_study_commands(program);

  // An unset shell variable must neither pass for an option that was left out, nor swallow the next one.
  const CLI::Validator has_text(
      [](const std::string& text) -> std::string {
        if (text.starts_with("--")) return "it has no value before " + text;
        return text.empty() ? "it is empty" : "";
      },
      "");
  for (CLI::App* command : program.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      if (option->nonpositional()) option->check(has_text);
    }
  }

  driftway::loop_threads = std::thread::hardware_concurrency();
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error);
  } catch (const std::bad_alloc&) {
    std::fputs("driftway-audit: out of memory. Free some, or raise this process's limit\n", stderr);
    return 1;
  } catch (const std::exception& error) {
    driftway::write_notice(fmt::format("driftway-audit: {}\n", error.what()));
    return 1;
  }
  return 0;
}
