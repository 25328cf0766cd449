// The commands of those who ask why a verdict is as it is, and check it.
#pragma once

#include <filesystem>
#include <string>

#include "cli/auditors/asked_nodes.h"
#include "cli/auditors/study.h"
#include "cli/common/telling.h"
#include "http/client/egress.h"
#include "log/genesis.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace driftway {

void add_preview_command(CLI::App& program);
void add_history_command(CLI::App& program);
void add_study_commands(CLI::App& program);
void add_explained_study_options(CLI::App& explain, StudyOptions& options);

struct LogOptions {
  std::filesystem::path genesis;
  std::filesystem::path data;  // One of these three.
  std::filesystem::path file;
  Url node;
  std::string epoch = "latest";
  std::filesystem::path out;
  std::string format = "bytes";
  std::string checkpoint;
  Url via;
  EgressOptions egress_options;

  Egress egress() const { return {egress_options, {node, via}}; }
};
void run_recompute(const LogOptions& options);
void run_export(const LogOptions& options);
void add_log_commands(CLI::App& program, decltype(&run_recompute) recomputes = run_recompute,
                      decltype(&run_export) exports = run_export);

struct ExplainOptions {
  std::string relay;
  AskedNodes asked;
  std::string epoch = "latest";
  bool all = false;
  std::string format = "text";
  std::filesystem::path file;  // With an export or a study's round trips, no node is asked.
  StudyOptions study;
};
void run_explain(const ExplainOptions& options);
void add_explain_command(CLI::App& program, decltype(&run_explain) explains = run_explain);
std::string explanation_as_asked(const Json& explanation, const ExplainOptions& options);

}  // namespace driftway
