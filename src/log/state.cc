#include "log/state.h"

#include "frozen/format2/relays.h"

namespace driftway {
namespace {

constexpr std::uint16_t kNewForm = 0x8000;
constexpr std::uint16_t kWithParticipation = 0x4000;

// What a state begins with.
struct StateFront {
  Epoch epoch;
  Digest previous_block;
  Digest beacon;
  WallTime closes_at;
  std::uint16_t rules_and_form = 0;

  bool has_old_form() const { return rules_and_form < kNewForm; }
  bool has_participation() const { return rules_and_form >= kNewForm + kWithParticipation; }
  RuleVersion rules() const {
    return {static_cast<std::uint16_t>(has_old_form() ? rules_and_form : rules_and_form % kWithParticipation)};
  }
};

void check_participation(const State& state, const Digest& electorate) {
  const Participation& taking_part = state.participation.value();
  require(state.takes_attendance() && taking_part.attendance.size() == state.roster.size() &&
              !taking_part.regulars.empty() && state.roster.size() + taking_part.departed.size() <= Bitmap::kCapacity &&
              std::max(taking_part.regulars.bound(), taking_part.former_regulars.bound()) <= state.roster.size(),
          "the state's attendance is not that of its roster");
  require(electorate_of(state).hash() == electorate, "the state does not begin with the hash of its electorate");
}

}  // namespace

void State::write(Writer& writer) const {
  const int form = has_old_form() ? 0 : kNewForm + (participation ? kWithParticipation : 0);
  const StateFront front{epoch, previous_block, beacon, closes_at, static_cast<std::uint16_t>(rules.value + form)};
  writer.put(front);
  if (front.has_participation()) writer.put_all(electorate_of(*this).hash(), weights);
  writer.put_all(upgrade, committee);
  if (has_old_form()) return format2::write_relays(writer, roster, former);
  writer.put_all(roster, former, tickets);
  if (participation) writer.put(*participation);
}

bool State::has_old_form(ByteView encoded) { return Reader(encoded).get<StateFront>().has_old_form(); }

RuleVersion State::rules_of(ByteView encoded) { return Reader(encoded).get<StateFront>().rules(); }

std::optional<Digest> State::electorate_hash_in(ByteView encoded) {
  Reader reader(encoded);
  return reader.get<StateFront>().has_participation() ? std::optional(reader.get<Digest>()) : std::nullopt;
}

State State::read(Reader& reader) {
  const auto front = reader.get<StateFront>();
  State state{front.epoch, front.previous_block, front.beacon, front.closes_at, front.rules()};
  Digest electorate;
  if (front.has_participation()) reader.get_all(electorate, state.weights);
  reader.get_all(state.upgrade, state.committee);
  if (front.has_old_form()) {
    format2::read_relays(reader, state.roster, state.former);
    return state;
  }
  reader.get_all(state.roster, state.former, state.tickets);
  require(state.tickets.size() == state.committee.size() + state.roster.size() && !state.tickets.empty(),
          "the state does not have one ticket for each slot");
  if (!front.has_participation()) return state;
  state.participation = reader.get<Participation>();
  check_participation(state, electorate);
  return state;
}

Digest State::hash_of_encoded(ByteView encoded) {
  return has_old_form(encoded) ? hash_bytes(kDomain, encoded) : StateIndex::of(encoded).hash();
}

StateIndex StateIndex::of(ByteView encoded_state) {
  StateIndex index;
  for (std::size_t at = 0; at <= encoded_state.size(); at += kLeafBytes) {
    index.leaves.push_back(
        hash_bytes("state-leaf", encoded_state.subspan(at, std::min(kLeafBytes, encoded_state.size() - at))));
  }
  return index;
}

State first_state(const Genesis& genesis) {
  State state{.beacon = genesis.committee_seed,
              .closes_at = genesis.first_close,
              .rules = genesis.first_rules(),
              .committee = first_committee(genesis.founders, genesis.seats, genesis.committee_seed),
              .roster = genesis.founders,
              .former = genesis.former};
  if (!genesis.has_old_form()) state.tickets.resize(state.committee.size() + state.roster.size());
  if (state.takes_attendance()) state.participation = Participation::of_founders(state.roster);
  return state;
}

Participation participation_of(const State& state) {
  return state.participation ? *state.participation : Participation::at_switch(state.roster, state.epoch, state.beacon);
}

Electorate electorate_of(const State& state) {
  const Participation taking_part = participation_of(state);
  Electorate electorate{std::vector<PublicKey>(state.roster.size()), taking_part.regulars, taking_part.former_regulars};
  std::ranges::transform(state.roster, electorate.keys.begin(), [](const Relay& relay) { return relay.entry.key; });
  for (const PublicKey& key : taking_part.departed) {
    electorate.former.add(static_cast<std::uint32_t>(electorate.keys.size()));
    electorate.keys.push_back(key);
  }
  return electorate;
}

}  // namespace driftway
