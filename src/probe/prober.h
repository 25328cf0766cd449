// One plan's probing for one node, with no I/O: the driver brings packets and the time, and sends what it is given.
//
// Only a partner gets an answer, only once for each nonce and address family, and only at its address in the roster,
// whatever source the question bore. So a replay cannot steal an answer by arriving first, or use up the partner's
// allowance; and nobody can aim our packets at a stranger.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "probe/asker.h"

namespace driftway {

// Answers to one partner at once: enough for an honest one that starts again, even if each of its questions is copied
// to the other family. It earns more as the epoch goes on, so that a third or a fourth start is answered too.
inline constexpr std::size_t kAllowance = std::size_t{4} * kFamilies * kProbeRounds;
inline constexpr Seconds kTimeToEarnAnAnswer{10};
inline constexpr std::size_t kMostAnswers = 4 * kAllowance;  // However long the epoch lasts.

struct OutgoingProbe {
  std::uint32_t host = 0;  // Whose socket it leaves from.
  Endpoint to;
  ProbeBytes bytes;
};

class Prober {
 public:
  // `entropy` is secret and fresh. Pairs without a key get it from `pairer` with their first packet, so that no partner
  // waits for the keys of all the others. That and `counts` outlive the prober.
  Prober(const ProbePlan& plan, std::vector<ProbePair> pairs, const Pacing& pacing, FineTime now, const Digest& entropy,
         ProbeCounts& counts, Pairer* pairer = nullptr);
  Prober(const Prober&) = delete;
  Prober& operator=(const Prober&) = delete;

  // Takes any bytes, which came over `family`. Returns the answer to send at once, if they call for one.
  std::optional<OutgoingProbe> receive(ByteView packet, Families family, FineTime at);

  // Changes nothing. Call it for packets that came together before receiving any, so that their cache misses overlap.
  void expect(ByteView packet) const;

  // The question to send at once, if one is due. Call it until there is none, and again at asker().wake_at().
  std::optional<OutgoingProbe> next_question(FineTime now);

  Asker& asker() { return asker_; }

 private:
  using AnsweredNonces = boost::container::small_vector<std::uint32_t, kProbeRounds>;  // Four bytes of each, by family.

  std::optional<std::uint32_t> pair_of(const Probe& probe) const;
  std::optional<OutgoingProbe> answer(std::uint32_t pair, const Endpoint& to, Probe question, FineTime at);
  OutgoingProbe address(std::uint32_t pair, const Endpoint& to, const Probe& probe);
  const ProbeKey& key_of(std::uint32_t pair);

  Pairer* pairer_;
  NetworkId network_;
  Epoch epoch_;
  FineTime began_;
  std::vector<ProbePair> pairs_;
  ProbeCounts& counts_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> pair_by_relays_;
  std::vector<AnsweredNonces> answered_nonces_;  // By pair.
  Asker asker_;
};

}  // namespace driftway
