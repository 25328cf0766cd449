// CLI11 is slow to compile, so the options of these commands share one file.
#include "cli/common/client_options.h"
#include "cli/common/command.h"
#include "cli/common/doubts.h"
#include "cli/operators/commands.h"
#include "cli/operators/owed_recovery.h"

namespace driftway {
namespace {

void add_init(CLI::App& program) {
  const Command init(program, kOperators, "init",
                     "Make a node's configuration and keys, or bring them into line with a CSV", run_init);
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
  init.app
      ->add_option("--directory", options.directories,
                   "Where the node finds Driftway's directory; one for each maintainer")
      ->type_name("FILE|URL")
      ->default_str(options.directories.front());
  init.app->add_option("--directory-key", options.directory_keys, "The public key that signs each; a URL needs one")
      ->type_name("HEX64");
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
  node.app
      ->add_option("--lost-before-close", node.options->lost_before_close,
                   "End a stall of this epoch: every earlier store of these keys was destroyed before its close, and "
                   "took no part in a recent restart. A false word can fork the log")
      ->type_name("EPOCH")
      ->excludes(is_new, "--moved", "--never-restored");
  node.app->add_flag("--prepare-only", node.options->prepare_only,
                     "Stop once the store is ready, for a service to run. Alone, it makes one only if there is none");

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
}

}  // namespace driftway
