// Writes a node's folder with a month-old log that ends now, and the states of two clients that were away.
//
// Every epoch that a client can ask for is really decided, judged and sealed: the first, each term's last, and the last
// three. The others are skipped, as by a node that was far behind. The node hosts the present committee, so it needs no
// peers.
#include <CLI/CLI.hpp>

#include "config/config.h"
#include "config/node_files.h"
#include "files/whole_file.h"
#include "lab/world/plot.h"
#include "store/sqlite_store.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace {

constexpr Seconds kEpochLength{3590};  // Thirty terms of whole hours would just outlast the trust in a checkpoint.
constexpr std::uint8_t kAddressBlock = 91;

constexpr std::uint16_t kMirrorPort = 7401;
constexpr std::size_t kRelaysAtAMirror = 3;  // So that one of them is verified.

struct Options {
  std::uint32_t relays = 0;
  std::filesystem::path folder;
  Epoch last_epoch{720};
  std::vector<std::string> mirrors;
};

// Ids are 40 hex digits, like fingerprints, which compress worse than the lab's.
Genesis genesis_of(const Scenario& scenario, const Options& options) {
  const std::uint32_t relays = options.relays;
  std::vector<std::string> ids(relays);
  for (std::uint32_t relay = 0; relay < relays; ++relay) ids[relay] = to_hex(hash_of("id", relay)).substr(0, 40);
  std::ranges::sort(ids);
  const auto now = std::chrono::floor<Seconds>(std::chrono::system_clock::now());
  Genesis genesis{.name = "month",
                  .first_close = now - options.last_epoch.value * kEpochLength,
                  .epoch_length = kEpochLength,
                  .founders = founders(relays)};
  for (std::uint32_t relay = 0; relay < relays; ++relay) {
    Description& description = genesis.founders[relay].entry.description;
    description.id = ids[relay];
    description.claim = scenario.claim(relay);
    description.addresses.ipv4.value().bytes[1] = kAddressBlock;
    if (relay >= kRelaysAtAMirror * options.mirrors.size()) continue;
    description.addresses = parse_addresses(options.mirrors[relay % options.mirrors.size()]);
    description.mirror_port = kMirrorPort;
  }
  return genesis;
}

void close_measured(Chain& chain, const Scenario& scenario, Epoch epoch) {
  State state = chain.context->state;
  state.epoch = epoch;
  state.closes_at = chain.network->genesis.first_close + epoch.value * kEpochLength;
  chain.context = std::make_shared<const Context>(chain.network, state);
  chain.archive.commit(std::array{write_of(Table::kState, epoch, state)});

  const Schedule& schedule = chain.context->schedule;
  const Measurements measured = scenario.measure(schedule, epoch);
  Body body = chain.body();
  for (Part& part : body[Section::kReports]) {
    const std::vector round_trips(measured.begin() + schedule.first[part.slot],
                                  measured.begin() + schedule.first[part.slot + 1]);
    part = chain.sign(key_of(part.slot), Purpose::kReport, part.slot, Report{epoch, {part.slot}, {1}, round_trips});
  }
  chain.close(std::move(body));
}

void write_node(const Chain& chain, const std::filesystem::path& folder) {
  const Context& context = *chain.context;
  const auto at = [](std::string_view port) {
    return parse_endpoint(fmt::format("127.{}.0.1:{}", kAddressBlock, port));
  };
  NodeConfig config{.genesis = "genesis",
                    .data = "data",
                    .directories = {{"directory.csv"}},
                    .peer_listen = {at("7000")},
                    .public_http = {at("7401")},
                    .local_http = {at("7402")}};
  Directory directory;
  std::filesystem::create_directories(folder / "keys");
  for (std::uint32_t relay = 0; relay < context.state.roster.size(); ++relay) {
    const Entry& entry = context.state.roster[relay].entry;
    directory.by_id[entry.description.id] = {entry.key, entry.description.addresses};
    if (std::ranges::count(context.keys, entry.key) == 0) continue;
    config.relays.push_back({.description = entry.description, .key_file = fmt::format("keys/{}", relay)});
    // Every copy of this folder hosts it, wherever its address is.
    if (entry.description.mirror_port != 0) config.relays.back().probe_listen = {at(std::to_string(10'000 + relay))};
    write_key_file(folder / config.relays.back().key_file, key_of(relay));
  }
  std::vector<Write> writes;
  writes.reserve(chain.archive.values.size());
  for (const auto& [key, value] : chain.archive.values) writes.push_back({key, value});
  create_store(folder / config.data, writes);
  write_file_atomically(folder / config.genesis, text_of(encode(context.genesis())));
  write_file_atomically(folder / config.directories.front().file, directory_text(directory));
  write_file_atomically(folder / "node.toml", config_text(config));
}

void write_month(const Options& options) {
  const std::filesystem::path& folder = options.folder;
  const Epoch last = options.last_epoch;
  const Scenario scenario = first_scenario({.relays = options.relays});
  Chain chain(genesis_of(scenario, options));
  const Genesis& genesis = chain.network->genesis;
  chain.close();
  for (Epoch epoch{1}; epoch <= last; epoch = epoch + 1) {
    if (epoch == Epoch{1} || genesis.ends_term(epoch) || epoch + 2 >= last) close_measured(chain, scenario, epoch);
  }
  write_node(chain, folder);
  for (const auto& [name, epoch] : {std::pair{"month.state", Epoch{1}}, {"hour.state", last - 1}}) {
    client::Client client(client::Checkpoint::of(*chain.network));
    client.refresh(Mirror(chain, epoch), genesis.first_close + epoch.value * kEpochLength);
    write_file_atomically(folder / name, text_of(client.saved()));
  }
}

}  // namespace
}  // namespace driftway::testing

int main(int count, char** arguments) try {
  driftway::testing::Options options;
  CLI::App program("A month's log to time clients on");
  program.add_option("relays", options.relays)->required()->check(CLI::Range(100, 100'000));
  program.add_option("folder", options.folder)->required()->check(CLI::NonexistentPath);
  program.add_option("--last-epoch", options.last_epoch.value, "720 begins a term")->check(CLI::Range(3, 720));
  program.add_option("--mirrors", options.mirrors, "Addresses to name as mirrors");
  CLI11_PARSE(program, count, arguments);
  driftway::testing::write_month(options);
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
