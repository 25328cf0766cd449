#include "node/node.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>

#include "cli/operators/bindings.h"
#include "cli/operators/commands.h"
#include "cli/operators/free_ports.h"
#include "cli/operators/owed_recovery.h"
#include "config/node_files.h"
#include "files/utc_time.h"
#include "node/data_folder.h"
#include "node/descriptors.h"
#include "node/followed_directory.h"
#include "node/logging.h"
#include "node/signals.h"
#include "protocol/resumption.h"
#include "protocol/sync/checkpoint.h"
#include "store/folder.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

// As sd_notify(3), whose library would add a tenth to the start of every command. If this datagram is lost, systemd
// reports a start that timed out.
void tell_systemd_ready() {
  const char* setting = secure_getenv("NOTIFY_SOCKET");
  if (setting == nullptr) return;
  std::string path = setting;
  if (path.starts_with('@')) path.front() = '\0';
  boost::asio::io_context context;
  boost::system::error_code failure;
  boost::asio::local::datagram_protocol::socket(context, boost::asio::local::datagram_protocol())
      .send_to(boost::asio::buffer(std::string_view("READY=1")), path, 0, failure);
  if (failure) spdlog::warn("cannot tell systemd that the node is ready: {}", failure.message());
}

Environment trusted_environment(const NodeConfig& config, std::optional<Origin> origin,
                                std::optional<std::uint32_t> lost_before_close) {
  const WallTime now = SystemClock().now().wall;
  const std::shared_ptr<const Network> network = read_genesis_file(config.genesis);
  const Genesis& genesis = network->genesis;
  // Before --new is used up.
  if (!store_exists(config.data)) refuse_retired_genesis(genesis, now);
  if (origin == Origin::kNew) refuse_old_trust(genesis, {.closes_at = genesis.first_close}, config.checkpoint, now);
  Environment environment = system_environment(config, origin, network);
  const Epoch epoch = environment.store->load_required<Head>(Table::kHead, {}, "head").epoch;
  State open;  // Its first fields are enough.
  Reader(environment.store->get({Table::kState, epoch}).value())
      .get_all(open.epoch, open.previous_block, open.beacon, open.closes_at);
  refuse_old_trust(genesis, open, config.checkpoint, now);
  if (lost_before_close) {
    environment.store->commit(
        inherit_tickets(*network, *environment.store, public_keys_of(config), {*lost_before_close}, now));
    spdlog::warn(
        "the store now signs for its {} keys, on your word that their earlier stores stopped for good before epoch {} "
        "closed, at {}. Never start one of those again",
        config.relays.size(), epoch.value, utc_text(open.closes_at));
  }
  return environment;
}

// What would otherwise fail only once the store is made. The node then starts on the directory's spare.
void check_first_start(const NodeConfig& config) {
  require_free_ports(config);
  const std::vector<DirectoryFeed> feeds = directory_feeds(config, read_genesis_file(config.genesis).get());
  store::make_synced_folder(config.data);
  const FollowedDirectory first_read(feeds);
}

}  // namespace

void run_node_command(const NodeOptions& options) {
  outlive_stray_signals();
  log_to_standard_error();

  // Whatever stops this start, the service's next one must not vote on a snapshot.
  if (options.recover) owe_recovery(options.config);
  const NodeConfig config = read_config(options.config);
  if (options.recover) note_recovery(config.data);
  pass_on_owed_recovery(options.config, config.data);
  // A slip in a key file would otherwise show only after --new has been used up.
  read_keys_of(config);
  for (const RelayConfig& relay : config.relays) {
    const std::optional<std::string> problem = binding_problem(config, relay);
    if (problem) spdlog::warn("relay {:?}: {}", relay.description.id, *problem);
  }

  std::optional<Origin> origin;
  if (options.is_new) origin = Origin::kNew;
  if (options.recover) origin = Origin::kRecovered;
  if (options.moved) origin = Origin::kMoved;
  if (options.never_restored) origin = Origin::kVouched;
  if (options.prepare_only) {
    // So that a script can run this on any machine. It is the word that is always safe, but a founder's costs a vote.
    if (!origin && !store_exists(config.data) &&
        SystemClock().now().wall > read_genesis_file(config.genesis)->genesis.first_close) {
      spdlog::warn("{} holds no store, so this makes one as --recover does", config.data.string());
      origin = Origin::kRecovered;
    }
    allow_many_descriptors();
    trusted_environment(config, origin, options.lost_before_close);
    forget_owed_recovery(options.config);
    return spdlog::info("the store in {} is ready", config.data.string());
  }
  run_node_until_signalled(config, [&] {
    if (origin == Origin::kNew && !store_exists(config.data)) check_first_start(config);
    Environment environment = trusted_environment(config, origin, options.lost_before_close);
    forget_owed_recovery(options.config);
    environment.on_ready = tell_systemd_ready;
    return environment;
  });
}

}  // namespace driftway
