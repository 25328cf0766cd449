#include "config/node_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "files/access.h"
#include "files/content.h"
#include "files/whole_file.h"
#include "frozen/format1/door.h"

#include "files/system_call.h"

namespace driftway {

namespace fs = std::filesystem;

namespace {

SecretKey read_key_for(const fs::path& file, const std::set<uid_t>& readers) {
  const std::string text = visible_part(read_text_file(file));
  if (const std::string command = command_to_make_private(file, readers); !command.empty()) {
    throw Error("{0} is open to users other than its owner: run {1} {0}", file.string(), command);
  }
  try {
    return SecretKey(from_hex<KeySeed>(text));
  } catch (const Invalid&) {  // Its message might quote the secret.
    throw Error("{} is not a key file, which is one line of 64 hex digits", file.string());
  }
}

void create_key_file(const fs::path& file, const SecretKey& key, bool syncs) {
  const std::string text = to_hex(key.seed()) + "\n";
  const Descriptor descriptor = open_path(file, O_WRONLY | O_CREAT | O_EXCL, "write the key file", S_IRUSR | S_IWUSR);
  if (write(descriptor, text.data(), text.size()) == std::ssize(text) && (!syncs || fsync(descriptor) == 0)) return;
  const std::string cause = std::generic_category().message(errno);
  fs::remove(file);
  throw Error("cannot write the key file {}: {}", file.string(), cause);
}

void sync_file_system_once(const fs::path& folder, std::set<dev_t>& synced) {
  const Descriptor descriptor = open_path(folder, O_RDONLY, "sync");
  struct stat status{};
  expect(fstat(descriptor, &status) == 0 && (!synced.insert(status.st_dev).second || syncfs(descriptor) == 0), "sync",
         folder);
}

}  // namespace

SecretKey read_key_file(const fs::path& file) { return read_key_for(file, {}); }

SecretKey read_key_file(const fs::path& file, const fs::path& data) {
  if (const std::set<uid_t> users = writers_of(data); !users.empty()) return read_key_for(file, users);
  std::error_code unseen;
  return read_key_for(file, {fs::exists(file, unseen) ? sole_listed_user(file).value_or(geteuid()) : geteuid()});
}

std::vector<SecretKey> read_keys_of(const NodeConfig& config) {
  std::vector<SecretKey> keys;
  std::set<PublicKey> seen;
  for (const RelayConfig& relay : config.relays) {
    keys.push_back(read_key_file(relay.key_file, config.data));
    if (!seen.insert(keys.back().public_key()).second) {
      throw Error("two relays have the key in {}", relay.key_file.string());
    }
  }
  return keys;
}

void write_key_file(const fs::path& file, const SecretKey& key) {
  create_key_file(file, key, true);
  sync_folder_of(file);
}

// Syncing a whole file system waits for other programs' writes too, so it pays only for many keys.
void write_key_files(const std::map<fs::path, SecretKey>& keys) {
  constexpr std::size_t kMostKeysSyncedSingly = 100;
  const bool are_few = keys.size() <= kMostKeysSyncedSingly;
  const auto draft_of = [](const fs::path& file) { return fs::path(file.string() + ".draft"); };
  std::map<fs::path, fs::path> one_by_folder;
  for (const auto& [file, key] : keys) {
    fs::remove(draft_of(file));
    create_key_file(draft_of(file), key, are_few);
    one_by_folder.emplace(fs::absolute(file).parent_path(), file);
  }
  std::set<dev_t> synced;
  for (const auto& [folder, file] : one_by_folder) {
    if (!are_few) sync_file_system_once(folder, synced);
  }
  for (const auto& [file, key] : keys) {
    if (fs::exists(fs::symlink_status(file))) throw Error("cannot write the key file {}: it exists", file.string());
    fs::rename(draft_of(file), file);
  }
  for (const auto& [folder, file] : one_by_folder) sync_folder_of(file);
}

std::shared_ptr<const Network> read_genesis_file(const fs::path& file) {
  const std::string bytes = read_file(file);
  try {
    require(!format1::is_genesis(bytes_of(bytes)),
            "it is of format 1. Use the genesis that the network's maintainers make from it with `driftway-audit "
            "relaunch` of release 0.4.0");
    return std::make_shared<const Network>(decode<Genesis>(bytes_of(bytes)));
  } catch (const Invalid& cause) {
    throw Error("{} is not a genesis file that this program can use: {}", file.string(), binary_fault(bytes, cause));
  }
}

std::vector<DirectoryFeed> directory_feeds(const NodeConfig& config, const Network* network) {
  const Milliseconds epoch = network != nullptr ? network->genesis.epoch_length : Seconds{};
  std::vector<DirectoryFeed> feeds;
  feeds.reserve(config.directories.size());
  const std::vector<std::filesystem::path> spares = spares_for(config.directories, config.data);
  for (const DirectorySource& source : config.directories) {
    feeds.push_back({.file = source.file,
                     .url = source.url,
                     .trust = {network != nullptr ? std::optional(network->id) : std::nullopt, source.key},
                     .spare = spares[feeds.size()],
                     .between_downloads = epoch / DirectoryWatch::kDownloadsAnEpoch,
                     .download_mbit = config.http_mbit});
  }
  return feeds;
}

}  // namespace driftway
