// The auditors' commands of driftway-audit, with every rule and format that was ever released. It has no node.
#include "cli/common/program.h"
#include "frozen/program/commands.h"
#include "frozen/rule_book/rule_book.h"

namespace driftway::past {
namespace {

void add_commands(CLI::App& program) {
  add_explain_command(program, run_explain);
  add_log_commands(program, run_recompute, run_export);
  add_history_command(program);
  add_study_commands(program);
}

}  // namespace
}  // namespace driftway::past

int main(int argc, char** argv) {
  driftway::RuleBook::retired = driftway::retired_rules();
  return driftway::run_program(
      {"driftway-audit-past", "Checks epochs and studies from before version 4. driftway-audit runs it when it must.",
       driftway::past::add_commands},
      std::span(argv, argc));
}
