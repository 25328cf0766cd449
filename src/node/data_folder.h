#pragma once

#include <filesystem>

#include "config/config.h"
#include "protocol/protocol.h"
#include "store/sqlite_store.h"

namespace driftway {

inline constexpr std::string_view kWhatADoubtCosts =
    "Its keys do not vote until the log has freed them, which takes an epoch or two. Should the log be waiting for "
    "them, start the node once with --never-restored, but only if that is true of the folder, its keys have not run "
    "elsewhere since, and no copy of it will run";

// Opens a node's store. With no `origin` it must be there already: a node that made one over a lost one would forget
// its votes. kNew makes one for `keys`, and refuses if there is one. kRecovered makes one or takes what is there,
// setting a damaged one aside, and the node then abstains until its lost votes cannot matter. kMoved takes a copy
// as it is, and kVouched also ends every doubt. A folder that may be a copy, and has no `origin`, is opened as
// kDoubted. One that is proven to be a backup is opened as kRecovered, whatever `origin` says.
std::unique_ptr<Store> open_data_folder(const std::filesystem::path& folder, const Network& network,
                                        std::optional<Origin> origin, const std::set<PublicKey>& keys = {});

// Throws Error if it holds a store that only release 0.4.0 can go on from. It writes nothing.
void refuse_retired_folder(const std::filesystem::path& folder, const Network& network);

// Keeps any store in `folder` from voting, until a start has committed its recovery or a doubt.
void note_recovery(const std::filesystem::path& folder);

std::set<PublicKey> public_keys_of(const NodeConfig& config);

// Like open_data_folder above, for a node's settings.
std::unique_ptr<Store> open_data_folder(const NodeConfig& config, const Network& network, std::optional<Origin> origin);

// Throws Error unless the store in `folder` is of this network.
void check_network_of(const Archive& archive, const std::filesystem::path& folder, const Network& network);
void check_network_of(const Archive& archive, const std::filesystem::path& folder, const NetworkId& network);

}  // namespace driftway
