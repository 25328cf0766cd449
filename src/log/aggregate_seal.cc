#include "log/aggregate_seal.h"

namespace driftway {

AggregateSeal AggregateSeal::of(const Seal& seal, const CommitteeKeys& committee) {
  const auto& [seats, signatures] = seal.certificate;
  return {seal.statement, seats, Aggregate::of(signatures, committee, seats, seal.statement.hash())};
}

void AggregateSeal::check(const NetworkId& network, const CommitteeKeys& committee) const {
  require(statement.network == network, "the statement is from another network");
  quorum_of(committee, seats, signatures.commitments.size());
  signatures.check(committee, seats, {network, Purpose::kStatement, statement.epoch}, statement.hash());
}

}  // namespace driftway
