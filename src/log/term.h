// The chain of handovers, which leads from a committee that is trusted to every later one. It takes a handover of any
// format: one with a `seal`, a `successor` and a `check`.
#pragma once

#include "log/gaps.h"

namespace driftway {

// A committee, and the epochs that it serves.
struct Term {
  NetworkId network;
  std::uint32_t epochs = 0;
  Epoch start;
  CommitteeKeys committee;

  static Term first_of(const Network& network);

  Epoch end() const { return start + epochs; }  // The next one's start.
  bool ends_with(const auto& handover) const { return handover.seal.statement.epoch + 1 == end(); }

  // Becomes the next term. Throws Invalid, and stays as it is, unless this committee sealed that as its last epoch.
  void hand_over(const auto& handover) {
    require(ends_with(handover), "a handover is not from the end of its term");
    handover.check(network, committee);
    pass_to(handover.successor);
  }
  void pass_to(const CommitteeKeys& proven_successor) {
    start = end();
    committee = proven_successor;
  }
};

// Unchecked. Those from the term of `from` to that of `to`, as far as the archive has them. A term whose
// last epoch a restart has skipped has none.
template <typename AnyHandover>
std::vector<AnyHandover> load_handovers(std::uint32_t term_epochs, const Archive& archive, Epoch from, Epoch to,
                                        const Gaps& gaps = {}) {
  std::vector<AnyHandover> handovers;
  for (std::uint32_t term = from.value / term_epochs + 1; term <= to.value / term_epochs; ++term) {
    const Epoch start{term * term_epochs};
    if (gaps.that_skips(start - 1) != nullptr) continue;
    auto seal = archive.load<decltype(AnyHandover::seal)>(Table::kSeal, start - 1);
    auto successor = archive.load<CommitteeKeys>(Table::kCommittee, start);
    if (!successor && gaps.that_skips(start) != nullptr) continue;  // The line does not need that one.
    if (!seal || !successor) break;
    handovers.push_back({std::move(*seal), std::move(*successor)});
  }
  return handovers;
}

std::vector<Handover> load_handovers(const Genesis& genesis, const Archive& archive, Epoch from, Epoch to);

// The committee of `epoch`, by the archive's handovers and restarts from genesis. Empty if it lacks one. Throws
// Invalid.
std::optional<CommitteeKeys> proven_committee(const Network& network, const Archive& archive, Epoch epoch);
// The same from a term that is trusted. An archive may answer differently each time, so two walks from genesis need not
// be of one log.
std::optional<CommitteeKeys> proven_committee(const Network& network, const Archive& archive, Term term, Epoch epoch);

}  // namespace driftway
