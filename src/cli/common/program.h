// What the main functions of driftway-audit and driftway-audit-past share.
#pragma once

#include <exception>
#include <span>

#include "log/rules.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace driftway {

struct Program {
  const char* name;
  const char* summary;
  void (*add_commands)(CLI::App& program);
  void (*on_malformed)(const CLI::App& program, std::span<char*> words) = nullptr;
};

int run_program(const Program& which, std::span<char*> words);  // Returns the exit status.

// Hands the whole command line to driftway-audit-past, so a command throws it before it has written anything. It is no
// Error, since no other node or file would do better.
struct NeedsThePast : std::exception {};

// Throws NeedsThePast if they are retired, and this program lacks them.
void need_rules(RuleVersion version);

}  // namespace driftway
