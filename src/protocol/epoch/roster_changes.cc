#include "protocol/epoch/roster_changes.h"

#include "roster/listed_part.h"

namespace driftway {
namespace {

constexpr Topic kChanges{Kind::kChange};
constexpr std::size_t kMostLinksSetAside = 64;  // Guests, as newcomers are, cannot take more than half.
constexpr std::size_t kLargestChangeBytes = 1024;
constexpr std::uint32_t kEpochsForAnOddJoin = 8;

struct Waiting {
  std::string id;
  Epoch since;
};

std::string id_of(const Part& change) { return body_of<Change>(change.bytes).id(); }

}  // namespace

RosterChanges::RosterChanges(const Context& context, LocalState& local, Outbox& outbox, Pool& pool,
                             Publisher& publisher)
    : context_(context),
      local_(local),
      outbox_(outbox),
      pool_(pool),
      publisher_(publisher),
      opened_at_(outbox.now.steady) {
  for (Waiting& each : local.archive.load<std::vector<Waiting>>(Table::kQueue).value_or(std::vector<Waiting>{})) {
    local.waiting_changes.emplace(std::move(each.id), each.since);
  }
  const std::optional<Epoch> last = local.gaps.opened_by(context.epoch());
  if (!last || !context.genesis().ends_term(*last)) return;
  outgoing_ = local.archive.load<CommitteeKeys>(Table::kCommittee, context.genesis().term_start(*last))
                  .value_or(CommitteeKeys{});
}

Epoch RosterChanges::waiting_since(const std::string& id) const {
  const auto found = local_.waiting_changes.find(id);
  return found == local_.waiting_changes.end() ? context_.epoch() : found->second;
}

// A leaving key on this node that has standing under the relay's id, in the roster or from before. What it gives
// replaces what the staying key has, so it is passed over if that key is the better witness.
const SecretKey* RosterChanges::predecessor_of(const HostedRelay& staying) const {
  const State& state = context_.state;
  const Description& relay = staying.description;
  const std::optional<RelayIndex> index = find_relay(state.roster, relay.id);
  FormerRelays in_use;
  if (index) remember(in_use, state.roster[index->value]);
  const auto standing_of = [&](const PublicKey& key) {
    return remembered(in_use, relay, key).or_else([&] { return remembered(state.former, relay, key); });
  };
  for (const HostedRelay& old : local_.settings.relays) {
    if (!old.leaving || old.description.id != relay.id) continue;
    const PublicKey& key = old.key.public_key();
    const std::optional<KeptStanding> given = standing_of(key);
    const KeptStanding own = standing_of(staying.key.public_key()).value_or(KeptStanding{});
    if (own.has_voice() || (own.witness && !(given && given->has_voice()))) continue;
    if (given || (index && state.roster[index->value].entry.key == key)) return &old.key;
  }
  return nullptr;
}

bool RosterChanges::has_successor(const HostedRelay& old) const {
  return std::ranges::any_of(local_.settings.relays, [&](const HostedRelay& relay) {
    return !relay.leaving && relay.description.id == old.description.id;
  });
}

void RosterChanges::publish_requests() {
  std::map<std::uint32_t, Part> by_slot;
  join_turns_.begin_round();
  const auto request = [&](const SecretKey& key, decltype(Change::request) what,
                           const std::optional<Succession>& succession = {}) {
    const Change change{std::move(what), succession};
    const std::uint32_t slot = change_slot(context_, change.id());
    if (pool_.held(kChanges).has(slot)) return;
    if (!find_relay(context_.state.roster, change.id()) && !join_turns_.has_come(change.id(), *local_.directory))
      return;
    by_slot.emplace(slot, publisher_.sign(key, Purpose::kChange, slot, change));
  };

  const bool any_leaves = std::ranges::any_of(local_.settings.relays, &HostedRelay::leaving);
  for (const HostedRelay& relay : local_.settings.relays) {
    const std::optional<RelayIndex> index = context_.relay_with(relay.key.public_key());
    if (relay.leaving) continue;
    if (index && !is_listed(context_.state.roster[index->value])) {
      outbox_.warn(
          fmt::format("relay {:?} is missing from the committee's directories, and is evicted in {} epochs "
                      "unless they list it again",
                      relay.description.id, epochs_until_eviction(context_.state.roster[index->value])));
    }
    const SecretKey* old_key = any_leaves ? predecessor_of(relay) : nullptr;
    const Description wanted = listed_part(relay.description, relay.key.public_key(), *local_.directory);
    if (wanted != relay.description) {
      outbox_.warn(
          fmt::format("relay {:?} is enrolled only at {}, for as long as the directory lacks its other address",
                      wanted.id, to_string(wanted.addresses)));
    }
    if (index && context_.state.roster[index->value].entry.description == wanted && old_key == nullptr) continue;
    const Roster& roster = context_.state.roster;
    if (roster.size() >= context_.rules->changes.most_relays && !find_relay(roster, relay.description.id)) {
      outbox_.warn(
          fmt::format("relay {:?} cannot enrol: the roster is full, with {} relays. It joins when one has left",
                      relay.description.id, roster.size()));
      continue;
    }
    const Enrolment enrolment = Enrolment::of(relay.key, wanted, local_.fresh_entropy());
    if (local_.directory->lists(enrolment.entry)) {
      const Scope scope = context_.scope(Purpose::kSuccession);
      request(relay.key, enrolment,
              old_key != nullptr ? std::optional(Succession::by(*old_key, scope, enrolment.entry)) : std::nullopt);
    } else {
      outbox_.warn(fmt::format("relay {:?} cannot enrol: the directory does not list it with this key and address",
                               relay.description.id));
    }
  }
  for (const HostedRelay& relay : local_.settings.relays) {
    const std::optional<RelayIndex> index = context_.relay_with(relay.key.public_key());
    // A key that is being replaced goes on measuring until the directories list the new one.
    if (relay.leaving && index && !has_successor(relay)) {
      request(relay.key, Departure{context_.state.roster[index->value].id()});
    }
  }

  std::vector<Part> parts;
  parts.reserve(by_slot.size());
  std::map<PublicKey, Ticket> first_tickets;
  for (auto& [slot, part] : by_slot) {
    const auto change = body_of<Change>(part.bytes);
    const auto* enrolment = std::get_if<Enrolment>(&change.request);
    if (enrolment != nullptr && !ticket_slot_of(context_, enrolment->entry.key)) {
      first_tickets.emplace(enrolment->entry.key, ticket_of(*enrolment));
    }
    parts.push_back(std::move(part));
  }
  local_.rights.hold(outbox_, first_tickets);
  publisher_.publish(kChanges, std::move(parts));
}

// The next committee is drawn from the roster, so a key that is in neither gets no further seat. Until the new
// committee has sealed an epoch, this node may have the only copy of the handover.
std::string RosterChanges::reason_to_keep(const HostedRelay& leaving) const {
  const PublicKey& key = leaving.key.public_key();
  const Genesis& genesis = context_.genesis();
  if (!local_.caught_up_at) return "the node has not caught up";
  if (context_.relay_with(key)) {
    return context_.state.roster.size() > 1 || has_successor(leaving)
               ? "it is still enrolled"
               : "it is the network's last relay, and can leave only once another has joined. Stopping it ends the log";
  }
  if (std::ranges::count(context_.keys, key) != 0) {
    return fmt::format("it has a seat, and is needed until epoch {} is sealed",
                       genesis.term_start(context_.epoch()).value + genesis.term_epochs);
  }
  if (std::ranges::count(outgoing_, key) != 0) return "the new committee has yet to seal an epoch";
  if (std::ranges::count(context_.electorate.keys, key) != 0) return "its pledge is needed until this epoch is sealed";
  if (local_.rights.keys_held_in(local_.gaps.back_from(context_.epoch(), 2)).contains(key))
    return "until this epoch is sealed, a restart could go back to one that needs its pledge";
  // A request lasts for its epoch, and a lost disk may have made one.
  if (*local_.caught_up_at >= opened_at_) return "an earlier request to enrol may be on its way, until this epoch ends";
  const auto awaits_standing = [&](const HostedRelay& relay) {
    return !relay.leaving && relay.description.id == leaving.description.id && predecessor_of(relay) == &leaving.key;
  };
  if (std::ranges::any_of(local_.settings.relays, awaits_standing))
    return "its standing has yet to pass to the new key";
  // Before version 4, a key gives only the standing of the claim that its successor makes.
  for (const FormerRelay& former : context_.state.former) {
    if (former.key != key || former.id != leaving.description.id || !former.standing.witness) continue;
    const std::optional<RelayIndex> index = find_relay(context_.state.roster, former.id);
    if (!has_successor(leaving) ||
        (index && context_.state.roster[index->value].entry.description.claim == former.claim))
      continue;
    return fmt::format(
        "it has the standing of an earlier claim for {} more epochs. Remove it only if you will not change back to "
        "that",
        kEpochsStandingIsKept - former.epochs_away);
  }
  return "";
}

std::map<PublicKey, std::string> RosterChanges::describe_leaving() const {
  std::map<PublicKey, std::string> reasons;
  for (const HostedRelay& relay : local_.settings.relays) {
    if (relay.leaving) reasons[relay.key.public_key()] = reason_to_keep(relay);
  }
  return reasons;
}

bool RosterChanges::backs(const Part& change) const {
  const auto body = body_of<Change>(change.bytes);
  const auto* enrolment = std::get_if<Enrolment>(&body.request);
  return !listing_needed(body, context_.state.roster) || local_.directory->lists(enrolment->entry);
}

void RosterChanges::set_aside(LinkId link, bool is_guest, const Part& change) {
  if (!set_aside_.contains(link) && set_aside_.size() >= kMostLinksSetAside / (is_guest ? 2 : 1)) return;
  std::vector<Part>& changes = set_aside_[link];
  if (changes.size() < context_.genesis().most_changes && change.bytes.size() <= kLargestChangeBytes) {
    changes.push_back(change);
  }
}

void RosterChanges::take_up(const std::function<bool(const Part&)>& is_backed) {
  for (auto& [link, changes] : set_aside_) {
    std::erase_if(changes, [&](const Part& change) {
      if (pool_.held(kChanges).has(change.slot)) return true;
      if (!is_backed(change)) return false;
      if (!objection_to([&] { check_part(context_, Section::kChanges, change); })) pool_.add(kChanges, change);
      return true;
    });
  }
}

// Slots, which the beacon draws, break ties in the same way at every member.
std::vector<const Part*> RosterChanges::queued() const {
  std::multimap<Epoch, const Part*> by_age;
  for (const std::uint32_t slot : pool_.held(kChanges).members()) {
    const Part* change = pool_.find(kChanges, slot);
    by_age.emplace(waiting_since(id_of(*change)), change);
  }
  std::vector<const Part*> queue;
  for (const auto& [since, change] : by_age) queue.push_back(change);
  return queue;
}

Bitmap RosterChanges::relays_queued_for_one_address(const Bitmap& named) const {
  const Directory& directory = *local_.directory;
  Bitmap queued;
  for (const std::uint32_t slot : (pool_.held(kChanges) - named).members()) {
    const auto change = body_of<Change>(pool_.find(kChanges, slot)->bytes);
    const auto* enrolment = std::get_if<Enrolment>(&change.request);
    const std::optional<RelayIndex> relay = find_relay(context_.state.roster, change.id());
    if (!relay || enrolment == nullptr || !directory.lists(enrolment->entry)) continue;
    Entry kept = context_.state.roster[relay->value].entry;
    kept.description = listed_part(kept.description, kept.key, directory);
    if (directory.lists(kept)) queued.add(relay->value);
  }
  return queued;
}

Bitmap RosterChanges::name_in(List& list) const {
  Bitmap relays;
  Bitmap joins;
  for (const std::uint32_t slot : pool_.held(kChanges).members()) {
    if (backs(*pool_.find(kChanges, slot))) (slot < context_.state.roster.size() ? relays : joins).add(slot);
  }
  Bitmap named = relays_to_name(relays);
  named |= joins_to_name(joins);
  for (const std::uint32_t slot : named.members()) {
    list.changes.push_back(name_of(context_, body_of<Change>(pool_.find(kChanges, slot)->bytes)));
  }
  return named;
}

// Those whose last change is oldest, so that whoever changes in every epoch goes to the back. The beacon breaks ties.
Bitmap RosterChanges::relays_to_name(const Bitmap& backed) const {
  std::map<std::pair<Epoch, Digest>, std::uint32_t> in_turn;
  for (const std::uint32_t relay : backed.members()) {
    in_turn[{context_.state.roster[relay].last_change, hash_of("change-turn", context_.state.beacon, relay)}] = relay;
  }
  Bitmap named;
  for (std::size_t left = ChangeQuota::of(context_).of_relays; const auto& [turn, relay] : in_turn) {
    if (left-- == 0) break;
    named.add(relay);
  }
  return named;
}

// Half are the first by slot, on which members agree whatever colluders do. The rest are the oldest. A quota of one
// goes by age, but by slot in one epoch of eight.
Bitmap RosterChanges::joins_to_name(const Bitmap& backed) const {
  const std::size_t quota = ChangeQuota::of(context_).of_joins;
  Bitmap named = backed.lowest((quota + (context_.epoch().value % kEpochsForAnOddJoin == 0 ? 1 : 0)) / 2);
  for (std::size_t left = quota - named.count(); const Part* change : queued()) {
    if (left == 0 || !backed.has(change->slot) || named.has(change->slot)) continue;
    named.add(change->slot);
    --left;
  }
  return named;
}

void RosterChanges::carry_over(const Body& final_body) {
  ChangeQueue waiting;
  for (const Part* change : queued()) {
    const std::string id = id_of(*change);
    waiting.emplace(id, waiting_since(id));
  }
  // A node that only replays the epoch, or has just started, has not seen all of its requests.
  if (!local_.caught_up_at || *local_.caught_up_at >= opened_at_) {
    waiting.insert(local_.waiting_changes.begin(), local_.waiting_changes.end());
  }
  for (const Part& change : final_body[Section::kChanges]) waiting.erase(id_of(change));
  if (waiting == local_.waiting_changes) return;
  std::vector<Waiting> stored;
  for (const auto& [id, since] : waiting) stored.push_back({id, since});
  outbox_.store(write_of(Table::kQueue, {}, stored));
  local_.waiting_changes = std::move(waiting);
}

}  // namespace driftway
