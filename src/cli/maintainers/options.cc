// CLI11 is slow to compile, so the options of these commands share one file.
#include "cli/common/command.h"
#include "cli/common/doubts.h"
#include "cli/maintainers/commands.h"

namespace driftway {
namespace {

void add_genesis(CLI::App& program) {
  const Command command(program, kMaintainers, "genesis", "Make a network's genesis file from its founders' requests",
                        run_genesis);
  GenesisOptions& options = *command.options;
  command.app->add_option("requests", options.requests, "Files that `init` or `request` wrote")
      ->type_name("FILE")
      ->required();
  command.option("--network", options.genesis.name, "NAME", "The name that the founders signed for")->required();
  command.option("--seed", options.seed, "HEX64", "Public randomness from after the founders were fixed")->required();
  command.option("--out", options.out, "FILE", "It must not exist yet")->required();
  command.option("--first-close", options.first_close, "TIME",
                 "When epoch 0 closes, as 2027-03-01T12:00:00Z; the default is one to two epochs from now");
  command.number("--epoch-seconds", options.epoch_length_s, "The length of an epoch");
  command.number("--deadline-seconds", options.deadline_s, "A verdict that takes longer after the close is late");
  command.number("--seats", options.genesis.seats, "The size of a committee");
  command.number("--term-epochs", options.genesis.term_epochs, "How long a committee serves");
  command.number("--valid-epochs", options.genesis.valid_epochs, "How long clients may use a verdict");
  command.number("--most-changes", options.genesis.most_changes,
                 "Joins in one block, and other changes too. A large roster takes more");
  command.number("--upgrade-notice-epochs", options.genesis.upgrade_notice_epochs, "Before new rules start");
  command.option("--model", options.model, "FILE", "Output of fit; the default is built in");
  command.option("--directory", options.directory, "FILE", "CSV of id,key,address: refuse founders that it lacks");
  CLI::Option* history = command.option("--history", options.history, "FILE",
                                        "CSV of id,country,since: from when each relay has claimed its country");
  history->needs(command
                     .option("--standing-before", options.standing_before, "DATE",
                             "Give standing only to founders whose claim is older than this")
                     ->needs(history));
  CLI::Option* exported = command
                              .option("--standing-from", options.standing_from, "FILE",
                                      "Or an export of a network that cannot be restarted: keep its standing")
                              ->excludes(history);
  exported->needs(
      command.option("--old-genesis", options.old_genesis, "FILE", "That network's genesis")->needs(exported));
  command.app
      ->add_flag("--trust-every-founder", options.trust_every_founder,
                 "Give all founders standing, with no history. Liars among them can then vouch for each other")
      ->excludes(history, exported);
  command.app->add_flag("--force", options.force, kForceHelp);
}

void add_directory(CLI::App& program) {
  const Command command(program, kMaintainers, "directory", "Make the directory that nodes follow, and sign it",
                        run_directory);
  DirectoryOptions& options = *command.options;
  CLI::Option* consensus =
      command.option("--consensus", options.consensus, "FILE", "A Tor consensus, with cached-certs beside it");
  CLI::Option* onionoo =
      command.option("--onionoo", options.onionoo, "FILE", "Or an Onionoo details document")->excludes(consensus);
  CLI::Option* csv =
      command.option("--directory", options.directory, "FILE", "Or a CSV of id,key,address that you vouch for")
          ->excludes(consensus, onionoo);
  CLI::Option* requests =
      command.app
          ->add_option("--requests", options.requests, "Files that `request --tor-key` wrote, or folders of them")
          ->type_name("PATH")
          ->excludes(csv);
  command.app->add_option("--exclude", options.exclude, "CSV files with a column id: relays to leave out")
      ->type_name("FILE");
  CLI::Option* genesis = command.option("--genesis", options.genesis, "FILE", "The network's genesis file");
  CLI::Option* name =
      command.option("--network", options.network, "NAME", "Its name, before it has one")->excludes(genesis);
  CLI::Option* key = command.option("--key", options.key, "FILE", "The directory key, from keygen");
  CLI::Option* out =
      command.option("--out", options.out, "FILE", "Replace the signed edition here, and print only the changes")
          ->needs(key, genesis);
  key->needs(out);
  command.number("--valid-epochs", options.valid_epochs, "After so long, nodes call this edition stale")
      ->check(CLI::Range(1, 100'000))
      ->needs(out);
  CLI::Option* node =
      command.option("--node", options.node, "URL", "Name the relays that its log shows to be silent")->needs(genesis);
  command.number("--silent-epochs", options.silent_epochs, "For so long")->needs(node);
  command.option("--format", options.format, "", "Of what is printed")->check(CLI::IsMember({"csv", "json"}));
  command.app->add_flag("--force", options.force, "Go on with a source that is old, or that may not be whole");
  command.app->parse_complete_callback([=] {
    if (!csv->empty()) return;
    if (consensus->empty() && onionoo->empty()) throw CLI::RequiredError("--consensus, --onionoo or --directory");
    if (requests->empty()) throw CLI::RequiredError("--requests");
    if (genesis->empty() && name->empty()) throw CLI::RequiredError("--genesis or --network");
  });
}

void add_restart(CLI::App& program) {
  const Command command(program, kMaintainers, "restart", "Replace a stalled committee: propose, sign or endorse that",
                        run_restart);
  RestartOptions& options = *command.options;
  CLI::Option* record = command.option("record", options.record, "FILE", "A proposal, which your node then endorses");
  CLI::Option* key =
      command.option("--key", options.key, "FILE", "Sign it as a maintainer instead, with the directory key");
  CLI::Option* out = command.option("--out", options.out, "FILE", "Where a new proposal goes, or the signed one");
  CLI::Option* config = command.config(options.config);
  CLI::Option* node =
      command.option("--node", options.node, "URL", "Or your node's local_http or monitor_http")->excludes(config);
  command.app->add_flag("--force", options.force,
                        "Go on although the log may be moving, too few relays answer, or the new seats look unsound");
  command.app->parse_complete_callback([=] {
    if (record->empty() && out->empty()) throw CLI::RequiredError("a proposal's FILE, or --out");
    if (record->empty() || !key->empty() || (out->empty() && node->empty())) return;
    throw CLI::ValidationError("to endorse a proposal, give neither --out nor --node. To sign it, give --key");
  });
}

}  // namespace

void add_maintainer_commands(CLI::App& program) {
  add_genesis(program);
  add_directory(program);
  add_restart(program);
}

}  // namespace driftway
