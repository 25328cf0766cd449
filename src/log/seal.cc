#include "log/seal.h"

namespace driftway {

void Decision::check(const NetworkId& network, const CommitteeKeys& committee) const {
  require(header.network == network, "the block is from another network");
  certificate.check(committee, {network, Purpose::kVote, header.epoch},
                    encode(Vote{VoteKind::kFinalize, view, header.hash()}));
}

void Seal::check(const NetworkId& network, const CommitteeKeys& committee) const {
  require(statement.network == network, "the statement is from another network");
  certificate.check(committee, {network, Purpose::kStatement, statement.epoch}, encode(statement.hash()));
}

void Handover::check(const NetworkId& network, const CommitteeKeys& outgoing) const {
  require(committee_hash(successor) == seal.statement.next_committee, "the statement names another successor");
  seal.check(network, outgoing);
}

}  // namespace driftway
