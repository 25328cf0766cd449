// Each group of commands adds itself to the program. A command fails by throwing Error.
#pragma once

#include <CLI/CLI.hpp>

namespace driftway {

void add_cluster_commands(CLI::App& program);

}  // namespace driftway
