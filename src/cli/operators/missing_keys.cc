#include "cli/operators/missing_keys.h"

#include "base/random.h"
#include "cli/operators/commands.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

// A file that nothing names may be the relay's present key, and the one with its name a key that it has retired.
void require_given_up(const fs::path& machine, const MissingKey& key, std::set<fs::path> named) {
  const fs::path settings = fs::absolute(machine / "node.toml");
  const NodeConfig config = fs::exists(settings) ? read_config(settings) : NodeConfig{};
  for (const RelayConfig& relay : config.relays) {
    named.insert(relay.key_file.lexically_proximate(settings.parent_path()));
    if (relay.description.id != key.id) continue;
    throw Error(
        "relay {:?} now belongs in {}, but {} still has it, with its key. Rename that folder if the machine was "
        "renamed. Otherwise take the relay out of that file, or remove the file",
        key.id, key.folder.string(), settings.string());
  }
  for (const fs::path& file : files_that_may_be_keys(machine)) {
    if (named.contains(file)) continue;
    throw Error("the key of relay {:?} may be {} or {}. Move the one that the directory lists to {}", key.id,
                (machine / key.file).string(), (machine / file).string(), (key.folder / key.file).string());
  }
}

}  // namespace

SecretKey fresh_key() { return SecretKey(KeySeed{system_entropy().bytes}); }

std::vector<fs::path> files_that_may_be_keys(const fs::path& folder) {
  constexpr std::size_t kDigits = 64;
  constexpr std::size_t kMostThatAnEditorAdds = 8;
  std::vector<fs::path> files;
  for (const fs::path place : {"", "keys"}) {
    std::error_code absent;
    for (const auto& entry : fs::directory_iterator(folder / place, absent)) {
      const std::uintmax_t size = entry.file_size(absent);
      if (entry.path().extension() == ".key" || (size >= kDigits && size <= kDigits + kMostThatAnEditorAdds)) {
        files.push_back(place / entry.path().filename());
      }
    }
  }
  return files;
}

void find_on_other_machines(std::span<MissingKey> missing, const fs::path& fleet_folder,
                            const std::set<fs::path>& key_files) {
  std::map<fs::path, std::vector<fs::path>> machines_with;
  std::error_code absent;
  for (const fs::path& machine : fs::directory_iterator(fleet_folder, absent)) {
    for (const fs::path& file : fs::directory_iterator(machine / "keys", absent)) {
      machines_with["keys" / file.filename()].push_back(machine);
    }
  }
  for (MissingKey& key : missing) {
    for (const fs::path& machine : machines_with[key.file]) {
      require_given_up(machine, key, key_files);
      const fs::path other = std::exchange(key.found_at, machine / key.file);
      if (other.empty() || read_key_file(other).public_key() == read_key_file(key.found_at).public_key()) continue;
      throw Error("{} and {} are different keys. Move the one that the directory lists to {}", other.string(),
                  key.found_at.string(), (key.folder / key.file).string());
    }
  }
}

std::vector<std::string> listed_already(std::span<const MissingKey> missing, std::span<const std::string> directories) {
  std::map<fs::path, std::vector<std::string>> ids_by_copy;
  for (const MissingKey& key : missing) {
    if (!key.found_at.empty()) continue;
    for (const std::string& directory : directories) ids_by_copy[key.folder / directory].push_back(key.id);
  }
  std::vector<std::string> listed;
  for (const auto& [copy, ids] : ids_by_copy) {
    if (std::error_code unseen; !fs::is_regular_file(copy, unseen)) continue;
    try {
      const Directory rows = read_directory_file(copy);
      std::ranges::copy_if(ids, std::back_inserter(listed), [&](const auto& id) {
        return rows.by_id.contains(id) && std::ranges::count(listed, id) == 0;
      });
    } catch (const Error& cause) {
      tell("cannot tell whether these relays have keys already: {}", cause.what());
    }
  }
  return listed;
}

std::map<fs::path, SecretKey> supply_keys(std::span<const MissingKey> missing) {
  std::map<fs::path, SecretKey> made;
  std::map<fs::path, SecretKey> moved;
  for (const MissingKey& key : missing) {
    const fs::path file = key.folder / key.file;
    make_folder(file.parent_path());
    key.found_at.empty() ? made.emplace(file, fresh_key()) : moved.emplace(file, read_key_file(key.found_at));
  }
  write_key_files(moved);
  write_key_files(made);
  for (const MissingKey& key : missing) {
    if (key.found_at.empty()) continue;
    fs::remove(key.found_at);
    tell("moved the key {} to {}. Stop the relay on its old machine before you start it on the new one",
         key.found_at.string(), key.folder.string());
  }
  return made;
}

}  // namespace driftway
