// Which keys ran in a data folder, by their own signatures. All else in a folder is public or unsigned, so without
// these a colluder could edit an old copy of its own to speak for every seat in a relaunch. They are never sent to a
// peer.
#pragma once

#include <filesystem>
#include <set>

#include "base/signing.h"

namespace driftway {

void sign_folder(const std::filesystem::path& folder, const NetworkId& network, std::span<const SecretKey> keys);

// None if the folder's signatures are missing or damaged.
std::set<PublicKey> owners_of_folder(const std::filesystem::path& folder, const NetworkId& network);

}  // namespace driftway
