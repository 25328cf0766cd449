// restart: replaces a stalled committee (docs/restart.md). It proposes a record, signs one, or has a node endorse one.
#include <ranges>

#include "api/remote_archive.h"
#include "cli/common/doubts.h"
#include "cli/common/local_node.h"
#include "cli/maintainers/commands.h"
#include "cli/maintainers/stances.h"
#include "config/node_files.h"
#include "directory/directory_file.h"
#include "directory/restart_notice.h"
#include "http/client/client.h"
#include "http/client/post.h"
#include "log/restarting.h"

namespace driftway {
namespace {

constexpr std::size_t kSeatsOfSlackIn = 20;  // One in so many may have died since the proposer asked.
constexpr std::uint32_t kTermsOfSlack = 2;
constexpr const char* kOlderRelease = "the node is of an older release than this program: stop and start it";

// The stall, as the caller's own node has it.
struct Stall {
  State state;
  Electorate electorate;
  RestartRecord head;  // A record adds one attempt to this.
  Sightings sightings;

  Digest head_hash() const { return head.attempts.empty() ? head.base_hash : head.hash(); }
};

void require_stall(const LocalNode& node, const RestartOptions& options) {
  if (node.status.at("rules") < kFirstRulesWithAttendance.value) {
    throw Error("the network is on version {} of the rules, and only version {} can be restarted. See docs/restart.md",
                node.status.at("rules").dump(), kFirstRulesWithAttendance.value);
  }
  if (!node.status.contains("restart")) throw Error("{}", kOlderRelease);
  if (node.status.at("epoch") == 0)
    throw Error("no epoch has been sealed here. If that is so everywhere there is nothing to restart, so launch anew");
  Doubts doubts;
  if (node.status.at("restart").at("stalled") != true) {
    doubts.add(
        fmt::format("the log may be moving: the node has not yet seen epoch {} stall", node.status.at("epoch").dump()));
  }
  doubts.settle(options.force);
}

Sightings sightings_at(const LocalNode& node, const Archive& archive, Epoch open) {
  if (!node.status.at("restart").contains("files")) throw Error("{}", kOlderRelease);
  const Json seen = Json::parse(download(node.egress, node.url, "/v1/sightings").required());
  if (seen.at("epoch") != open.value) throw Error("the log is moving: the node has just left epoch {}", open.value);
  Sightings sightings{archive.load<State>(Table::kState, Gaps::of(archive).before(open)).value_or(State{}).roster};
  for (const Json& row : seen.at("directory"))
    sightings.listed[row.at("id")] = parse_addresses(row.at("address").get<std::string>());
  for (const Json& place : seen.at("pledged")) sightings.pledged.add(place);
  for (const Json& place : seen.at("pledged_since_the_close")) sightings.pledged_since_the_close.add(place);
  return sightings;
}

// A node without relays need follow no directory. But a maintainer publishes the record beside one.
void add_edition_beside(const std::filesystem::path& out, const DirectoryTrust& own, Sightings& sightings) {
  const auto file = std::filesystem::path(out).replace_extension();
  if (out.extension() != kRestartSuffix || !std::filesystem::is_regular_file(file)) return;
  try {
    for (const DirectoryCopy copy = parse_directory(read_file(file), file.string(), own);
         const auto& [id, listing] : copy.directory.by_id) {
      sightings.listed[id] = listing.addresses;
    }
  } catch (const Error& cause) {
    tell("nodes may not follow this key, or look for the record there: {}", cause.what());
  }
}

Stall stall_at(const LocalNode& node, const Network& network) {
  const RemoteArchive archive(node.egress, node.url, network.genesis.term_epochs);
  const Epoch open{node.status.at("epoch").get<std::uint32_t>()};
  auto state = archive.load_required<State>(Table::kState, open, "state");
  std::optional<RestartRecord> head = head_record(archive, Gaps::of(archive), open);
  if (!head) throw Error("the node holds no seal before epoch {}, so it has nothing to restart from", open.value);
  Electorate electorate = electorate_of(state);
  return {std::move(state), std::move(electorate), std::move(*head), sightings_at(node, archive, open)};
}

// What this command would ask for, by its own survey.
struct OwnChoice {
  Attempt attempt;
  Bitmap alive;
};

std::size_t living_seats(const Attempt& attempt, const Stall& stall, const Bitmap& alive) {
  return std::ranges::count_if(seated_by(attempt, stall.electorate, stall.state.beacon),
                               [&](std::uint32_t relay) { return alive.has(relay); });
}

// Those who cannot be asked count only as far as they are needed, the likeliest first. Returns who may be alive.
Bitmap judge_survivors(const Survivors& found, const Stall& stall, Doubts& doubts) {
  const auto percent_of = [&](const Bitmap& relays) {
    return stall.electorate.percent_of(found.absence.signers_among(relays));
  };
  const std::uint32_t heard = percent_of(found.able);
  Bitmap alive = found.able;
  if (heard < kQuorumPercent) alive |= found.out_of_reach & stall.sightings.pledged_since_the_close;
  const std::uint32_t able = percent_of(alive);
  if (able > heard) tell("{}% of the relays have answered. More cannot be reached, but pledged after the close", heard);
  if (able >= kQuorumPercent) {
    tell("{}% of the relays can endorse a restart, which takes {}%", able, kQuorumPercent);
    return alive;
  }
  alive |= found.out_of_reach & stall.sightings.pledged;
  const std::uint32_t ahead = stall.electorate.percent_of(found.ahead);
  doubts.add(fmt::format(
      "only {}% of the relays could endorse a restart, as far as this machine can tell, and it takes {}%. {}", able,
      kQuorumPercent,
      able + ahead >= kQuorumPercent
          ? fmt::format("Another {}% say that they are past epoch {}: let this node catch up", ahead,
                        stall.state.epoch.value)
          : fmt::format("It cannot ask a node that only dials out, has moved, or has no address family in common with "
                        "it{}. If enough of those run, go on: the endorsements decide. If not, bring more back, have "
                        "operators vouch for lost disks (--lost-before-close), or "
                        "launch anew with `genesis --standing-from`",
                        percent_of(alive) == able ? ""
                                                  : fmt::format(", and another {}% pledged earlier in this epoch",
                                                                percent_of(alive) - able))));
  return alive;
}

// As many as before. `likely` are ever wider sets. A node that has just come back may not have listed yet, and is still
// a better seat than one that is dead.
void strike_out_the_least_likely(Attempt& attempt, const std::vector<std::uint32_t>& candidates,
                                 std::initializer_list<Bitmap> likely) {
  std::multimap<std::ptrdiff_t, std::uint32_t> by_hope;
  for (auto position = static_cast<std::uint32_t>(candidates.size()); position-- > 0;) {
    const auto has_it = [&](const Bitmap& relays) { return relays.has(candidates[position]); };
    by_hope.emplace(std::ranges::count_if(likely, has_it), position);
  }
  const auto struck = static_cast<std::ptrdiff_t>(std::exchange(attempt.struck_out, {}).count());
  for (const auto& [hope, position] : by_hope | std::views::take(struck)) attempt.struck_out.add(position);
}

OwnChoice own_choice_for(const Stall& stall, const Network& network, Doubts& doubts) {
  const std::uint32_t term_epochs = network.genesis.term_epochs;
  const Survivors found = ask_for_stances(network.id, stall.state, stall.electorate, stall.sightings);
  const Bitmap maybe_alive = judge_survivors(found, stall, doubts);
  const Epoch floor = found.floor_to_clear(stall.electorate, term_epochs);
  const Epoch first = least_first_epoch(stall.state.epoch, floor, term_epochs);
  const Bitmap alive = maybe_alive - found.idle;
  Attempt attempt = best_attempt(stall.electorate, stall.state.beacon, alive, first);
  strike_out_the_least_likely(attempt, restart_candidates(stall.electorate, stall.state.beacon, attempt.draw),
                              {found.able - found.idle, alive, maybe_alive});
  return {attempt, alive};
}

// So that a hostile proposer can neither have a dead committee signed, nor use up the epochs' numbers.
void check_against(const OwnChoice& own, const Attempt& attempt, const Stall& stall, std::uint32_t term_epochs,
                   Doubts& doubts) {
  const std::size_t seats = seated_by(attempt, stall.electorate, stall.state.beacon).size();
  const std::size_t living = living_seats(attempt, stall, own.alive);
  const std::size_t best = living_seats(own.attempt, stall, own.alive);
  tell("{} of the {} new seats are up, and they need {}", living, seats, Thresholds{seats}.quorum());
  if (living < Thresholds{seats}.quorum()) doubts.add("the new committee would stall at once");
  if (living + seats / kSeatsOfSlackIn < best) doubts.add(fmt::format("a new proposal would have {} seats up", best));
  if (attempt.first_epoch > own.attempt.first_epoch + kTermsOfSlack * term_epochs) {
    doubts.add(fmt::format("it begins at epoch {}, where {} would do", attempt.first_epoch.value,
                           own.attempt.first_epoch.value));
  }
}

std::string words_on(const RestartRecord& record) {
  return fmt::format("record {}, by which the log goes on from epoch {} at epoch {}", to_hex(record.hash()),
                     record.base.value, record.first_epoch().value);
}

void endorse_at(const LocalNode& node, const NodeConfig& config, RestartNotice notice) {
  if (config.relays.empty()) throw Error("this node hosts no relay, so it has nothing to endorse with");
  if (config.local_http.empty()) throw Error("the configuration has no local_http, so the node cannot be told");
  notice.sign(read_key_file(config.relays.front().key_file, config.data));
  post_to_node(node.egress, node.url, "/v1/endorsements", notice.text());
  write_output(fmt::format("The node has endorsed {}.\n`driftway-audit status` shows how many have.\n",
                           words_on(notice.record())));
}

}  // namespace

void run_restart(const RestartOptions& options) {
  const auto key = options.key.empty() ? std::nullopt : std::optional(read_key_file(options.key));
  const auto config = options.node.empty() ? std::optional(read_config(options.config)) : std::nullopt;
  const LocalNode node =
      LocalNode::at(Egress::of_environment({options.node}), config ? local_url(*config) : options.node);
  const std::shared_ptr<const Network> network =
      config ? read_genesis_file(config->genesis) : network_served_by(node.egress, node.url);
  node.require_network(network->id);
  const std::uint32_t term_epochs = network->genesis.term_epochs;

  const std::filesystem::path out = options.out.empty() ? options.record : options.out;
  // The directory and the key lie close by, under much the same name.
  if (!options.out.empty() && std::filesystem::is_regular_file(out) && std::filesystem::file_size(out) != 0 &&
      !RestartNotice::looks_like_one(read_file(out))) {
    throw Error("{} is not a restart's proposal, so it is not replaced", out.string());
  }
  std::optional<RestartNotice> notice;
  if (!options.record.empty()) {
    notice = RestartNotice::parse(read_file(options.record, RestartNotice::kLargestBytes), options.record.string(),
                                  network->id, term_epochs);
    if (node.status.value("/restart/last/hash"_json_pointer, "") == to_hex(notice->record().hash())) {
      return write_output(fmt::format("The network has already been restarted by {}.\n", words_on(notice->record())));
    }
  }
  require_stall(node, options);
  if (notice && !key) return endorse_at(node, config.value(), std::move(*notice));

  Stall stall = stall_at(node, *network);
  if (key) add_edition_beside(out, {network->id, key->public_key()}, stall.sightings);
  if (notice && notice->record().parent_hash() != stall.head_hash()) {
    throw Error("{} would end a stall in epoch {}, and does not continue this node's log, which is in epoch {}",
                options.record.string(), notice->record().stalled_epoch().value, stall.state.epoch.value);
  }
  Doubts doubts;
  const OwnChoice own = own_choice_for(stall, *network, doubts);
  if (!notice) {
    RestartRecord record = stall.head;
    record.attempts.push_back(own.attempt);
    notice.emplace(network->id, std::move(record));
  }
  check_against(own, notice->record().attempts.back(), stall, term_epochs, doubts);
  doubts.settle(options.force);
  if (key) notice->sign(*key);

  write_file_atomically(out, notice->text());
  write_summary_of(
      out, fmt::format(
               "{} has {}.\n{}\n", out.string(), words_on(notice->record()),
               key ? fmt::format("Its signatures: {}. Publish it beside your directory, under that name with {} added.",
                                 notice->signers(), kRestartSuffix)
                   : "A maintainer signs it with `restart FILE --key KEY`, or each operator runs `restart FILE`."));
}

}  // namespace driftway
