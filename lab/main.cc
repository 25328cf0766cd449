#include <fmt/format.h>

#include "lab/commands.h"

int main(int argc, char** argv) {
  CLI::App program("Runs Driftway Audit in made-up worlds, with injected delays, colluders and faults.",
                   "driftway-lab");
  program.require_subcommand(1);
  driftway::add_cluster_commands(program);
  driftway::add_simulate_command(program);
  driftway::add_arena_commands(program);
  driftway::add_joins_command(program);
  driftway::add_probing_commands(program);
  driftway::add_history_commands(program);
  driftway::add_churn_command(program);
  driftway::add_alarms_command(program);
  driftway::add_verloc_commands(program);
  driftway::add_rule_commands(program);
  for (CLI::App* command : program.get_subcommands({})) command->group("For work on the product");
  for (const char* name : {"run", "resume", "arena", "choices"}) program.get_subcommand(name)->group("To try it out");

  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "driftway-lab: {}\n", error.what());
    return 1;
  }
  return 0;
}
