// CLI11 is slow to compile, so the options of these commands share one file.
#include "cli/auditors/commands.h"
#include "cli/common/client_options.h"
#include "cli/common/command.h"

namespace driftway {
namespace {

void add_log_options(const Command<LogOptions>& command) {
  LogOptions& options = *command.options;
  command.option("--genesis", options.genesis, "FILE", "The network's genesis file, which is trusted")->required();
  command.option("--data", options.data, "DIR", "A node's data folder, or a copy of one");
  command.option("--node", options.node, "URL", "Any node's HTTP address, instead of --data")->excludes("--data");
  command.option("--epoch", options.epoch, "N", "A number, or latest for the last complete epoch");
  add_egress_options(*command.app, options.egress_options);
}

}  // namespace

void add_explain_command(CLI::App& program, decltype(&run_explain) explains) {
  const Command explain(program, kOperators, "explain", "Say why a relay is verified or not, and what to do about it",
                        explains);
  ExplainOptions& options = *explain.options;
  explain.option("relay", options.relay, "RELAY", "Its id in Driftway's directory, or its IP address")->required();
  options.asked.add_options(*explain.app);
  explain.option("--epoch", options.epoch, "N", "A number, or latest for the last complete epoch");
  explain.option("--file", options.file, "FILE", "Or check the output of export against --checkpoint, and ask nobody")
      ->needs("--checkpoint")
      ->excludes("--epoch");
  explain.app->add_flag("--all", options.all, "List every partner, and not only the weightiest");
  explain.option("--format", options.format, "", "Of what is printed")->check(CLI::IsMember({"text", "csv", "json"}));
  explain.app->add_flag_callback(
                 "--json", [&options] { options.format = "json"; }, "The same as --format json")
      ->excludes("--format");
  add_explained_study_options(*explain.app, options.study);
}

void add_log_commands(CLI::App& program, decltype(&run_recompute) recomputes, decltype(&run_export) exports) {
  const Command recompute(program, kAuditors, "recompute", "Check a copy of the log offline, and recompute a verdict",
                          recomputes);
  add_log_options(recompute);
  recompute.option("--file", recompute.options->file, "FILE", "Output of export, instead of --data")
      ->excludes("--data", "--node");
  recompute.option("--checkpoint", recompute.options->checkpoint, "EPOCH:HASH",
                   "A recent committee, as a node that you trust has logged it");
  recompute.option("--via", recompute.options->via, "URL", "A node with the epochs from this one to the checkpoint")
      ->needs("--checkpoint");
  recompute.option("--out", recompute.options->out, "FILE", "Write the verdict here, and not to standard output");
  recompute.option("--format", recompute.options->format, "", "Of the verdict")
      ->check(CLI::IsMember({"bytes", "csv", "json", "geojson", "summary"}));

  const Command exporting(program, kAuditors, "export", "Write one epoch as a file that recompute can check", exports);
  add_log_options(exporting);
  exporting.option("--out", exporting.options->out, "FILE", "Where to write it")->required();
}

}  // namespace driftway
