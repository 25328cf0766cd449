#include <CLI/CLI.hpp>

#include "cli/auditors/commands.h"
#include "cli/clients/commands.h"
#include "cli/common/program.h"
#include "cli/maintainers/commands.h"
#include "cli/operators/commands.h"

namespace driftway {
namespace {

void add_commands(CLI::App& program) {
  add_operator_commands(program);
  add_explain_command(program);
  add_maintainer_commands(program);
  add_log_commands(program);
  add_watch_command(program);
  add_preview_command(program);
  add_history_command(program);
  add_fetch_command(program);
  add_checkpoint_command(program);
  add_study_commands(program);
}

void on_malformed(const CLI::App& program, std::span<char*> words) {
  if (program.get_subcommands().empty() || program.get_subcommands()[0]->check_name("fetch"))
    refuse_malformed_fetch(words);
  note_malformed_recovery(words);
}

}  // namespace
}  // namespace driftway

int main(int argc, char** argv) {
  return driftway::run_program(
      {"driftway-audit", "Checks where Driftway's relays are, from the round trips that they measure to each other.",
       driftway::add_commands, driftway::on_malformed},
      std::span(argv, argc));
}
