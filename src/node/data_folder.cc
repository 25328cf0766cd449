#include "node/data_folder.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "config/node_files.h"
#include "log/memory_archive.h"
#include "protocol/resumption.h"

namespace driftway {
namespace {

constexpr std::string_view kRecoveryIsStillOwed = "The recovery has not begun, so the next start needs --recover too";

void check_resumption_of(const Archive& archive, const std::filesystem::path& folder, const Network& network) try {
  check_network_of(archive, folder, network);
  check_resumption(network, archive);
} catch (const Invalid& cause) {
  throw Damaged("the store in {} is damaged: {}. Start the node once with --recover", folder.string(), cause.what());
}

void set_aside_if_damaged(const std::filesystem::path& folder, const Network& network) {
  try {
    spdlog::info("checking every value in {}", folder.string());
    check_store(folder, LostWrites::kAccept);
    check_resumption_of(*open_archive(folder), folder, network);
  } catch (const Damaged&) {
    spdlog::warn("the store is damaged, and is now in {}", set_store_aside(folder).string());
  } catch (const Unreadable&) {
    spdlog::warn("the store cannot be read, and is now in {}", set_store_aside(folder).string());
  }
}

}  // namespace

void check_network_of(const Archive& archive, const std::filesystem::path& folder, const Network& network) {
  check_network_of(archive, folder, network.id);
}

void check_network_of(const Archive& archive, const std::filesystem::path& folder, const NetworkId& network) {
  const std::optional<Bytes> head = archive.get({Table::kHead});
  if (!head) throw Damaged("the store in {} has no head. Start the node once with --recover", folder.string());
  if (const auto found = Reader(*head).get<NetworkId>(); found != network) {  // In every format, it comes first.
    throw Error("{} holds the log of network {}, but the genesis file is that of {}", folder.string(), to_hex(found),
                to_hex(network));
  }
}

// A store that cannot be read is left to whoever opens it next, who reports that or recovers from it.
void refuse_retired_folder(const std::filesystem::path& folder, const Network& network) try {
  if (network.genesis.first_rules() >= kOldestRules || !store_exists(folder)) return;
  const std::unique_ptr<Archive> archive = open_archive(folder);
  check_network_of(*archive, folder, network);
  refuse_retired_store(*archive);
} catch (const Damaged&) {
  return;
} catch (const Unreadable&) {
  return;
} catch (const Invalid&) {
  return;
}

void note_recovery(const std::filesystem::path& folder) try {
  if (store_exists(folder)) note_doubt(folder);
} catch (const Error& cause) {
  throw Error("{}. {}", cause.what(), kRecoveryIsStillOwed);
}

std::unique_ptr<Store> open_data_folder(const std::filesystem::path& folder, const Network& network,
                                        std::optional<Origin> origin, const std::set<PublicKey>& keys) try {
  refuse_retired_folder(folder, network);
  if (origin == Origin::kRecovered && store_exists(folder)) {
    note_doubt(folder);
    set_aside_if_damaged(folder, network);
  }
  if (const auto aside = origin == Origin::kRecovered ? set_unreadable_stamp_aside(folder) : std::nullopt) {
    spdlog::warn("the folder's stamp cannot be listed, and is now {}", aside->string());
  }
  const bool existed = store_exists(folder);
  if (!existed && origin != Origin::kRecovered && has_note_of_doubt(folder)) {
    throw Error("the recovery of {} was interrupted: start the node once more with --recover", folder.string());
  }
  if (!existed && origin != Origin::kNew && origin != Origin::kRecovered) {
    throw Error(
        "{} holds no store. If this node's keys have never run on this genesis, start it once with --new. "
        "If they have, or you are not sure, use --recover: the node then catches up before it votes again",
        folder.string());
  }
  if (existed && origin == Origin::kNew) {
    open_archive(folder);  // A store of another format needs other advice.
    throw Error("{} already holds a store: start the node without --new", folder.string());
  }
  if (!existed) create_store(folder, prepare_store(network, MemoryArchive(), *origin, system_entropy(), keys));
  if (origin == Origin::kNew) {  // A main file that counts no commit would pass for whole if it were copied alone.
    const std::unique_ptr<Store> fresh = open_store(folder);
    fresh->commit(std::array{Write{{Table::kHead}, fresh->get({Table::kHead})}});
  }

  if (origin.value_or(Origin::kMoved) == Origin::kMoved && has_note_of_doubt(folder)) origin = Origin::kDoubted;
  const bool recovers = existed && origin == Origin::kRecovered;
  std::unique_ptr<Store> store;
  try {
    store = open_store(folder, recovers ? LostWrites::kAccept : LostWrites::kRefuse,
                       origin ? Copies::kAccept : Copies::kRefuse);
  } catch (const Copied&) {
    note_doubt(folder);
    origin = Origin::kDoubted;
    store = open_store(folder, LostWrites::kRefuse, Copies::kAccept);
  }
  check_resumption_of(*store, folder, network);
  if (origin && origin != Origin::kRecovered && was_rolled_back(folder)) {
    spdlog::warn("{} is a restored backup, since its stamp counts more commits. The node goes on as with --recover",
                 folder.string());
    origin = Origin::kRecovered;
  } else if (origin == Origin::kDoubted && !keys.empty()) {
    spdlog::warn("{} may be a copy or a restored backup. {}", folder.string(), kWhatADoubtCosts);
  }
  if (existed && origin) store->commit(prepare_store(network, *store, *origin, system_entropy()));
  remove_note_of_doubt(folder);
  return store;
} catch (const Error& cause) {
  if (origin != Origin::kRecovered || keys.empty()) throw;
  throw Error("{}. {}", cause.what(), kRecoveryIsStillOwed);
}

std::set<PublicKey> public_keys_of(const NodeConfig& config) {
  std::set<PublicKey> keys;
  for (const RelayConfig& relay : config.relays) keys.insert(read_key_file(relay.key_file).public_key());
  return keys;
}

std::unique_ptr<Store> open_data_folder(const NodeConfig& config, const Network& network,
                                        std::optional<Origin> origin) {
  return open_data_folder(config.data, network, origin, public_keys_of(config));
}

}  // namespace driftway
