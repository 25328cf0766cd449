#include "log/state.h"

namespace driftway {
namespace {

constexpr std::uint16_t kHasTickets = 0x8000;

}  // namespace

void State::write(Writer& writer) const {
  const auto put = [&](const auto&... fields) { (writer.put(fields), ...); };
  put(epoch, previous_block, beacon, closes_at, rules + (tickets.empty() ? 0 : kHasTickets), upgrade, committee, roster,
      former);
  if (!tickets.empty()) put(tickets);
}

State State::read(Reader& reader) {
  State state;
  const auto get = [&]<typename... Field>(Field&... fields) { ((fields = reader.get<Field>()), ...); };
  get(state.epoch, state.previous_block, state.beacon, state.closes_at, state.rules, state.upgrade, state.committee,
      state.roster, state.former);
  if (state.rules.value < kHasTickets) return state;
  state.rules = state.rules - kHasTickets;
  get(state.tickets);
  require(state.tickets.size() == state.committee.size() + state.roster.size() && !state.tickets.empty(),
          "the state does not have one ticket for each slot");
  return state;
}

}  // namespace driftway
