#include "client/refresh_file.h"

#include "client/span_delta.h"
#include "roster/committee.h"

namespace driftway::client {

const Step& step_for(std::uint64_t epochs_behind, bool has_table) {
  const auto fits = [&](const Step& step) { return step.epochs >= epochs_behind && (has_table || step.is_whole); };
  return *std::find_if(kSteps.begin(), kSteps.end() - 1, fits);
}

void AggregateHandover::check(const NetworkId& network, const CommitteeKeys& outgoing) const {
  require(committee_hash(successor) == seal.statement.next_committee, "the statement names another successor");
  seal.check(network, outgoing);
}

Bytes RefreshFile::unpack(ByteView base_table) && {
  Bytes delta = unpacked(std::exchange(packed, {}));
  const Verdict table =
      apply_span_delta(oldest_base ? decode<Verdict>(base_table) : Verdict{}, std::exchange(delta, {}));
  return bytes_with_hash(table, seal.statement.table);
}

}  // namespace driftway::client
