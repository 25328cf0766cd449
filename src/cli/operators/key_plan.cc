#include "cli/operators/key_plan.h"

#include "base/random.h"
#include "explain/relay_health.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

fs::path in_full(const fs::path& folder, const fs::path& file) {
  return fs::absolute(folder / file).lexically_normal();
}

// Where a link to a moved relay's old key file stands in for the settings that named that file.
fs::path link_to_old_file(const std::string& id) { return usual_key_file(id) += ".moved"; }

// Standing passes from an old key to a new one only on one node.
[[noreturn]] void refuse_two_keys(const std::string& id, const fs::path& one, const fs::path& other) {
  throw Error(
      "relay {:?} cannot move while it has two keys, {} and {}. Remove the [[relay]] of the one that the directory "
      "does "
      "not list, once `status` calls that safe",
      id, one.string(), other.string());
}

// --id and --relays name their keys differently, and a change of key brings a third name.
void check_for_keys_by_other_names(const NodePlan& plan, Doubts& doubts) {
  const auto has_key = [&](const RelayConfig& relay) { return fs::exists(plan.folder / relay.key_file); };
  if (plan.present || !plan.is_for_this_machine || std::ranges::any_of(plan.relays, has_key)) return;
  for (const fs::path& file : files_that_may_be_keys(plan.folder)) {
    if ((file != "relay.key" && !file.has_parent_path()) || file.extension() == ".draft") continue;
    doubts.add(
        fmt::format("{} would not be used, and a new key has no standing. If it is a relay's, rename it, as to {}",
                    (plan.folder / file).string(), plan.relays.front().key_file.string()));
  }
}

}  // namespace

SecretKey fresh_key() { return SecretKey(KeySeed{system_entropy().bytes}); }

std::vector<fs::path> files_that_may_be_keys(const fs::path& folder) {
  constexpr std::size_t kDigits = 64;
  constexpr std::size_t kMostThatAnEditorAdds = 8;
  std::vector<fs::path> files;
  for (const fs::path place : {"", "keys"}) {
    for (const fs::path& file : entries_of(folder / place)) {
      const std::uintmax_t size = fs::is_regular_file(file) ? fs::file_size(file) : 0;
      if (file.extension() == ".key" || (size >= kDigits && size <= kDigits + kMostThatAnEditorAdds)) {
        files.push_back(place / file.filename());
      }
    }
  }
  return files;
}

KeyPlan::KeyPlan(const InitOptions& options, std::span<const NodePlan> plans, const MachineOfRelay& machines,
                 Doubts& doubts) {
  if (!options.key.empty() || options.restore) return;
  for (const auto& [id, machine] : machines) usual_.insert(usual_key_file(id));
  for (const NodePlan& plan : plans) {
    for (const RelayConfig& relay : plan.config.relays) needed_.insert(in_full(plan.folder, relay.key_file));
    if (!plan.present) continue;
    for (const RelayConfig& relay : plan.present->relays) {
      tables_[relay.description.id].push_back({&plan, &relay});
      named_.insert(in_full(plan.folder, relay.key_file));
    }
  }
  if (options.makes_whole_fleet()) {
    for (const fs::path& folder : entries_of(options.folder)) {
      for (const fs::path& file : entries_of(folder / "keys")) {
        folders_with_["keys" / file.filename()].push_back(folder);
      }
    }
  }

  for (const NodePlan& plan : plans) {
    for (const RelayConfig& relay : plan.config.relays) {
      if (relay.key_file.is_relative()) find_key(plan, relay);  // Those of present settings are absolute.
      if (!relay.leaving && options.makes_whole_fleet()) note_old_copies(plan, relay);
    }
    check_for_keys_by_other_names(plan, doubts);
    compare_with_directory(options, plan, doubts);
    if (!plan.present || !plan.is_for_this_machine) continue;
    // This run cannot reach the relay's new machine, so its key waits here under the name that is looked for there.
    for (const RelayConfig& relay : plan.present->relays) {
      const std::string& id = relay.description.id;
      if (needed_.contains(in_full(plan.folder, relay.key_file))) continue;
      copy_to(in_full(plan.folder, usual_key_file(id)), key_in_settings(id).value());
    }
  }
}

std::optional<SecretKey> KeyPlan::key_in_settings(const std::string& id) const {
  const auto found = tables_.find(id);
  if (found == tables_.end()) return std::nullopt;
  const Table& first = found->second.front();
  SecretKey key = key_of(*first.plan, *first.relay);
  for (const auto& [plan, relay] : found->second) {
    if (key_of(*plan, *relay).public_key() != key.public_key())
      refuse_two_keys(id, first.relay->key_file, relay->key_file);
  }
  return key;
}

// A file that nothing names may be the relay's present key, and the one with its name a key that it has retired.
std::optional<SecretKey> KeyPlan::key_in_a_former_folder(const std::string& id, const fs::path& wanted) const {
  const fs::path usual = usual_key_file(id);
  const auto folders = folders_with_.find(usual);
  if (folders == folders_with_.end()) return std::nullopt;
  const fs::path found = folders->second.front() / usual;
  SecretKey key = read_key_file(found);
  for (const fs::path& folder : folders->second) {
    for (const fs::path& file : files_that_may_be_keys(folder)) {
      const bool is_anothers = usual_.contains(file) || named_.contains(in_full(folder, file));
      if (file == usual ? read_key_file(folder / file).public_key() == key.public_key()
                        : is_anothers || file.extension() == ".draft") {
        continue;
      }
      throw Error("the key of relay {:?} may be {} or {}. Move the one that the directory lists to {}", id,
                  found.string(), (folder / file).string(), wanted.string());
    }
  }
  return key;
}

void KeyPlan::copy_to(const fs::path& file, const SecretKey& key) {
  if (fs::exists(file)) {
    const PublicKey other = read_key_file(file).public_key();
    if (other == key.public_key()) return;
    if (named_.contains(file)) throw Error("{} is another relay's key: give it another name", file.string());
    set_aside_[file] = file.parent_path() / "former" / (to_hex(other) + ".key");
  }
  copied_.emplace(file, key);
}

void KeyPlan::find_key(const NodePlan& plan, const RelayConfig& relay) {
  const std::string& id = relay.description.id;
  const fs::path file = in_full(plan.folder, relay.key_file);
  if (const std::optional<SecretKey> key = key_in_settings(id)) return copy_to(file, *key);
  if (named_.contains(file)) throw Error("{} is another relay's key: give it another name", file.string());
  if (fs::exists(file)) return;
  const std::optional<SecretKey> key = key_in_a_former_folder(id, file);
  key ? copied_.emplace(file, *key) : made_.emplace(file, fresh_key());
}

void KeyPlan::note_old_copies(const NodePlan& plan, const RelayConfig& relay) {
  const std::string& id = relay.description.id;
  const fs::path own = in_full(plan.folder, relay.key_file);
  const auto is_the_same = [&](const SecretKey& key) { return key.public_key() == key_of(plan, relay).public_key(); };
  const auto note = [&](const fs::path& folder, const fs::path& file) {
    const fs::path copy = in_full(folder, file);
    const bool is_inside = copy.string().starts_with(in_full(folder, "").string());
    if (is_inside && !needed_.contains(copy) && !(fs::exists(own) && fs::equivalent(copy, own)) &&
        is_the_same(read_key_file(copy))) {
      old_copies_.insert(copy);
      const fs::path link = in_full(folder, link_to_old_file(id));
      if (copy != in_full(folder, usual_key_file(id)) && copy != link) links_[link] = copy;
    }
  };
  if (const auto folders = folders_with_.find(link_to_old_file(id)); folders != folders_with_.end()) {
    for (const fs::path& folder : folders->second) {
      const fs::path link = in_full(folder, folders->first);
      if (!fs::is_symlink(link)) {  // The folder was copied by a program that follows links.
        note(folder, folders->first);
        continue;
      }
      links_[link];
      if (fs::exists(link)) note(folder, "keys" / fs::read_symlink(link));
    }
  }
  if (const auto tables = tables_.find(id); tables != tables_.end()) {
    for (const auto& [other, table] : tables->second) {
      if (other == &plan) continue;
      if (!is_the_same(key_of(*other, *table))) refuse_two_keys(id, own, table->key_file);
      note(other->folder, table->key_file);
    }
  }
  if (const auto folders = folders_with_.find(usual_key_file(id)); folders != folders_with_.end()) {
    for (const fs::path& folder : folders->second) note(folder, folders->first);
  }
}

// The key of a relay that comes from another machine, or from a lost one, is often not here yet.
void KeyPlan::compare_with_directory(const InitOptions& options, const NodePlan& plan, Doubts& doubts) {
  std::vector<const RelayConfig*> newcomers;
  for (const RelayConfig& relay : plan.config.relays) {
    const fs::path file = in_full(plan.folder, relay.key_file);
    const bool is_in_doubt = made_.contains(file) || (plan.present && !copied_.contains(file));
    if (relay.key_file.is_relative() && is_in_doubt) newcomers.push_back(&relay);
  }
  if (newcomers.empty()) return;
  std::vector<DirectorySource> sources = plan.config.directories;
  // One node's first `init` sends nothing.
  if (options.fleet.empty()) std::erase_if(sources, [](const auto& source) { return !source.url.empty(); });
  std::string from;
  for (const DirectorySource& source : sources) {
    from += source.url.empty() ? in_full(plan.folder, source.file).string() : source.url.with_secret();
  }
  if (!directories_.contains(from)) directories_[from] = directory_at(plan.folder, sources, std::nullopt);
  const auto& listed = directories_[from].by_id;
  std::vector<std::string> ids;
  for (const RelayConfig* relay : newcomers) {
    const auto row = listed.find(relay->description.id);
    if (row != listed.end() && row->second.key != key_of(plan, *relay).public_key()) ids.push_back(row->first);
  }
  if (ids.empty()) return;
  doubts.add(
      fmt::format("the directory lists {} already, and a new key has no standing. Put the listed key in {} first",
                  short_list(ids), (plan.folder / newcomers.front()->key_file.parent_path()).string()));
}

void KeyPlan::supply() const {
  for (const auto& [file, aside] : set_aside_) {
    make_folder(aside.parent_path());
    fs::rename(file, aside);
    sync_folder_of(aside);
    tell("{} had an earlier key, which is now {}", file.string(), aside.string());
  }
  for (const auto* keys : {&copied_, &made_}) {
    for (const auto& [file, key] : *keys) make_folder(file.parent_path());
    write_key_files(*keys);
  }
  for (const auto& [link, file] : links_) {
    if (file.empty() || fs::exists(fs::symlink_status(link))) continue;
    make_folder(link.parent_path());
    fs::create_symlink(file.lexically_relative(link.parent_path()), link);
    sync_folder_of(link);
  }
}

void KeyPlan::remove_old_copies() const {
  for (const fs::path& file : old_copies_) fs::remove(file);
  for (const auto& [link, file] : links_) {
    if (!file.empty()) sync_folder_of(file);
    if (fs::is_symlink(link)) fs::remove(link);
  }
}

bool KeyPlan::is_made(const NodePlan& plan, const RelayConfig& relay) const {
  return made_.contains(in_full(plan.folder, relay.key_file));
}

SecretKey KeyPlan::key_of(const NodePlan& plan, const RelayConfig& relay) const {
  const fs::path file = in_full(plan.folder, relay.key_file);
  for (const auto* keys : {&copied_, &made_}) {
    if (const auto found = keys->find(file); found != keys->end()) return found->second;
  }
  return read_key_file(plan.folder / relay.key_file, plan.folder / plan.config.data);
}

}  // namespace driftway
