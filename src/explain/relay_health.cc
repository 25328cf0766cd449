#include "explain/relay_health.h"

#include "explain/offers.h"
#include "roster/listed_part.h"

namespace driftway {
namespace {

constexpr std::size_t kIdsInShortList = 4;

// A finding is about these, and a new port does not start another.
bool holds(const Roster& roster, const RelayHealth& relay) {
  const std::optional<RelayIndex> index = find_relay(roster, relay.description.id);
  if (!index) return false;
  const Entry& entry = roster[index->value].entry;
  return entry.key == relay.key && is_part_of(entry.description.addresses, relay.description.addresses) &&
         entry.description.claim == relay.description.claim;
}

void read_findings(std::span<RelayHealth> relays, const Archive& archive, Epoch epoch,
                   const std::shared_ptr<const State>& state) {
  const std::optional<Verdict> verdict = archive.load<Verdict>(Table::kVerdict, epoch);
  if (relays.empty() || !state || !verdict) return;
  std::set<Country> claimed;
  for (const RelayHealth& relay : relays) {
    const std::optional<RelayIndex> row = find_relay(state->roster, relay.description.id);
    if (row && row->value < verdict->relays.size()) claimed.insert(verdict->relays[row->value].claim.country);
  }
  const Offers offers(*verdict, *state, claimed);
  for (RelayHealth& relay : relays) {
    if (relay.health != Health::kPending || !holds(state->roster, relay)) continue;
    const std::uint32_t row = find_relay(state->roster, relay.description.id).value().value;
    const Finding& finding = relay.finding.emplace(verdict->findings.at(row));
    relay.judged_in = epoch;
    relay.is_offered = offers.of(row).is_made;
    relay.health = finding.status == Status::kVerified ? Health::kVerified : Health::kNotVerified;
    const Addresses& listed = relay.description.addresses;
    relay.withheld = listed.only(listed.families() ^ verdict->relays.at(row).addresses.families());
  }
}

void read_enrolment(std::span<RelayHealth> relays, const Roster& roster) {
  for (RelayHealth& relay : relays) {
    if (relay.health == Health::kLeaving) continue;
    relay.health = holds(roster, relay) ? Health::kPending : Health::kNotEnrolled;
    const auto shares_key = [&](const Relay& other) {
      return other.entry.key == relay.key && other.id() != relay.description.id;
    };
    const auto holder = relay.health == Health::kNotEnrolled ? std::ranges::find_if(roster, shares_key) : roster.end();
    relay.key_holder = holder == roster.end() ? "" : holder->id();
    relay.finding.reset();
    relay.withheld = {};
  }
}

void count_times_passed_over(std::span<RelayHealth> relays, const Archive& archive, Epoch open,
                             std::uint32_t most_changes) {
  const bool any_waits = open != Epoch{0} && std::ranges::count(relays, Health::kNotEnrolled, &RelayHealth::health) > 0;
  const std::optional<Block> last = any_waits ? archive.load<Block>(Table::kBlock, open - 1) : std::nullopt;
  const bool had_room = last && last->body[Section::kChanges].size() < most_changes;
  for (RelayHealth& relay : relays) {
    if (relay.health != Health::kNotEnrolled) {
      relay.times_passed_over = 0;
    } else if (had_room && relay.is_assessed && relay.assessed_in != open) {
      ++relay.times_passed_over;
    }
    relay.is_assessed = true;
    relay.assessed_in = open;
  }
}

}  // namespace

std::string_view to_string(Health health) {
  constexpr std::array kNames{"pending", "verified", "not-verified", "not-enrolled", "leaving"};
  static_assert(kNames.size() == std::to_underlying(Health::kLast) + 1);
  return kNames.at(std::to_underlying(health));
}

std::string RelayHealth::summary() const {
  if (health == Health::kNotEnrolled && !key_holder.empty()) {
    return fmt::format("not enrolled, since {:?} has its key until that id leaves or is evicted", key_holder);
  }
  if (is_refused()) return "not enrolled, since too few of the committee's directories list this id, key and address";
  if (health == Health::kNotEnrolled) return "not enrolled with this key, address and claim";
  if (health == Health::kLeaving) return "leaving";
  if (!finding) return "no verdict yet";
  if (health == Health::kVerified) return withheld.families() == 0 ? "verified" : "verified at only one address";
  return fmt::format("{} ({})", to_string(finding->status), to_string(finding->reason));
}

Digest settings_hash(const RelayHealth& relay) {
  std::string text = to_hex(encode(relay.description)) + to_hex(relay.key);
  for (const Endpoint& endpoint : relay.probe_listen) text += " " + to_string(endpoint);
  return hash_bytes("relay settings", bytes_of(text));
}

void assess(std::span<RelayHealth> relays, const Archive& archive, Epoch open, std::optional<Epoch> last_complete,
            std::uint32_t most_changes, const std::shared_ptr<const Context>& of_open,
            const std::shared_ptr<const Context>& of_last) {
  if (const std::shared_ptr<const State> state = state_of(open, archive, of_open)) {
    read_enrolment(relays, state->roster);
  } else {
    throw Error("this copy of the log does not hold the state of epoch {}", open.value);
  }
  if (last_complete) read_findings(relays, archive, *last_complete, state_of(*last_complete, archive, of_last));
  count_times_passed_over(relays, archive, open, most_changes);
}

std::string short_list(std::span<const std::string> ids) {
  const std::size_t shown = std::min(ids.size(), kIdsInShortList);
  return fmt::format("{:?}{}", fmt::join(ids.first(shown), ", "),
                     shown == ids.size() ? "" : fmt::format(" and {} more", ids.size() - shown));
}

}  // namespace driftway
