// Each group of commands adds itself to the program. A command fails by throwing Error.
#pragma once

#include <CLI/CLI.hpp>

namespace driftway {

void add_cluster_commands(CLI::App& program);
void add_simulate_command(CLI::App& program);
void add_verloc_commands(CLI::App& program);
void add_rule_commands(CLI::App& program);
void add_arena_commands(CLI::App& program);
void add_joins_command(CLI::App& program);
void add_probing_commands(CLI::App& program);
void add_history_commands(CLI::App& program);
void add_churn_command(CLI::App& program);
void add_alarms_command(CLI::App& program);

}  // namespace driftway
