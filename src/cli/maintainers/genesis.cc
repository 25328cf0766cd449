#include "base/clock.h"
#include "base/loopback.h"
#include "cli/common/doubts.h"
#include "cli/maintainers/commands.h"
#include "client/checkpoint.h"
#include "config/founding.h"
#include "config/node_files.h"
#include "explain/relay_health.h"
#include "files/claim_csv.h"
#include "files/content.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "node/epoch_export.h"
#include "study/model_csv.h"

namespace driftway {
namespace {

// Relays of one node share its port, so this is a mistake only if their operators differ, which no request says.
void tell_of_shared_ports(std::span<const Description> founders) {
  std::map<Endpoint, std::vector<std::string>> ids_at;
  for (const Description& founder : founders) {
    for (const IpAddress& ip : founder.addresses.all()) ids_at[{ip, founder.peer_port}].push_back(founder.id);
  }
  for (const auto& [endpoint, ids] : ids_at) {
    if (ids.size() > 1) tell("founders {} share {}, so one node must host them", short_list(ids), to_string(endpoint));
  }
}

// Such a network is on one machine, and no client relies on it.
bool is_rehearsal(std::span<const Description> founders) {
  return std::ranges::all_of(founders, [](const Description& founder) {
    return std::ranges::all_of(founder.addresses.all(), [](const IpAddress& ip) { return is_loopback(ip); });
  });
}

// The standing of every relay after the exported epoch, as if they had all just left.
FormerRelays exported_standing(const GenesisOptions& options) {
  const std::shared_ptr<const Network> old = read_genesis_file(options.old_genesis);
  const std::string file = read_file(options.standing_from, kLargestExportBytes);
  Outcome last;
  try {
    last = recompute(old, decode<EpochExport>(bytes_of(file)));
  } catch (const Invalid& cause) {
    throw Error("{} fails the check: {}", options.standing_from.string(), binary_fault(file, cause));
  }
  tell("standing is as of epoch {}, which closed at {}", last.statement.epoch.value,
       utc_text(last.statement.closed_at));
  FormerRelays former = std::move(last.next.former);
  for (const Relay& relay : last.next.roster) remember(former, relay);
  for (FormerRelay& each : former) {
    if (each.standing.verified_since) each.standing.verified_since = Epoch{0};  // Epochs count from 0 again.
  }
  return former;
}

// It takes the founders' standing out of `former`. The other relays get theirs back when they enrol.
Roster founders_of(const GenesisOptions& options, FormerRelays& former, Doubts& doubts) {
  const std::vector<std::filesystem::path> files(options.requests.begin(), options.requests.end());
  Roster founders = read_founders(options.genesis.name, files);
  const auto directory =
      options.directory.empty() ? std::nullopt : std::optional(read_directory_file(options.directory));
  std::vector<Description> descriptions;
  for (Relay& founder : founders) {
    descriptions.push_back(founder.entry.description);
    if (directory && !directory->lists(founder.entry)) {
      throw Error("{} does not list founder {:?} with its key and address, which are {} and {}",
                  options.directory.string(), founder.id(), to_hex(founder.entry.key),
                  to_string(founder.entry.description.addresses));
    }
    if (const auto problem = claim_problem(founder.entry.description.claim)) {
      tell("founder {:?} cannot be verified: {}", founder.id(), *problem);
    }
    if (!options.standing_from.empty()) {
      founder.standing = reclaim(former, founder.entry.description, founder.entry.key).value_or(KeptStanding{});
      if (!founder.standing.witness)
        tell("founder {:?} gets no standing: it had none with this key and claim", founder.id());
    } else if (options.history.empty()) {
      founder.standing = KeptStanding::of_founder();
    }
  }
  if (directory && directory->relays_in_network() > founders.size()) {
    tell(
        "the founders are {} of the network's {} relays. The promises hold only if no operator has over 15% of the "
        "founders",
        founders.size(), directory->relays_in_network());
  }
  tell_of_shared_ports(descriptions);
  doubts.check_addresses(descriptions);
  if (!options.history.empty()) {
    const WallTime before = parse_option("--standing-before", [&] { return parse_utc(options.standing_before); });
    doubts.check_standing_before(before);
    for (const auto& [id, cause] : grant_standing(founders, options.history, before)) {
      tell("founder {:?} gets no standing: {}", id, cause);
    }
  } else if (options.standing_from.empty() && !options.trust_every_founder && !is_rehearsal(descriptions)) {
    throw Error(
        "say which founders are witnesses from the first epoch, since liars among those can vouch for each other. "
        "Give --history and --standing-before to take only old claims, or --trust-every-founder to take all");
  }
  return founders;
}

}  // namespace

void run_genesis(const GenesisOptions& options) {
  if (std::filesystem::exists(options.out)) throw Error("{} exists already", options.out.string());
  Genesis genesis = options.genesis;
  genesis.committee_seed = parse_option("--seed", [&] { return from_hex<Digest>(options.seed); });
  genesis.epoch_length = Seconds{options.epoch_length_s};
  genesis.deadline = Seconds{options.deadline_s};
  Doubts doubts;
  if (!options.first_close.empty()) {
    genesis.first_close = parse_option("--first-close", [&] { return parse_utc(options.first_close); });
    doubts.check_first_close(genesis.first_close);
  }
  if (!options.model.empty()) genesis.audit.model = read_model(options.model);
  if (!options.standing_from.empty()) genesis.former = exported_standing(options);
  genesis.founders = founders_of(options, genesis.former, doubts);
  age(genesis.former);
  genesis.check();
  if (genesis.term_epochs * genesis.epoch_length > client::kLongestTrust) {
    doubts.add(fmt::format("with a term of over {} days, there are times when no node has a checkpoint for new ones",
                           client::kLongestTrust.count()));
  }
  if (options.first_close.empty()) {
    const WallTime now = SystemClock().now().wall;
    genesis.first_close = now - now.time_since_epoch() % genesis.epoch_length + 2 * genesis.epoch_length;
  }

  const auto with_standing =
      std::ranges::count_if(genesis.founders, [](const Relay& founder) { return founder.standing.witness; });
  if (with_standing == 0) throw Error("no founder would have standing, so no relay could ever be verified");
  doubts.settle(options.force);
  write_file_atomically(options.out, text_of(encode(genesis)));
  write_summary_of(
      options.out,
      fmt::format("network      {}\nfounders     {}, of which {} have standing\nfirst close  {}\n",
                  to_hex(genesis.network()), genesis.founders.size(), with_standing, utc_text(genesis.first_close)));
}

}  // namespace driftway
