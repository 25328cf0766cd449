#include "cli/operators/restore.h"

#include <thread>

#include <set>

#include "cli/common/client_options.h"
#include "cli/common/newest_seals.h"
#include "cli/operators/key_plan.h"
#include "cli/operators/restored_relays.h"
#include "config/node_files.h"
#include "directory/majority.h"
#include "files/utc_time.h"

namespace driftway {
namespace {

constexpr std::size_t kSeedsOfRestoredNode = 8;
constexpr int kTriesForState = 4;
constexpr int kWaitsForGenesis = 5;  // It has every founder, so it may be megabytes long.

// A file that is not named like a key is passed over if it cannot be read as one.
KeyFiles key_files_in(const std::filesystem::path& folder) {
  KeyFiles files;
  for (const std::filesystem::path& file : files_that_may_be_keys(folder)) {
    try {
      std::filesystem::path& chosen = files[read_key_file(folder / file).public_key()];
      if (chosen.extension() != ".key") chosen = file;
    } catch (const Error& cause) {
      if (file.extension() == ".key") throw;
      tell("passed over what may be a key: {}", cause.what());
    }
  }
  if (files.empty())
    throw Error("there is no key file in {}, or in keys/ there: put the old keys back first", folder.string());
  return files;
}

// The sources that have a seal, those with the newest first. No source's word that there is none later counts.
std::vector<NewestSeal> seals_for(const InitOptions& options, const client::Client& start, Random& random) {
  const client::Checkpoint& trusted = start.checkpoint();
  std::vector<NewestSeal> seals = newest_seals(
      options.egress(),
      options.sources.empty() ? client::draw_mirrors(trusted.mirrors, random, start.former_mirrors()) : options.sources,
      trusted);
  const bool has_any = std::ranges::any_of(seals, [](const NewestSeal& each) { return each.sealed.has_value(); });
  std::erase_if(seals, [&](const NewestSeal& each) {
    if (!each.sealed && (!has_any || !options.sources.empty()))
      tell("passed over {}: {}", Url(each.source), each.problem);
    return !each.sealed;
  });
  if (!has_any) throw Error("no source has shown a seal. Give a newer --checkpoint, or a running node as --from");
  std::ranges::stable_sort(seals, std::greater(), [](const NewestSeal& each) { return each.sealed->epoch; });
  return seals;
}

// An old committee's keys may have leaked, so its checkpoint proves nothing. But once the log has had no verdict for as
// long, there is no younger one. Then the roster is taken on the word of most sources, as a client takes a checkpoint.
void keep_what_most_show_of_a_stall(std::vector<NewestSeal>& seals, const client::Checkpoint& old, WallTime now) {
  const auto is_young = [&](const NewestSeal& each) { return each.last_verdict_at >= now - client::kLongestTrust; };
  if (std::ranges::any_of(seals, is_young)) old.check_age(now);
  const std::size_t answers = seals.size();
  const std::optional<Statement> middle = seals[answers / 2].sealed;
  std::erase_if(seals, [&](const NewestSeal& each) { return each.sealed != middle; });
  if (2 * seals.size() > answers) return;
  throw Error(
      "the checkpoint is over {} days old, and most sources do not show the same last seal. Give a node that you trust "
      "as --from",
      client::kLongestTrust.count());
}

struct SealedFiles {
  Bytes genesis;
  State state;
};

// The statement has the hashes of both.
SealedFiles files_behind(const Egress& egress, const Statement& statement, std::span<const std::string> sources) {
  std::optional<SealedFiles> files;
  const auto take = [&](const client::Source& source) {
    Bytes genesis = source("/v1/genesis");
    require(hash_bytes("genesis", genesis) == statement.network, "its genesis is another network's");
    decode<Genesis>(genesis).check();
    const Bytes state = source(fmt::format("/v1/epochs/{}/state", statement.epoch.value + 1));
    require(State::hash_of_encoded(state) == statement.next_state, "its roster is not the one that was sealed");
    files = {std::move(genesis), decode<State>(state)};
  };
  // A node serves a seal a moment before the state that follows it.
  std::vector<client::Problem> problems;
  for (int tried = 0; !files && tried < kTriesForState; ++tried) {
    std::this_thread::sleep_for(std::chrono::seconds{tried});
    problems = client::ask_in_turn(sources, *make_http_transport(egress), {.run = take, .waits = kWaitsForGenesis});
  }
  for (const client::Problem& problem : problems) tell("passed over {}: {}", problem.source, problem.cause);
  if (!files) throw Error("no source gave the genesis and the roster");
  return std::move(*files);
}

// Other nodes, at addresses of a family that this one has.
std::vector<Endpoint> draw_seeds(std::span<const RelayConfig> hosted, const Roster& roster, Random& random) {
  Families families = 0;
  for (const RelayConfig& relay : hosted) families |= relay.description.addresses.families();
  std::set<Endpoint> others;
  for (const Relay& relay : roster) {
    if (const auto endpoint = relay.entry.description.peer_endpoint(families)) others.insert(*endpoint);
  }
  for (const RelayConfig& relay : hosted) {
    for (const IpAddress& ip : relay.description.addresses.all()) others.erase({ip, relay.description.peer_port});
  }
  std::vector<Endpoint> seeds(others.begin(), others.end());
  random.shuffle(seeds);
  seeds.resize(std::min(seeds.size(), kSeedsOfRestoredNode));
  return seeds;
}

}  // namespace

void set_directory(NodeConfig& config, const InitOptions& options) {
  const auto keys = parse_option("--directory-key", [&] { return parse_directory_keys(options.directory_keys); });
  config.directories = parse_option("--directory", [&] { return directory_sources(options.directories, keys); });
}

Directory directory_at(const std::filesystem::path& folder, std::span<const DirectorySource> sources,
                       const std::optional<NetworkId>& network) {
  std::vector<std::shared_ptr<const Directory>> copies;
  for (const DirectorySource& source : sources) {
    std::shared_ptr<const Directory>& copy = copies.emplace_back();
    const std::filesystem::path file = source.url.empty() ? folder / source.file : "";
    if (source.url.empty() && !std::filesystem::exists(file)) continue;
    try {
      const DirectoryFeed feed{.file = file, .url = source.url, .trust = {network, source.key}, .writes_spare = false};
      copy = DirectoryWatch(feed, SystemClock().now()).directory();
    } catch (const Error& cause) {
      tell("going on without {} directory: {}", sources.size() == 1 ? "the" : "one", cause.what());
    }
  }
  return listed_by_most(copies);
}

Restored restored_from_keys(const InitOptions& options) {
  KeyFiles keys = key_files_in(options.folder);
  const WallTime now = SystemClock().now().wall;
  Random random(system_entropy(), "restore");
  const client::Client start = client::read_client_file(options.checkpoint);
  const bool is_too_old = start.checkpoint().is_too_old(now);
  std::vector<NewestSeal> seals = seals_for(options, start, random);
  if (is_too_old) keep_what_most_show_of_a_stall(seals, start.checkpoint(), now);
  const Statement& statement = *seals.front().sealed;
  if (now > statement.valid_until) {
    tell(
        "the newest seal that can be had is of epoch {}, which closed at {}. Unless the log has stalled since, check "
        "that node.toml has your latest claims and addresses",
        statement.epoch.value, utc_text(statement.closed_at));
  }
  std::vector<std::string> sources;
  std::ranges::transform(seals, std::back_inserter(sources), &NewestSeal::source);
  const SealedFiles files = files_behind(options.egress(), statement, sources);
  NodeConfig config;
  set_directory(config, options);
  const Directory directory = directory_at(options.folder, config.directories, statement.network);
  // A node does not vote until its checkpoint's epoch is sealed, and the open epoch may be waiting for its vote.
  Restored restored{.relays = relays_with(std::move(keys), files.state, directory, options),
                    .genesis = std::string(text_of(files.genesis))};
  if (is_too_old) {
    tell(
        "the checkpoint is over {} days old, so node.toml gets none, and the node will not start without one. Check "
        "the claims there. Then add the last `checkpoint` that a node you trust has logged, with a space and today's "
        "date after its hash. By the sources, that hash is {}",
        client::kLongestTrust.count(), to_hex(seals.front().committee));
  } else {
    restored.checkpoint = {statement.epoch, seals.front().committee, std::min(statement.closed_at, now)};
  }
  restored.seeds = draw_seeds(restored.relays, files.state.roster, random);
  return restored;
}

}  // namespace driftway
