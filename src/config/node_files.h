// The files that a node's configuration names. Every function throws Error, naming the file.
#pragma once

#include <filesystem>
#include <map>

#include "config/config.h"
#include "directory/directory_watch.h"
#include "log/context.h"

namespace driftway {

// The seed in hex, on one line. A file that is open to anyone but its owner and the node's user is refused. Whoever
// runs this, the node's user is the owner of its `data` folder. Until there is one, it is the one user in the file's
// access list.
SecretKey read_key_file(const std::filesystem::path& file, const std::filesystem::path& data);
SecretKey read_key_file(const std::filesystem::path& file);  // For a key that this process's own user is to sign with.
void write_key_file(const std::filesystem::path& file, const SecretKey& key);  // Never over another.
// The same for any number, which share their waits for the disk. A power cut leaves none of them cut short.
void write_key_files(const std::map<std::filesystem::path, SecretKey>& keys);
std::vector<SecretKey> read_keys_of(const NodeConfig& config);  // By relay. No two may be the same.

std::shared_ptr<const Network> read_genesis_file(const std::filesystem::path& file);  // Holds encode(genesis).
// Null if it is newer.

std::vector<DirectoryFeed> directory_feeds(const NodeConfig& config, const Network* network);  // Null: for any network.

}  // namespace driftway
