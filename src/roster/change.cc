#include "roster/change.h"

namespace driftway {
namespace {

void remove(Roster& roster, FormerRelays& former, std::string_view id, const ChangeRules& rules) {
  const std::optional<RelayIndex> relay = find_relay(roster, id);
  if (!relay || roster.size() == 1) return;
  rules.remember(former, roster[relay->value]);
  roster.erase(roster.begin() + relay->value);
}

Digest listing_of(const Entry& entry) {
  return hash_of("listing", entry.description.id, entry.key, entry.description.addresses);
}

// An entry that is replaced becomes a former relay, so that one rule says who gets its standing, now or later.
void enrol(Roster& roster, FormerRelays& former, const Entry& entry, const std::optional<Succession>& succession,
           const ChangeRules& rules) {
  const std::string& id = entry.description.id;
  const auto shares_key = [&](const Relay& other) { return other.entry.key == entry.key && other.id() != id; };
  if (std::ranges::any_of(roster, shares_key)) return;
  auto relay = std::ranges::lower_bound(roster, id, {}, &Relay::id);
  if (relay == roster.end() || relay->id() != id) {
    if (roster.size() >= rules.most_relays) return;
    relay = roster.insert(relay, Relay{entry});
    rules.listing.note_new_listing(*relay, true);
  } else if (listing_of(relay->entry) != listing_of(entry)) {
    rules.listing.note_new_listing(*relay, false);
  }
  rules.remember(former, *relay);
  const std::optional<KeptStanding> own = reclaim(former, entry.description, entry.key);
  const std::optional<KeptStanding> given =
      succession ? reclaim(former, entry.description, succession->old_key) : std::nullopt;
  relay->standing = given.value_or(own.value_or(KeptStanding{}));
  relay->entry = entry;
}

}  // namespace

const std::string& Change::id() const {
  if (const auto* enrolment = std::get_if<Enrolment>(&request)) return enrolment->entry.description.id;
  return std::get<Departure>(request).id;
}

void Change::check_succession(const Scope& scope) const {
  if (!succession) return;
  const auto* enrolment = std::get_if<Enrolment>(&request);
  require(enrolment != nullptr && verify(succession->old_key, scope, encode(enrolment->entry), succession->signature),
          "the old key's signature is not on this enrolment");
}

std::optional<Digest> listing_needed(const Change& change, const Roster& roster) {
  const auto* enrolment = std::get_if<Enrolment>(&change.request);
  if (enrolment == nullptr) return std::nullopt;
  const Digest listing = listing_of(enrolment->entry);
  const std::optional<RelayIndex> relay = find_relay(roster, change.id());
  return relay && listing_of(roster[relay->value].entry) == listing ? std::nullopt : std::optional(listing);
}

const PublicKey& signer_of(const Change& change, const Roster& roster) {
  if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) {
    enrolment->check();
    return enrolment->entry.key;
  }
  const std::optional<RelayIndex> relay = find_relay(roster, change.id());
  require(relay.has_value(), "the change names no relay of the roster");
  return roster[relay->value].entry.key;
}

void change_roster(Roster& roster, FormerRelays& former, std::span<const Change> changes, std::uint32_t most_evicted,
                   const ChangeRules& rules) {
  for (const Change& change : changes) {
    if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) {
      enrol(roster, former, enrolment->entry, change.succession, rules);
    } else if (std::holds_alternative<Departure>(change.request)) {
      remove(roster, former, change.id(), rules);
    }
  }
  std::vector<std::string> evicted;
  for (const Relay& relay : roster) {
    if (rules.listing.is_due_for_eviction(relay) && evicted.size() < most_evicted) {
      evicted.push_back(relay.id());
    }
  }
  for (const std::string& id : evicted) remove(roster, former, id, rules);
  age(former);
}

}  // namespace driftway
