// The rest of a large network, for volunteer.py. A few real nodes host every relay but one. They send no probes: their
// reports come from one of the lab's worlds, so that 100,000 relays fit on a core or two.
#include <sodium.h>

#include <CLI/CLI.hpp>

#include "config/node_files.h"
#include "files/whole_file.h"
#include "lab/world/plot.h"
#include "node/data_folder.h"
#include "node/driver.h"
#include "node/logging.h"
#include "tests/roster/founders.h"

namespace driftway {
namespace {

constexpr std::uint32_t kVolunteer = 0;  // A place in the roster.
constexpr std::uint16_t kFirstPeerPort = 7100;

bool is_trusting = false;  // Not while the program tests libsodium.

struct Options {
  std::filesystem::path folder;
  std::uint32_t relays = 0;
  std::uint32_t seed = 1;
  RuleVersion rules = kNewestRules;
  std::uint32_t epoch_seconds = 0;
  std::uint32_t warm_up_seconds = 0;
  std::uint32_t nodes = 1;
  std::uint32_t node = 0;
};

// Ids are 40 hex digits and addresses are scattered, so that they compress no better than real ones.
Roster founders_of(const Scenario& world, std::uint32_t nodes) {
  Roster founders = testing::founders(world.cast.size());
  std::vector<std::string> ids(founders.size());
  for (std::uint32_t relay = 0; relay < ids.size(); ++relay) ids[relay] = to_hex(hash_of("id", relay)).substr(0, 40);
  std::ranges::sort(ids);
  Random random(Digest{}, "addresses");
  std::set<std::string> taken;
  for (std::uint32_t relay = 0; relay < ids.size(); ++relay) {
    std::string address = "192.168.0.2";
    while (!taken.insert(address).second) {
      address = fmt::format("10.{}.{}.{}", random.below(256), random.below(256), 1 + random.below(254));
    }
    founders[relay].entry.description = {ids[relay], parse_addresses(address), 7001,
                                         static_cast<std::uint16_t>(kFirstPeerPort + relay % nodes),
                                         world.claim(relay)};
  }
  return founders;
}

void found(const Options& options) {
  Genesis genesis{
      .format = genesis_format(options.rules),
      .name = "crowd",
      .epoch_length = Seconds{options.epoch_seconds},
      .valid_epochs = 1000,
      .founders = founders_of(first_scenario({.seed = options.seed, .relays = options.relays}), options.nodes)};
  genesis.first_close = std::chrono::ceil<Seconds>(SystemClock().now().wall) + Seconds{options.warm_up_seconds};
  Directory directory;
  for (const Relay& each : genesis.founders) {
    directory.by_id[each.id()] = {each.entry.key, each.entry.description.addresses};
  }
  const NodeConfig config{.genesis = "genesis",
                          .data = "data",
                          .directories = {{"directory.csv"}},
                          .peer_listen = {{Ipv4{}, kFirstPeerPort}},
                          .public_http = {parse_endpoint("127.0.0.1:7401")},
                          .local_http = {parse_endpoint("127.0.0.1:7402")},
                          .mirror_port = 0,
                          .http_mbit = 0,
                          .relays = {{genesis.founders[kVolunteer].entry.description, "key"}}};
  write_key_file(options.folder / "key", testing::key_of(kVolunteer));
  write_file_atomically(options.folder / config.genesis, text_of(encode(genesis)));
  write_file_atomically(options.folder / config.directories.front().file, directory_text(directory));
  write_file_atomically(options.folder / "node.toml", config_text(config));
}

class WithoutProbes final : public Protocol {
 public:
  WithoutProbes(std::unique_ptr<Protocol> product, Scenario world)
      : product_(std::move(product)), world_(std::move(world)) {}

  Effects step(Now now, Event event) override {
    if (results_ && std::holds_alternative<Tick>(event)) event = *std::exchange(results_, {});
    Effects effects = product_->step(now, std::move(event));
    if (const auto plan = std::exchange(effects.probe_plan, {})) {
      is_paused_ = std::filesystem::exists(fmt::format("pause-in-{}", plan->epoch.value));
      if (!is_paused_) results_ = results_of(*plan);
    }
    if (is_paused_) effects.jobs.clear();  // So nobody deals.
    if (results_) effects.wake_at = now.steady;
    return effects;
  }

  NodeView view() const override { return product_->view(); }

 private:
  ProbeResults results_of(const ProbePlan& plan) const {
    ProbeResults results{plan.epoch};
    for (const ProbeTask& task : plan.tasks) {
      RelayResults& own = results.relays.emplace_back(task.relay);
      for (const ProbePartner& partner : task.partners) {
        const std::optional<double> ms = world_.probe_ms(task.relay.value, partner.relay.value, plan.epoch);
        const RoundTrip measured = ms ? round_trip_of(*ms) : RoundTrip{RoundTrip::kNoAnswer};
        own.round_trips.push_back(world_.reported(task.relay.value, partner.relay.value, measured, plan.epoch));
      }
    }
    return results;
  }

  std::unique_ptr<Protocol> product_;
  Scenario world_;
  std::optional<ProbeResults> results_;
  bool is_paused_ = false;  // The epoch then lasts for ever, as an hour does to a node that starts.
};

void run(const Options& options) {
  const NodeConfig config{.data = options.folder / fmt::format("crowd-{}", options.node),
                          .directories = {{options.folder / "directory.csv"}},
                          .peer_listen = {{Ipv4{}, static_cast<std::uint16_t>(kFirstPeerPort + options.node)}}};
  auto genesis = decode<Genesis>(bytes_of(read_file(options.folder / "genesis")));
  RuleBook rules = RuleBook::released();
  rules.versions.resize(genesis.first_rules().value);  // So that it never switches.
  const auto network = std::make_shared<const Network>(std::move(genesis), std::move(rules));
  std::vector<HostedRelay> hosted;
  std::set<PublicKey> keys;
  const Roster& founders = network->genesis.founders;
  for (std::uint32_t relay = options.node; relay < founders.size(); relay += options.nodes) {
    if (relay == kVolunteer) continue;
    hosted.push_back({testing::key_of(relay), founders[relay].entry.description});
    keys.insert(founders[relay].entry.key);
  }
  Environment environment{network, open_data_folder(config.data, *network, Origin::kNew, keys),
                          std::make_shared<SystemClock>(), make_tcp_links(tcp_options(config))};
  environment.protocol = [&](ProtocolInputs inputs) {
    inputs.settings.relays = hosted;
    return std::make_unique<WithoutProbes>(standard_protocol(inputs),
                                           first_scenario({.seed = options.seed, .relays = options.relays}));
  };
  is_trusting = true;
  log_to_standard_error();
  Driver(config, environment).run({});
}

}  // namespace

// The crowd checks no signature or dealing, which would be most of its work. The volunteer does.
decltype(crypto_sign_verify_detached) real_verify asm("__real_crypto_sign_verify_detached");
decltype(crypto_sign_verify_detached) trust_signature asm("__wrap_crypto_sign_verify_detached");
decltype(dealing_is_valid) trust_dealing asm("__wrap_" CHECK_SYMBOL);
decltype(check_reports) trust_reports asm("__wrap_" BATCH_SYMBOL);

int trust_signature(const unsigned char* signature, const unsigned char* message, unsigned long long size,
                    const unsigned char* key) {
  return is_trusting ? 0 : real_verify(signature, message, size, key);
}

void trust_reports(const Context& /*context*/, const std::vector<Part>& /*all*/, const Bitmap& /*trusted*/) {}

bool trust_dealing(const Context& /*context*/, const Part& /*dealing*/) { return true; }

}  // namespace driftway

int main(int count, char** arguments) try {
  driftway::Options options;
  CLI::App program("The rest of a large network");
  program.add_option("--folder", options.folder)->required();
  program.add_option("--relays", options.relays)->required()->check(CLI::Range(300UL, driftway::kMostRelays));
  program.add_option("--nodes", options.nodes)->check(CLI::Range(1, 100));
  program.add_option("--seed", options.seed, "Of the world");
  CLI::App* found = program.add_subcommand("found", "Write the genesis, the directory and the volunteer's files");
  found->add_option("--rules", options.rules.value);
  found->add_option("--epoch-seconds", options.epoch_seconds)->required();
  found->add_option("--warm-up-seconds", options.warm_up_seconds)->required();
  CLI::App* run = program.add_subcommand("run", "Run one of the crowd's nodes");
  run->add_option("node", options.node)->required();
  program.require_subcommand(1);
  CLI11_PARSE(program, count, arguments);
  found->parsed() ? driftway::found(options) : driftway::run(options);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
