#include "log/context.h"

#include "log/archive.h"

#include "log/rule_failure.h"

namespace driftway {

Network::Network(Genesis checked_genesis, RuleBook known_rules)
    : genesis(std::move(checked_genesis)), id(genesis.network()), rules(std::move(known_rules)) {
  genesis.check();
}

Context::Context(std::shared_ptr<const Network> its_network, State its_state)
    : network(std::move(its_network)),
      state(std::move(its_state)),
      state_hash(state.hash()),
      rules(network->rules.find(state.rules)),
      suspended(rules != nullptr ? rules->changes.listing.suspended_relays(state.roster) : Bitmap{}),
      replaced(rules != nullptr && rules->ignores_replaced_relays ? replaced_relays(state.roster, state.beacon)
                                                                  : Bitmap{}),
      keys(keys_of(state.committee)),
      thresholds{keys.size()},
      sharing{network->id, state.epoch, {}, static_cast<std::uint32_t>(thresholds.one_honest())},
      leader_order(Random(state.beacon, "leaders").permutation(keys.size())),
      next_keys(keys_of(next_committee_of(*network, state))),
      next_committee(committee_hash(next_keys)) {
  if (rules != nullptr && state.weights != Digest{} && state.weights != rules->weights) {
    throw Invalid("this log runs version {} of the rules with the weights {}, and this program has {}: use a release",
                  state.rules.value, to_hex(state.weights), to_hex(rules->weights));
  }
  if (takes_attendance()) {
    const Participation taking_part = participation_of(state);
    const Attendees roll{state.roster, taking_part.attendance};
    electorate = electorate_of(state);
    expected = expected_to_report(roll, taking_part.regulars);
    dormant = dormant_relays(roll);
    dormant |= replaced;
    replaced = dormant - taking_part.regulars;
  }
  for (const Entry& member : state.committee) sharing.recipients.push_back(member.sharing_key);
  for (std::uint32_t relay = 0; relay < state.roster.size(); ++relay) {
    by_key.push_back({relay});
    if (replaced.has(relay)) continue;
    peers.push_back({relay});
    if (!takes_attendance()) expected.add(relay);
  }
  std::ranges::sort(by_key, {}, [this](RelayIndex relay) -> auto& { return state.roster[relay.value].entry.key; });
  if (takes_reports()) {
    schedule_failure = rule_failure_of([&] { draw = rules->draw_schedule(genesis().audit, subjects(), state.beacon); });
  }
  if (!takes_reports() || schedule_failure) draw.schedule.first.resize(state.roster.size() + 1);
}

std::vector<Auditee> Context::subjects() const {
  constexpr std::uint8_t kMissedEpochs = 24;
  std::vector<Auditee> all;
  all.reserve(state.roster.size());
  for (std::uint32_t index = 0; index < state.roster.size(); ++index) {
    const Relay& relay = state.roster[index];
    const Description& listed = relay.entry.description;
    if (takes_attendance()) {
      all.push_back({.claim = listed.claim,
                     .families = listed.addresses.families(),
                     .standing = relay.standing,
                     .is_expected = expected.has(index),
                     .is_dormant = dormant.has(index),
                     .is_unlisted = suspended.has(index)});
      continue;
    }
    const KeptStanding as_newcomer{.verified_since = rules != nullptr && rules->changes.listing.suspension_keeps_since
                                                         ? relay.standing.verified_since
                                                         : std::nullopt};
    all.push_back({listed.claim, listed.addresses.families(), suspended.has(index) ? as_newcomer : relay.standing});
    if (suspended.has(index) && relay.unlisted_epochs < kMissedEpochs) all.back().suspended = relay.standing;
    all.back().is_replaced = replaced.has(index);
  }
  return all;
}

std::optional<RelayIndex> Context::relay_with(const PublicKey& key) const {
  const auto key_of = [this](RelayIndex relay) -> auto& { return state.roster[relay.value].entry.key; };
  const auto found = std::ranges::lower_bound(by_key, key, {}, key_of);
  return found != by_key.end() && key_of(*found) == key ? std::optional(*found) : std::nullopt;
}

std::shared_ptr<const State> state_of(Epoch epoch, const Archive& archive,
                                      const std::shared_ptr<const Context>& at_hand) {
  if (at_hand && at_hand->epoch() == epoch) return {at_hand, &at_hand->state};
  std::optional<State> stored = archive.load<State>(Table::kState, epoch);
  return stored ? std::make_shared<const State>(std::move(*stored)) : nullptr;
}

std::optional<Committee> committee_for_new_rules(const Network& network, const State& state) {
  const Rules* rules = network.rules.find(state.rules);
  if (rules == nullptr || !rules->draws_for_new_rules || !state.upgrade || state.upgrade->starts != state.epoch + 1)
    return std::nullopt;
  if (state.takes_attendance()) {
    const std::vector<const Relay*> pool = pool_that_knows(state.upgrade->version, participation_of(state).regulars,
                                                           state.roster, state.epoch, state.beacon);
    return pool.empty() ? std::nullopt : std::optional(seat_from(pool, network.genesis.seats, state.beacon));
  }
  if (state.rules > RuleVersion{3} &&
      would_seat_more_dead(state.upgrade->version, state.roster, state.epoch, network.genesis.seats)) {
    return std::nullopt;
  }
  return draw_committee_that_knows(state.upgrade->version, state.roster, state.epoch, network.genesis.seats,
                                   state.beacon);
}

Committee next_committee_of(const Network& network, const State& state) {
  const Rules* rules = network.rules.find(state.rules);
  if (rules == nullptr || !network.genesis.ends_term(state.epoch)) return state.committee;
  if (std::optional<Committee> ready = committee_for_new_rules(network, state)) return std::move(*ready);
  const std::uint32_t seats = network.genesis.seats;
  if (!state.takes_attendance()) return rules->draw_committee(state.roster, state.epoch, seats, state.beacon);
  // A draw by older reports could seat those whom a restart has just left out. It takes a term of two epochs.
  const Epoch start = network.genesis.term_start(state.epoch);
  const auto has_reported = [&](const Relay& relay) { return relay.last_report >= start; };
  if (start != Epoch{0} && std::ranges::none_of(state.roster, has_reported)) return state.committee;
  return seat_from(pool_among(participation_of(state).regulars, state.roster, state.beacon), seats, state.beacon);
}

}  // namespace driftway
