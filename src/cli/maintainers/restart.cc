// restart: replaces a stalled committee (docs/restart.md). It proposes a record, signs one, or has a node endorse one.
#include "api/remote_archive.h"
#include "cli/common/doubts.h"
#include "cli/common/local_node.h"
#include "cli/maintainers/commands.h"
#include "cli/maintainers/stances.h"
#include "config/node_files.h"
#include "directory/restart_notice.h"
#include "http/client/post.h"
#include "log/restarting.h"

namespace driftway {
namespace {

constexpr std::size_t kSeatsOfSlackIn = 20;  // One in so many may have died since the proposer asked.
constexpr std::uint32_t kTermsOfSlack = 2;

// The stall, as the caller's own node has it.
struct Stall {
  State state;
  Electorate electorate;
  RestartRecord head;  // A record adds one attempt to this.

  Digest head_hash() const { return head.attempts.empty() ? head.base_hash : head.hash(); }
};

void require_stall(const LocalNode& node, const RestartOptions& options) {
  if (node.status.at("rules") < kFirstRulesWithAttendance.value) {
    throw Error("the network is on version {} of the rules, and only version {} can be restarted. See docs/restart.md",
                node.status.at("rules").dump(), kFirstRulesWithAttendance.value);
  }
  if (!node.status.contains("restart"))
    throw Error("the node is of an older release than this program: stop and start it");
  Doubts doubts;
  if (node.status.at("restart").at("stalled") != true) {
    doubts.add(
        fmt::format("the log may be moving: the node has not yet seen epoch {} stall", node.status.at("epoch").dump()));
  }
  doubts.settle(options.force);
}

Stall stall_at(const LocalNode& node, const Network& network) {
  const RemoteArchive archive(node.egress, node.url, network.genesis.term_epochs);
  const Epoch open{node.status.at("epoch").get<std::uint32_t>()};
  auto state = archive.load_required<State>(Table::kState, open, "state");
  std::optional<RestartRecord> head = head_record(archive, Gaps::of(archive), open);
  if (!head) throw Error("the node holds no seal before epoch {}, so it has nothing to restart from", open.value);
  Electorate electorate = electorate_of(state);
  return {std::move(state), std::move(electorate), std::move(*head)};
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

OwnChoice own_choice_for(const Stall& stall, const Network& network) {
  const std::uint32_t term_epochs = network.genesis.term_epochs;
  const Survivors found = ask_for_stances(network.id, stall.state, stall.electorate);
  const std::uint32_t able = stall.electorate.percent_of(found.absence.signers_among(found.able));
  const std::optional<Epoch> floor = found.floor_to_clear(stall.electorate, term_epochs);
  if (!floor) {
    const std::uint32_t ahead = stall.electorate.percent_of(found.ahead);
    throw Error("only {}% of the relays could endorse a restart, which takes {}%. {}", able, kQuorumPercent,
                able + ahead >= kQuorumPercent
                    ? fmt::format("Another {}% say that they are past epoch {}: let this node catch up", ahead,
                                  stall.state.epoch.value)
                    : "Bring more back, or launch anew with `genesis --standing-from`");
  }
  tell("{}% of the relays can endorse a restart, which takes {}%", able, kQuorumPercent);
  const Bitmap alive = found.able - found.idle;
  const Epoch first = least_first_epoch(stall.state.epoch, *floor, term_epochs);
  return {best_attempt(stall.electorate, stall.state.beacon, alive, first), alive};
}

// So that a hostile proposer can neither have a dead committee signed, nor use up the epochs' numbers.
void check_against(const OwnChoice& own, const Attempt& attempt, const Stall& stall, const RestartOptions& options,
                   std::uint32_t term_epochs) {
  const std::size_t seats = seated_by(attempt, stall.electorate, stall.state.beacon).size();
  const std::size_t living = living_seats(attempt, stall, own.alive);
  const std::size_t best = living_seats(own.attempt, stall, own.alive);
  tell("{} of the {} new seats are up, and they need {}", living, seats, Thresholds{seats}.quorum());
  Doubts doubts;
  if (living < Thresholds{seats}.quorum()) doubts.add("the new committee would stall at once");
  if (living + seats / kSeatsOfSlackIn < best) doubts.add(fmt::format("a new proposal would have {} seats up", best));
  if (attempt.first_epoch > own.attempt.first_epoch + kTermsOfSlack * term_epochs) {
    doubts.add(fmt::format("it begins at epoch {}, where {} would do", attempt.first_epoch.value,
                           own.attempt.first_epoch.value));
  }
  doubts.settle(options.force);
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
    notice = RestartNotice::parse(read_file(options.record), options.record.string(), network->id, term_epochs);
    if (node.status.value("/restart/last/hash"_json_pointer, "") == to_hex(notice->record().hash())) {
      return write_output(fmt::format("The network has already been restarted by {}.\n", words_on(notice->record())));
    }
  }
  require_stall(node, options);
  if (notice && !key) return endorse_at(node, config.value(), std::move(*notice));

  const Stall stall = stall_at(node, *network);
  if (notice && notice->record().parent_hash() != stall.head_hash()) {
    throw Error("{} would end a stall in epoch {}, and does not continue this node's log, which is in epoch {}",
                options.record.string(), notice->record().stalled_epoch().value, stall.state.epoch.value);
  }
  const OwnChoice own = own_choice_for(stall, *network);
  if (!notice) {
    RestartRecord record = stall.head;
    record.attempts.push_back(own.attempt);
    notice.emplace(network->id, std::move(record));
  }
  check_against(own, notice->record().attempts.back(), stall, options, term_epochs);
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
