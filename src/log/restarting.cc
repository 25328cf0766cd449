#include "log/restarting.h"

#include "log/tickets.h"

namespace driftway {

// The close stays too. It is long past, so the first epoch ends empty, and its beacon schedules the second.
State state_after(const RestartRecord& record, State state) {
  std::map<PublicKey, Ticket> tickets;
  for (std::uint32_t slot = 0; slot < ticket_slots(state); ++slot) {
    tickets.emplace(key_in_slot(state, slot), state.tickets[slot]);
  }
  state.participation = participation_of(state);
  state.epoch = record.first_epoch();
  state.previous_block = record.hash();
  state.committee.clear();
  state.tickets.clear();
  for (const std::uint32_t relay : seated_by(record.attempts.back(), electorate_of(state), state.beacon)) {
    const Entry& seat = state.committee.emplace_back(state.roster[relay].entry);
    state.tickets.push_back(std::exchange(tickets.at(seat.key), kBlankTicket));
  }
  for (const Relay& relay : state.roster) state.tickets.push_back(tickets.at(relay.entry.key));
  return state;
}

std::optional<RestartRecord> head_record(const Archive& archive, const Gaps& gaps, Epoch open) {
  if (open == Epoch{0} || gaps.that_skips(open) != nullptr) return std::nullopt;
  if (const Gap* gap = gaps.that_skips(open - 1)) return gap->record;
  return archive.load<Seal>(Table::kSeal, open - 1).transform([](const Seal& seal) {
    return RestartRecord{seal.statement.epoch, seal.statement.hash()};
  });
}

RestartRecord propose_restart(const Archive& archive, const Genesis& genesis, const Bitmap& alive, Epoch floor) {
  const Epoch open = archive.load_required<Head>(Table::kHead, {}, "head").epoch;
  const auto state = archive.load_required<State>(Table::kState, open, "state");
  if (!state.takes_attendance()) throw Error("no log can be restarted before version 5 of the rules");
  std::optional<RestartRecord> record = head_record(archive, Gaps::of(archive), open);
  if (!record) throw Error("this copy of the log does not hold the seal before epoch {}", open.value);
  const Epoch first = least_first_epoch(open, floor, genesis.term_epochs);
  record->attempts.push_back(best_attempt(electorate_of(state), state.beacon, alive, first));
  return std::move(*record);
}

std::optional<Crossing> checked_crossing(const Network& network, const Archive& archive, const Gaps& gaps,
                                         EpochRange bases, const CommitteeKeys& committee, Epoch epoch) {
  const auto gap = std::ranges::find_if(gaps.all, [&](const Gap& each) {
    const RestartRecord& record = each.record;
    return bases.first <= record.base && record.base < bases.end && record.attempts.front().first_epoch <= epoch;
  });
  if (gap == gaps.all.end()) return std::nullopt;
  auto proof = archive.load_required<RestartProof>(Table::kRestart, gap->proven_under, "restart");
  std::vector<CommitteeKeys> committees =
      proof.check(network.id, network.genesis.term_epochs, std::array{committee_hash(committee)});
  RestartRecord& record = proof.restart.record;
  const Epoch latest = std::min(epoch, gap->record.first_epoch());
  std::erase_if(record.attempts, [&](const Attempt& attempt) { return attempt.first_epoch > latest; });
  require(record.base == gap->record.base && !record.attempts.empty(), "the restart is not the one that is listed");
  CommitteeKeys& reached = committees[record.attempts.size() - 1];
  return Crossing{std::move(record), std::move(reached)};
}

}  // namespace driftway
