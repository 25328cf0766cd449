// CLI11 is slow to compile, so the options of all these commands are in one file.
#include "cli/client_options.h"
#include "cli/commands.h"
#include "cli/doubts.h"
#include "cli/operator_commands.h"
#include "cli/owed_recovery.h"

namespace driftway {
namespace {

constexpr const char* kOperators = "Operators";
constexpr const char* kMaintainers = "Maintainers";
constexpr const char* kAuditors = "Auditors";

template <typename Options>
struct Command {
  Command(CLI::App& program, const char* group, const char* name, const char* summary, void (*run)(const Options&))
      : app(program.add_subcommand(name, summary)->group(group)->callback([run, held = options] { run(*held); })) {}

  CLI::Option* option(const char* name, std::filesystem::path& path, const char* type, const char* help) const {
    return app->add_option_function<std::string>(
                  name, [&path](const std::string& text) { path = text; }, help)
        ->type_name(type)
        ->default_str(path.string());
  }
  CLI::Option* option(const char* name, std::string& text, const char* type, const char* help) const {
    return app->add_option(name, text, help)->type_name(type)->capture_default_str();
  }
  CLI::Option* option(const char* name, Url& url, const char* type, const char* help) const {
    return app->add_option(name, url, help)->type_name(type);
  }
  template <std::integral Integer>
  CLI::Option* number(const char* name, Integer& value, const char* help) const {
    return app->add_option(name, value, help)->type_name("N")->capture_default_str()->transform(in_decimal);
  }
  CLI::Option* config(std::filesystem::path& path) const {
    return option("--config", path, "FILE", "The node's TOML file");
  }

  std::shared_ptr<Options> options = std::make_shared<Options>();
  CLI::App* app;
};

void add_init(CLI::App& program) {
  const Command init(program, kOperators, "init", "Make a node's configuration, and its relays' keys", run_init);
  InitOptions& options = *init.options;
  const std::array one_relay{
      init.option("--id", options.id, "TEXT", "The relay's id in Driftway's directory"),
      init.option("--address", options.address, "IP", "Where clients reach it; \"IPV4 IPV6\" for both"),
      init.option("--country", options.country, "CODE", "Where it is, in two letters (ISO 3166)"),
      init.app->add_option("--lat", options.latitude, "North is positive; rounded to 0.1")->type_name("DEGREES"),
      init.app->add_option("--lon", options.longitude, "East is positive; rounded to 0.1")->type_name("DEGREES")};
  CLI::Option* many =
      init.option("--relays", options.relays, "FILE", "CSV of id,address,country,lat,lon, instead of those options");
  CLI::Option* fleet =
      init.option("--fleet", options.fleet, "FILE", "Or that CSV with a column machine: make DIR/MACHINE for each")
          ->excludes(many);
  CLI::Option* machine =
      init.option("--machine", options.machine, "NAME", "Make only this one, in DIR itself")->needs(fleet);
  CLI::Option* restore = init.app
                             ->add_flag("--restore", options.restore,
                                        "Or rebuild a dead machine: look up the keys that DIR has in the log")
                             ->excludes(many, fleet);
  add_source_options(*init.app, options.checkpoint, options.sources)->needs(restore);
  restore->needs(init.app->get_option("--checkpoint")->needs(restore));
  CLI::Option* monitor =
      init.option("--monitor", options.monitor, "ADDRESS:PORT", "Serve status and metrics to other machines here");
  init.app->parse_complete_callback([=] {
    const CLI::Option* instead = !fleet->empty() ? fleet : !restore->empty() ? restore : many;
    for (const CLI::Option* each : one_relay) {
      if (each->empty() && instead->empty()) throw CLI::RequiredError(each->get_name());
      if (!each->empty() && !instead->empty()) throw CLI::ExcludesError(instead->get_name(), each->get_name());
    }
    if (!monitor->empty() && !fleet->empty() && machine->empty()) throw CLI::RequiresError("--monitor", "--machine");
  });
  init.option("--dir", options.folder, "DIR", "Where to write node.toml and the keys");
  init.option("--data", options.data, "DIR", "The data folder, relative to --dir");
  init.option("--directory", options.directory, "FILE|URL", "Where the node finds Driftway's directory");
  init.option("--directory-key", options.directory_key, "HEX64", "The public key that signs it; a URL needs one");
  init.option("--key", options.key, "FILE", "Use this key instead of making one")->excludes(many, fleet, restore);
  init.option("--network", options.network, "NAME", "For a founder: also write request.csv, signed for this name");
  init.number("--port", options.port, "TCP for peers, and UDP for probes");
  init.app->add_option("--public-http-port", options.public_http_port, "For verdicts; 0 for none")
      ->type_name("N")
      ->default_str(std::to_string(kUsualPublicHttpPort))
      ->transform(in_decimal);
  init.number("--local-http-port", options.local_http_port,
              "For the page, status and metrics, on loopback; 0 for none");
  init.app->add_flag("--force", options.force, kForceHelp);

  const Command keygen(program, kOperators, "keygen", "Make a key file, and print its public key", run_keygen);
  keygen.option("--out,out", *keygen.options, "FILE", "It must not exist yet")->required();

  const Command request(program, kOperators, "request", "Print the requests of a node's relays to be listed, as CSV",
                        run_request);
  request.config(request.options->config);
  request.option("--network", request.options->network, "NAME", "The network's name, as in its genesis")->required();
  request.app
      ->add_option("--tor-key", request.options->tor_keys,
                   "Each relay's keys/secret_id_key, to prove that its id is yours")
      ->type_name("FILE");
}

void add_node(CLI::App& program) {
  const Command node(program, kOperators, "node", "Run a node, until SIGTERM or SIGINT", run_node_command);
  node.config(node.options->config);
  CLI::Option* is_new =
      node.app->add_flag("--new", node.options->is_new, "Make the store: these keys have never voted");
  CLI::Option* recover =
      node.app
          ->add_flag("--recover", node.options->recover,
                     "The store is lost, restored from a backup or damaged: catch up before voting again")
          ->excludes(is_new);
  node.app
      ->add_flag("--moved", node.options->moved,
                 "The folder on which the node last ran, and no backup, was copied here and then deleted")
      ->excludes(is_new, recover);
  node.app
      ->add_flag("--never-restored", node.options->never_restored,
                 "End a doubt and vote at once: the folder never came from a backup, and no copy of it has run or will")
      ->excludes(is_new, recover);
  node.app->add_flag("--prepare-only", node.options->prepare_only,
                     "Stop once the store is ready, for a service to run");

  const Command status(program, kOperators, "status", "Show how a running node and its relays are doing", run_status);
  status.option("--node", status.options->node, "URL", "Its local_http or monitor_http address, instead of --config")
      ->excludes(status.config(status.options->config));
  status.option("--fleet", status.options->fleet, "FILE", "Or a CSV of machine,monitor: show a row for each machine")
      ->excludes("--config", "--node");
  std::string& format = status.options->format;
  status.option("--format", format, "", "Of what is printed")->check(CLI::IsMember({"text", "csv", "json"}));
  status.app->add_flag_callback(
                "--json", [&format] { format = "json"; }, "The same as --format json")
      ->excludes("--format");

  const Command doctor(program, kOperators, "doctor", "Check the node, and say why a relay is not verified",
                       run_doctor);
  doctor.config(doctor.options->config);
  doctor.option("--node", doctor.options->node, "URL", "Another node's public HTTP address, to compare clocks with");
}

void add_explain(CLI::App& program) {
  const Command explain(program, kOperators, "explain", "Say why a relay is verified or not, and what to do about it",
                        run_explain);
  ExplainOptions& options = *explain.options;
  explain.option("relay", options.relay, "RELAY", "Its id in Driftway's directory, or its IP address")->required();
  options.asked.add_options(*explain.app);
  explain.option("--epoch", options.epoch, "N", "A number, or latest for the last complete epoch");
  explain.app->add_flag("--all", options.all, "List every partner, and not only the weightiest");
  explain.option("--format", options.format, "", "Of what is printed")->check(CLI::IsMember({"text", "csv", "json"}));
  explain.app->add_flag_callback(
                 "--json", [&options] { options.format = "json"; }, "The same as --format json")
      ->excludes("--format");
  add_explained_study_options(*explain.app, options.study);
}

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
  command.app
      ->add_flag("--trust-every-founder", options.trust_every_founder,
                 "Give all founders standing, with no history. Liars among them can then vouch for each other")
      ->excludes(history);
  command.app->add_flag("--force", options.force, kForceHelp);
}

void add_directory(CLI::App& program) {
  const Command command(program, kMaintainers, "directory", "Make the directory that nodes follow, and sign it",
                        run_directory);
  DirectoryOptions& options = *command.options;
  CLI::Option* consensus = command.option("--consensus", options.consensus, "FILE", "A Tor consensus that you trust");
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
  command.option("--exclude", options.exclude, "FILE", "CSV with a column id: relays to leave out");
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
  command.option("--format", options.format, "", "Of what is printed")->check(CLI::IsMember({"csv", "json"}));
  command.app->add_flag("--force", options.force, "Go on with a source that is old, or that may not be whole");
  command.app->parse_complete_callback([=] {
    if (!csv->empty()) return;
    if (consensus->empty() && onionoo->empty()) throw CLI::RequiredError("--consensus, --onionoo or --directory");
    if (requests->empty()) throw CLI::RequiredError("--requests");
    if (genesis->empty() && name->empty()) throw CLI::RequiredError("--genesis or --network");
  });
}

void add_log_options(const Command<LogOptions>& command) {
  LogOptions& options = *command.options;
  command.option("--genesis", options.genesis, "FILE", "The network's genesis file, which is trusted")->required();
  command.option("--data", options.data, "DIR", "A node's data folder, or a copy of one");
  command.option("--node", options.node, "URL", "Any node's HTTP address, instead of --data")->excludes("--data");
  command.option("--epoch", options.epoch, "N", "A number, or latest for the last complete epoch");
}

void add_auditing(CLI::App& program) {
  const Command recompute(program, kAuditors, "recompute", "Check a copy of the log offline, and recompute a verdict",
                          run_recompute);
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

  const Command exporting(program, kAuditors, "export", "Write one epoch as a file that recompute can check",
                          run_export);
  add_log_options(exporting);
  exporting.option("--out", exporting.options->out, "FILE", "Where to write it")->required();
}

}  // namespace

void note_malformed_recovery(std::span<char* const> words) {
  const auto has = [&](std::string_view word) { return std::ranges::find(words, word) != words.end(); };
  if (!has("node") || !has("--recover")) return;
  constexpr std::string_view kJoined = "--config=";
  std::vector<std::filesystem::path> files;
  for (std::string_view last; const std::string_view word : words) {
    if (word.starts_with(kJoined)) files.emplace_back(word.substr(kJoined.size()));
    if (std::exchange(last, word) == "--config" && !word.starts_with("--")) files.emplace_back(word);
  }
  std::erase(files, std::filesystem::path());
  if (files.empty()) files.push_back(NodeOptions().config);
  std::ranges::for_each(files, owe_recovery);
}

void add_operator_commands(CLI::App& program) {
  add_init(program);
  add_node(program);
  add_explain(program);
  add_genesis(program);
  add_directory(program);
  add_auditing(program);
}

}  // namespace driftway
