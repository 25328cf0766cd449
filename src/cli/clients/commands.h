// The commands of those who pick relays.
#pragma once

#include <span>

#include "cli/common/telling.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace driftway {

void add_fetch_command(CLI::App& program);
// For a command line that did not parse. If it sends ids or a torrc to standard output, that must not stay empty.
void refuse_malformed_fetch(std::span<char* const> words);
void add_checkpoint_command(CLI::App& program);

}  // namespace driftway
