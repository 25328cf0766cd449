// Each group of commands adds itself to the program. A command fails by throwing Error.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace driftway {

// For a whole number's option. CLI11 takes a leading zero for octal, and 0x for hexadecimal.
inline std::string in_decimal(std::string digits) {
  if (digits.find_first_not_of("0123456789") != std::string::npos)
    throw CLI::ValidationError("it is not a whole number");
  while (digits.size() > 1 && digits.front() == '0') digits.erase(0, 1);
  return digits;
}

void add_operator_commands(CLI::App& program);
// For a command line that did not parse. A `node --recover` in it still counts as the operator's word about the store.
void note_malformed_recovery(std::span<char* const> words);
void add_fetch_command(CLI::App& program);
// For a command line that did not parse. If it sends ids or a torrc to standard output, that must not stay empty.
void refuse_malformed_fetch(std::span<char* const> words);
void add_watch_command(CLI::App& program);  // After the operator commands, whose group it joins.
void add_checkpoint_command(CLI::App& program);
void add_relaunch_command(CLI::App& program);  // After the operator commands, whose group it joins.
void add_inherit_command(CLI::App& program);   // Likewise.
void add_history_command(CLI::App& program);
void add_preview_command(CLI::App& program);  // Likewise.
void add_study_commands(CLI::App& program);
struct StudyOptions;
void add_explained_study_options(CLI::App& explain, StudyOptions& options);

}  // namespace driftway
