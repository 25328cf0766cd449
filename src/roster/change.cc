#include "roster/change.h"

#include <map>
#include <ranges>
#include <set>

namespace driftway {
namespace {

Digest listing_of(const Entry& entry) {
  return hash_of("listing", entry.description.id, entry.key, entry.description.addresses);
}

// Joins and departures move every later relay, so they are kept apart until all are known.
class RosterEdit {
 public:
  RosterEdit(Roster& roster, FormerRelays& former, std::span<const Change> changes, const ChangeRules& rules)
      : roster_(roster), former_(former), rules_(rules), size_(roster.size()) {
    std::set<PublicKey> enrolling;
    for (const Change& change : changes) {
      if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) enrolling.insert(enrolment->entry.key);
    }
    for (const Relay& relay : roster) {
      if (enrolling.contains(relay.entry.key)) taken_.insert(relay.entry.key);
    }
  }

  // An entry that is replaced becomes a former relay, so that one rule says who gets its standing, now or later.
  void enrol(const Entry& entry, const std::optional<Succession>& succession) {
    Relay* relay = find(entry.description.id);
    if (taken_.contains(entry.key) && (relay == nullptr || relay->entry.key != entry.key)) return;
    if (relay == nullptr) {
      if (size_ >= rules_.most_relays) return;
      ++size_;
      relay = &joined_.emplace(entry.description.id, Relay{entry}).first->second;
      rules_.listing.note_new_listing(*relay, true);
    } else if (listing_of(relay->entry) != listing_of(entry)) {
      rules_.listing.note_new_listing(*relay, false);
    }
    rules_.remember(former_, *relay);
    const std::optional<KeptStanding> own = reclaim(former_, entry.description, entry.key);
    const std::optional<KeptStanding> given =
        succession ? reclaim(former_, entry.description, succession->old_key) : std::nullopt;
    relay->standing = given.value_or(own.value_or(KeptStanding{}));
    if (succession && rules_.passes_on_earlier_claims) pass_on(former_, relay->id(), succession->old_key, entry.key);
    taken_.erase(relay->entry.key);
    taken_.insert(entry.key);
    relay->entry = entry;
  }

  void remove(const std::string& id) {
    const Relay* relay = find(id);
    if (relay == nullptr || size_ == 1) return;
    --size_;
    rules_.remember(former_, *relay);
    taken_.erase(relay->entry.key);
    if (joined_.erase(id) == 0) left_.insert(id);
  }

  void apply() {
    std::erase_if(roster_, [this](const Relay& relay) { return left_.contains(relay.id()); });
    auto unmoved = std::ssize(roster_);
    roster_.reserve(size_);
    roster_.resize(size_);
    auto placed = roster_.end();
    for (auto& [id, relay] : std::views::reverse(joined_)) {
      const auto later = std::ranges::lower_bound(roster_.begin(), roster_.begin() + unmoved, id, {}, &Relay::id);
      placed = std::move_backward(later, roster_.begin() + unmoved, placed);
      *--placed = std::move(relay);
      unmoved = later - roster_.begin();
    }
    joined_.clear();
    left_.clear();
  }

 private:
  Relay* find(const std::string& id) {
    if (joined_.contains(id)) return &joined_.at(id);
    const std::optional<RelayIndex> relay = find_relay(roster_, id);
    return relay && !left_.contains(id) ? &roster_[relay->value] : nullptr;
  }

  Roster& roster_;
  FormerRelays& former_;
  const ChangeRules& rules_;
  std::size_t size_;
  std::set<PublicKey> taken_;  // Those of the enrolling keys that some relay has.
  std::map<std::string, Relay> joined_;
  std::set<std::string> left_;
};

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
  RosterEdit edit(roster, former, changes, rules);
  for (const Change& change : changes) {
    if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) {
      edit.enrol(enrolment->entry, change.succession);
    } else if (std::holds_alternative<Departure>(change.request)) {
      edit.remove(change.id());
    }
  }
  edit.apply();
  std::vector<std::string> evicted;
  for (const Relay& relay : roster) {
    if (rules.listing.is_due_for_eviction(relay) && evicted.size() < most_evicted) {
      evicted.push_back(relay.id());
    }
  }
  for (const std::string& id : evicted) edit.remove(id);
  edit.apply();
  age(former);
}

}  // namespace driftway
