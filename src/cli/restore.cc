#include "cli/restore.h"

#include <set>

#include "cli/client_options.h"
#include "config/node_files.h"

namespace driftway {
namespace {

constexpr std::size_t kSeedsOfRestoredNode = 8;
constexpr int kWaitsForGenesis = 5;  // It has every founder, so it may be megabytes long.

using KeyFiles = std::map<PublicKey, std::filesystem::path>;

KeyFiles key_files_in(const std::filesystem::path& folder) {
  KeyFiles files;
  for (const std::filesystem::path place : {"", "keys"}) {
    std::error_code absent;
    for (const std::filesystem::path& file : std::filesystem::directory_iterator(folder / place, absent)) {
      if (file.extension() == ".key") files.emplace(read_key_file(file).public_key(), place / file.filename());
    }
  }
  if (files.empty())
    throw Error("there is no *.key file in {}, or in keys/ there: put the old keys back first", folder.string());
  return files;
}

struct SealedFiles {
  Bytes genesis;
  State state;
};

// The statement has the hashes of both.
SealedFiles files_behind(const Statement& statement, std::span<const std::string> sources) {
  std::optional<SealedFiles> files;
  const auto take = [&](const client::Source& source) {
    Bytes genesis = source("/v1/genesis");
    require(Network(decode<Genesis>(genesis)).id == statement.network, "its genesis is another network's");
    auto state = decode<State>(source(fmt::format("/v1/epochs/{}/state", statement.epoch.value + 1)));
    require(state.hash() == statement.next_state, "its roster is not the one that was sealed");
    files = {std::move(genesis), std::move(state)};
  };
  for (const client::Problem& problem :
       client::ask_in_turn(sources, *HttpOptions().transport(), {.run = take, .waits = kWaitsForGenesis})) {
    tell("passed over {}: {}", problem.source, problem.cause);
  }
  if (!files) throw Error("no source gave the genesis and the roster");
  return std::move(*files);
}

}  // namespace

Restored restored_from_keys(const InitOptions& options) {
  KeyFiles keys = key_files_in(options.folder);
  client::SessionOptions session{
      .checkpoint = options.checkpoint, .keeps_default_state = false, .sources = options.sources};
  connect_session(session, {});
  const SystemClock clock;
  const auto snapshot = client::Session(session, clock).refresh();
  const Statement& statement = snapshot->statement;
  Random random(system_entropy(), "restore");
  const SealedFiles files =
      files_behind(statement, options.sources.empty()
                                  ? client::draw_mirrors(client::mirrors_of(snapshot->verdict), random,
                                                         client::read_client_file(options.checkpoint).known_mirrors())
                                  : options.sources);

  Restored restored{.genesis = std::string(text_of(files.genesis)),
                    .checkpoint = {files.state.epoch, statement.next_committee, statement.closed_at}};
  std::set<Endpoint> others;
  for (const Relay& relay : files.state.roster) {
    const auto key = keys.extract(relay.entry.key);
    const Description& description = relay.entry.description;
    if (key) restored.relays.push_back({description, key.mapped()});
    if (!key) others.insert({description.addresses.all().front(), description.peer_port});
  }
  while (!others.empty() && restored.seeds.size() < kSeedsOfRestoredNode) {
    const auto place = static_cast<std::ptrdiff_t>(random.below(others.size()));
    restored.seeds.push_back(others.extract(std::next(others.begin(), place)).value());
  }
  if (restored.relays.empty()) {
    throw Error(
        "the roster of epoch {} has none of these keys. If they have left it, give --relays in place of --restore: "
        "that keeps the keys too",
        files.state.epoch.value);
  }
  for (const auto& [key, file] : keys) tell("the roster does not have the key {}, so it is left out", file.string());
  return restored;
}

}  // namespace driftway
