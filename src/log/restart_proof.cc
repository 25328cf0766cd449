#include "log/restart_proof.h"

#include "log/state.h"

namespace driftway {
namespace {

Electorate proven_electorate(const RestartProof& proof) {
  const StateIndex index{proof.state_leaves};
  require(index.hash() == proof.base.statement.next_state, "the index is not that of the state after the base");
  const std::vector<Digest> leaves = StateIndex::of(proof.state_bytes).leaves;
  if (!proof.electorate) {
    require(leaves == index.leaves, "the state is not the one after the base");
    const auto state = decode<State>(proof.state_bytes);
    require(state.takes_attendance(), "no log can be restarted before version 5 of the rules");
    return electorate_of(state);
  }
  require(proof.state_bytes.size() <= StateIndex::kLeafBytes && !index.leaves.empty() && leaves[0] == index.leaves[0],
          "the state is not the one after the base");
  require(State::electorate_hash_in(proof.state_bytes) == proof.electorate->hash(), "the state has another electorate");
  return *proof.electorate;
}

}  // namespace

RestartProof RestartProof::of(Restart restart, const Seal& base, CommitteeKeys base_committee,
                              const State& after_base) {
  RestartProof proof{std::move(restart), AggregateSeal::of(base, base_committee), std::move(base_committee)};
  proof.state_bytes = encode(after_base);
  proof.state_leaves = StateIndex::of(proof.state_bytes).leaves;
  if (State::electorate_hash_in(proof.state_bytes)) {
    proof.state_bytes.resize(std::min(proof.state_bytes.size(), StateIndex::kLeafBytes));
    proof.electorate = electorate_of(after_base);
  }
  return proof;
}

std::vector<CommitteeKeys> RestartProof::check(const NetworkId& network, std::uint32_t term_epochs,
                                               std::span<const Digest> trusted) const {
  const RestartRecord& record = restart.record;
  const Statement& statement = base.statement;
  require(std::ranges::count(trusted, committee_hash(base_committee)) != 0,
          "the restart follows a committee that is not trusted");
  require(statement.epoch == record.base && statement.hash() == record.base_hash, "the record has another base");
  base.check(network, base_committee);
  const Electorate electors = proven_electorate(*this);
  restart.check(network, term_epochs, electors, statement.beacon);
  std::vector<CommitteeKeys> committees;
  for (const Attempt& attempt : record.attempts) {
    CommitteeKeys& committee = committees.emplace_back();
    for (const std::uint32_t relay : seated_by(attempt, electors, statement.beacon)) {
      committee.push_back(electors.keys[relay]);
    }
  }
  return committees;
}

}  // namespace driftway
