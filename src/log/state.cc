#include "log/state.h"

#include "frozen/format2/relays.h"

namespace driftway {
namespace {

constexpr std::uint16_t kNewForm = 0x8000;

std::uint16_t rules_and_form_of(ByteView encoded) {
  State head;
  Reader(encoded).get_all(head.epoch, head.previous_block, head.beacon, head.closes_at, head.rules);
  return head.rules.value;
}

}  // namespace

void State::write(Writer& writer) const {
  writer.put_all(epoch, previous_block, beacon, closes_at, rules + (has_old_form() ? 0 : kNewForm), upgrade, committee);
  if (has_old_form()) return format2::write_relays(writer, roster, former);
  writer.put_all(roster, former, tickets);
}

bool State::has_old_form(ByteView encoded) { return rules_and_form_of(encoded) < kNewForm; }

RuleVersion State::rules_of(ByteView encoded) {
  return {static_cast<std::uint16_t>(rules_and_form_of(encoded) % kNewForm)};
}

State State::read(Reader& reader) {
  State state;
  reader.get_all(state.epoch, state.previous_block, state.beacon, state.closes_at, state.rules, state.upgrade,
                 state.committee);
  if (state.rules.value < kNewForm) {
    format2::read_relays(reader, state.roster, state.former);
    return state;
  }
  state.rules = state.rules - kNewForm;
  reader.get_all(state.roster, state.former, state.tickets);
  require(state.tickets.size() == state.committee.size() + state.roster.size() && !state.tickets.empty(),
          "the state does not have one ticket for each slot");
  return state;
}

Digest State::hash() const { return has_old_form() ? hash_of(kDomain, *this) : StateIndex::of(encode(*this)).hash(); }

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
  return state;
}

}  // namespace driftway
