#include "roster/change.h"

namespace driftway {
namespace {

void remove(Roster& roster, RelayIndex relay) {
  if (roster.size() > 1) roster.erase(roster.begin() + relay.value);
}

// Standing was earned by one key at one address for one claim, and does not outlive any of them.
bool keeps_standing(const Entry& old, const Entry& next) {
  return old.key == next.key && old.description.addresses == next.description.addresses &&
         old.description.claim == next.description.claim;
}

void enrol(Roster& roster, const Entry& entry) {
  const std::string& id = entry.description.id;
  const auto shares_key = [&](const Relay& other) { return other.entry.key == entry.key && other.id() != id; };
  if (std::ranges::any_of(roster, shares_key)) return;
  if (const std::optional<RelayIndex> index = find_relay(roster, id)) {
    Relay& relay = roster[index->value];
    if (!keeps_standing(relay.entry, entry)) relay.standing = {};
    relay.entry = entry;
  } else if (roster.size() < kMostRelays) {
    roster.insert(std::ranges::lower_bound(roster, id, {}, &Relay::id), Relay{entry});
  }
}

}  // namespace

const std::string& Change::id() const {
  if (const auto* enrolment = std::get_if<Enrolment>(&request)) return enrolment->entry.description.id;
  if (const auto* departure = std::get_if<Departure>(&request)) return departure->id;
  return std::get<Presence>(request).id;
}

std::optional<Digest> listing_needed(const Change& change, const Roster& roster) {
  const auto* enrolment = std::get_if<Enrolment>(&change.request);
  if (enrolment == nullptr) return std::nullopt;
  const auto listing_of = [](const Entry& entry) {
    return hash_of("listing", entry.description.id, entry.key, entry.description.addresses);
  };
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

Roster changed_roster(Roster roster, const Bitmap& evicted, std::span<const Change> changes) {
  const std::vector<std::uint32_t> leaving = evicted.members();
  std::for_each(leaving.rbegin(), leaving.rend(), [&](std::uint32_t relay) { remove(roster, {relay}); });
  for (const Change& change : changes) {
    if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) {
      enrol(roster, enrolment->entry);
    } else if (std::holds_alternative<Departure>(change.request)) {
      if (const std::optional<RelayIndex> relay = find_relay(roster, change.id())) remove(roster, *relay);
    }
  }
  return roster;
}

}  // namespace driftway
