#include "lab/cluster/node_folder.h"

#include "config/config.h"
#include "config/node_files.h"
#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "lab/cluster/evasion.h"
#include "lab/cluster/process.h"

namespace driftway::lab {
namespace {

Directory directory_of(const Roster& founders) {
  Directory directory;
  for (const Relay& relay : founders)
    directory.by_id[relay.id()] = {relay.entry.key, relay.entry.description.addresses};
  return directory;
}

// Every node starts with the signed edition as its last good copy, so that they do not all download it at once.
void follow_the_maintainer(const Layout& layout, const Network& network, NodeIndex node, const NodePaths& paths,
                           std::string_view rows, NodeConfig& config) {
  constexpr std::chrono::days kValidFor{30};
  const SecretKey key(KeySeed{hash_of("lab directory key", layout.plan().seed).bytes});
  const WallTime published = std::chrono::floor<Seconds>(layout.plan().first_close() - std::chrono::hours{1});
  const std::string edition = signed_directory_text(
      rows, {.network = network.id, .published_at = published, .valid_until = published + kValidFor}, key);
  config.directories = {{.url = layout.directory_url(), .key = key.public_key()}};
  std::filesystem::create_directories(paths.store);
  write_file_atomically(paths.home / directory_feeds(config, &network).front().spare, edition);
  if (node != layout.maintainer()) return;
  std::filesystem::create_directories(paths.home / "site");
  write_file_atomically(paths.home / "site/directory.csv", edition);
  std::filesystem::remove(paths.home / "directory.key");
  write_key_file(paths.home / "directory.key", key);
}

}  // namespace

NodePaths::NodePaths(const std::filesystem::path& data_folder, const std::filesystem::path& records_folder,
                     NodeIndex node)
    : home(std::filesystem::absolute(data_folder) / fmt::format("node-{}", node)),
      plan(home / "plan.json"),
      config(home / "node.toml"),
      genesis(home / "genesis"),
      directory(home / "directory.csv"),
      store(home / "data"),
      recomputed(home / "recomputed-verdict"),
      real_paths(home / "real-paths.json"),
      record(std::filesystem::absolute(records_folder) / fmt::format("node-{}.json", node)),
      log(std::filesystem::path(record).replace_extension("log")),
      probe_errors(std::filesystem::path(record).replace_extension("probes")),
      time_sheet(std::filesystem::path(record).replace_extension("times")) {}

std::vector<std::string> node_command(const NodePaths& paths, NodeIndex node) {
  return {this_program(), "node",
          "--data",       paths.home.parent_path(),
          "--records",    paths.record.parent_path(),
          "--index",      std::to_string(node)};
}

std::string nodes_csv(const Layout& layout, std::span<const RunningNode> nodes) {
  CsvWriter csv;
  csv.row({"node", "pid", "http", "data"});
  for (const auto& [node, process, store] : nodes) {
    csv.row({std::to_string(node), std::to_string(process), "http://" + to_string(layout.local_http(node)),
             store.string()});
  }
  return csv.take();
}

SecretKey lab_key(const Plan& plan, std::uint32_t relay) {
  return SecretKey(KeySeed{hash_of("lab key", plan.seed, relay).bytes});
}

std::shared_ptr<const Network> found_network(const Layout& layout) {
  const Plan& plan = layout.plan();
  Genesis genesis{.format = genesis_format(plan.first_rules()),
                  .name = "lab",
                  .first_close = plan.first_close(),
                  .epoch_length = Seconds{plan.epoch_seconds},
                  .deadline = Seconds{plan.deadline_seconds},
                  .seats = plan.seats,
                  .term_epochs = plan.term_epochs,
                  .most_changes = plan.most_changes,
                  .committee_seed = plan.committee_seed(),
                  .founders = Roster(plan.relays)};
  if (plan.switch_at != 0) genesis.upgrade_notice_epochs = plan.switch_at - 2;  // Epoch 1 has the first signals.
  for (NodeIndex node = 0; node < plan.nodes(); ++node) {
    const std::vector<std::uint32_t>& relays = layout.machine(node).relays;
    for (std::size_t place = 0; place < relays.size(); ++place) {
      const SecretKey key = lab_key(plan, relays[place]);
      const Entry honest{layout.description(node, place), key.public_key(), sharing_key_of(key)};
      genesis.founders[relays[place]] = {evasive_entry(layout, relays[place], honest), KeptStanding::of_founder()};
    }
  }
  return std::make_shared<const Network>(std::move(genesis));
}

void list_joiners(const Layout& layout, const Network& network, Epoch epoch, const NodePaths& paths) {
  const Plan& plan = layout.plan();
  Directory directory = directory_of(network.genesis.founders);
  for (NodeIndex node = 0; node < plan.nodes(); ++node) {
    for (std::size_t place = layout.machine(node).relays.size();
         const std::uint32_t joiner : layout.machine(node).joiners) {
      if (joiner >= plan.relays + plan.arrivals.joins_by(epoch)) break;
      const Description description = layout.description(node, place++);
      directory.by_id[description.id] = {lab_key(plan, joiner).public_key(), description.addresses};
    }
  }
  write_file_atomically(paths.directory, directory_text(directory));
}

void set_up_node(const Layout& layout, const Network& network, NodeIndex node, const NodePaths& paths) {
  std::filesystem::create_directories(paths.record.parent_path());
  if (std::filesystem::exists(paths.config)) {
    if (read_genesis_file(paths.genesis)->id != network.id) throw Error("{} holds another run", paths.home.string());
    return;
  }
  std::filesystem::create_directories(paths.home / "keys");
  NodeConfig config{.genesis = paths.genesis.filename(),
                    .data = paths.store.filename(),
                    .directories = {{paths.directory.filename()}},
                    .peer_listen = {layout.peer_endpoint(node)},
                    .public_http = {layout.public_http(node)},
                    .local_http = {layout.local_http(node)},
                    .worker_threads = layout.plan().worker_threads};
  for (const IpAddress& ip : layout.machine(node).more_ips) {
    config.peer_listen.push_back({ip, layout.peer_endpoint(node).port});
  }
  config.http_mbit = static_cast<std::uint32_t>(std::ceil(layout.machine(node).line_mbit / 2));
  std::vector<std::uint32_t> hosted = layout.machine(node).relays;
  std::ranges::copy(layout.machine(node).joiners, std::back_inserter(hosted));
  for (const std::uint32_t relay : hosted) {
    const Description description = layout.description(node, config.relays.size());
    config.relays.push_back({.description = description, .key_file = "keys/" + description.id + ".key"});
    const std::filesystem::path key_file = paths.home / config.relays.back().key_file;
    std::filesystem::remove(key_file);  // Left by a set-up that was cut short.
    write_key_file(key_file, lab_key(layout.plan(), relay));
  }
  write_plan(paths.plan, layout.plan());
  write_file_atomically(paths.genesis, text_of(encode(network.genesis)));
  const std::string rows = directory_text(directory_of(network.genesis.founders));
  if (layout.plan().loss.restart_at == 0) {
    write_file_atomically(paths.directory, rows);
  } else {
    follow_the_maintainer(layout, network, node, paths, rows, config);
  }
  write_file_atomically(paths.config, config_text(config));  // Last, since it marks the folder as set up.
}

}  // namespace driftway::lab
