// What the history check (lab/history/README.md) needs from the lab: relays that no node hosts, their reports, and a
// run's twin.
#include "lab/commands.h"

#include "api/remote_archive.h"
#include "config/config.h"
#include "config/node_files.h"
#include "lab/cluster/json_file.h"
#include "lab/cluster/node_folder.h"
#include "lab/history/twin.h"
#include "log/replay.h"

namespace driftway::lab {
namespace {

constexpr const char* kCastFile = "cast.json";

// The honest machines give up one relay each in turn, and keep their first.
std::vector<std::uint32_t> unhosted_relays(const Layout& layout, std::size_t count) {
  std::vector<std::uint32_t> chosen;
  for (std::size_t place = 1; place < layout.plan().relays; ++place) {
    for (NodeIndex node = 0; node < layout.plan().nodes() && chosen.size() < count; ++node) {
      const Machine& machine = layout.machine(node);
      if (!machine.colludes && place < machine.relays.size()) chosen.push_back(machine.relays[place]);
    }
  }
  if (chosen.size() < count) throw Error("--unhosted: the honest nodes can spare only {} relays", chosen.size());
  return chosen;
}

nlohmann::json cast_of(const Layout& layout, const Network& network, const std::vector<std::uint32_t>& unhosted) {
  nlohmann::json cast{{"network", to_hex(network.id)}, {"unhosted", unhosted}};
  for (NodeIndex node = 0; node < layout.plan().nodes(); ++node) {
    std::vector<std::uint32_t> hosted = layout.machine(node).relays;
    std::erase_if(hosted, [&](std::uint32_t relay) { return std::ranges::count(unhosted, relay) > 0; });
    cast["nodes"].push_back({{"relays", hosted},
                             {"colludes", layout.machine(node).colludes},
                             {"is_lost", layout.machine(node).is_lost},
                             {"http", to_string(layout.local_http(node))}});
  }
  for (std::uint32_t relay = 0; relay < layout.plan().relays; ++relay) {
    cast["relays"].push_back({{"key", to_hex(network.genesis.founders[relay].entry.key)},
                              {"colludes", layout.scenario().cast[relay].colludes},
                              {"lies", layout.scenario().claims_falsely(relay)}});
  }
  if (layout.plan().loss.restart_at != 0)
    cast["maintainer"] = {{"node", layout.maintainer()}, {"url", layout.directory_url()}};
  for (const PublicKey& key : keys_of(first_state(network.genesis).committee)) cast["committee"].push_back(to_hex(key));
  return cast;
}

struct PrepareOptions {
  std::filesystem::path plan;
  std::filesystem::path data;
  std::filesystem::path records;
  std::vector<NodeIndex> nodes;
  std::uint32_t unhosted = 16;
};

void prepare(const PrepareOptions& options) {
  const Layout layout(read_plan(options.plan));
  const std::shared_ptr<const Network> network = found_network(layout);
  const std::vector<std::uint32_t> unhosted = unhosted_relays(layout, options.unhosted);
  for (const NodeIndex node : options.nodes) {
    const NodePaths paths(options.data, options.records, node);
    set_up_node(layout, *network, node, paths);
    NodeConfig config = read_config(paths.config);
    for (const std::uint32_t relay : unhosted) {
      std::erase_if(config.relays, [&](const RelayConfig& hosted) {
        return hosted.description.id == network->genesis.founders[relay].id();
      });
    }
    write_file_atomically(paths.config, config_text(config));
    write_json(paths.home / kCastFile, cast_of(layout, *network, unhosted));
  }
}

// A report has an entry for each scheduled partner, and the schedule follows from the epoch before.
void sign_reports(const std::filesystem::path& home, const std::string& url, Epoch epoch) {
  const Plan plan = read_plan(home / "plan.json");
  const std::shared_ptr<const Network> network = read_genesis_file(home / "genesis");
  const RemoteArchive archive(Egress::of_environment(), url, network->genesis.term_epochs);
  const std::optional<State> before = archive.load<State>(Table::kState, epoch - 1);
  if (!before) throw Error("{} does not keep the state of epoch {}", url, epoch.value - 1);
  const Context context(network, replay(Context(network, *before), load_record(archive, epoch - 1)).next);

  const auto cast = read_json<nlohmann::json>(home / kCastFile);
  nlohmann::json twins = nlohmann::json::array();
  for (const std::uint32_t relay : cast.at("unhosted").get<std::vector<std::uint32_t>>()) {
    Report report{epoch, {relay}, network->rules.newest()};
    report.round_trips.resize(context.schedule.partners_of({relay}).size());
    const auto sign = [&] {
      return to_hex(encode(Signed<Report>::by(lab_key(plan, relay), context.scope(Purpose::kReport), report)));
    };
    const std::string first = sign();
    report.round_trips.at(0).units = RoundTrip::kNoAnswer;
    twins.push_back(nlohmann::json::array({first, sign()}));
  }
  write_output(twins.dump() + "\n");
}

struct TwinOptions {
  std::filesystem::path home;
  std::filesystem::path log;
  std::uint32_t first_fault = 0;
  std::uint32_t draw = 0;
  bool own_pairs = false;
};

void print_twin(const TwinOptions& options) {
  const Layout layout(read_plan(options.home / "plan.json"));
  const std::shared_ptr<const Network> network = read_genesis_file(options.home / "genesis");
  Twin twin(layout, network->genesis, read_json<nlohmann::json>(options.home / kCastFile).at("unhosted"),
            {options.first_fault}, options.draw, options.own_pairs ? Twin::Pairs::kOwn : Twin::Pairs::kOfTheRun);
  State state = first_state(network->genesis);
  nlohmann::json epochs = nlohmann::json::array();
  for (const auto& sealed : read_json<nlohmann::json>(options.log)) {
    const Context context(network, std::move(state));
    const auto block = decode<Block>(from_hex(sealed.at("block").get<std::string>()));
    if (block.header.state != context.state_hash) throw Error("epoch {} is of another log", context.epoch().value);
    const auto beacon = decode<Digest>(from_hex(sealed.at("beacon").get<std::string>()));
    Outcome outcome = conclude(context, block.header, rule_on(context, block), beacon);
    state = std::move(outcome.next);
    if (!outcome.statement.complete) continue;
    const std::vector<Finding> findings = twin.judge(context, measurements_of(context, block.body));
    std::vector<std::size_t> verified;
    for (std::size_t relay = 0; relay < findings.size(); ++relay) {
      if (findings[relay].status == Status::kVerified) verified.push_back(relay);
    }
    epochs.push_back({{"epoch", context.epoch().value}, {"verified", verified}});
  }
  write_output(epochs.dump() + "\n");
}

void add_prepare(CLI::App& program) {
  const auto options = std::make_shared<PrepareOptions>();
  CLI::App& command = *program.add_subcommand("prepare", "Set up nodes' folders, leaving some relays to clients");
  command.add_option("--plan", options->plan)->required();
  command.add_option("--index", options->nodes, "The nodes, from 0")->required();
  command.add_option("--data", options->data, "As for machine")->required();
  command.add_option("--records", options->records, "As for machine")->required();
  command.add_option("--unhosted", options->unhosted, "Honest relays that no node hosts")->capture_default_str();
  command.callback([options] { prepare(*options); });
}

void add_sign_reports(CLI::App& program) {
  struct Options {
    std::filesystem::path home;
    std::string url;
    std::uint32_t epoch = 0;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *program.add_subcommand("sign-reports", "Print two reports for each relay that no node hosts");
  command.add_option("--home", options->home, "A node's folder, from prepare")->required();
  command.add_option("--node", options->url, "The URL of a node that has sealed the epoch before")->required();
  command.add_option("--epoch", options->epoch)->required()->check(CLI::PositiveNumber);
  command.callback([options] { sign_reports(options->home, options->url, {options->epoch}); });
}

void add_twin(CLI::App& program) {
  const auto options = std::make_shared<TwinOptions>();
  CLI::App& command = *program.add_subcommand("twin", "Judge a run's log again without its faults");
  command.add_option("--home", options->home, "A node's folder, from prepare")->required();
  command.add_option("--log", options->log, "JSON: each epoch's block and beacon in hex, from epoch 0")->required();
  command.add_option("--first-fault", options->first_fault, "The first epoch that a fault touched")->required();
  command.add_option("--draw", options->draw, "Decides the noise of the mended times");
  command.add_flag("--own-pairs", options->own_pairs, "Draw the pairs from the twin's roster and standings");
  command.callback([options] { print_twin(*options); });
}

}  // namespace
}  // namespace driftway::lab

void driftway::add_history_commands(CLI::App& program) {
  lab::add_prepare(program);
  lab::add_sign_reports(program);
  lab::add_twin(program);
}
