// All that the network sees. The trainer takes its inputs from here too. They hold no position and no country's name,
// and nothing that depends on the weights.
#pragma once

#include "frozen/rule5/proof.h"

namespace driftway::rule5 {

// A pair, from one of its ends, as one row in each of four tables.
struct PairCode {
  static constexpr std::uint32_t kDistances = 16;
  static constexpr std::uint32_t kDelays = 32;  // The last is for no time at all.
  static constexpr std::array<std::uint32_t, 4> kRows = {kDistances * kDelays, 40, 73, 16};

  std::uint32_t timing : 9;    // The distance, and by how much the pair is slower than the fastest curve.
  std::uint32_t reports : 7;   // Which end was silent, how the two differ, and whether the partner's beats light.
  std::uint32_t change : 8;    // Since the pair's least time, and since its last.
  std::uint32_t relation : 8;  // One bit each: same country, same town, the relay drew it, a stranger.
};

inline constexpr std::size_t kFacts = 34;
inline constexpr int kWholeFact = 64;
using Facts = std::array<std::int8_t, kFacts>;

// It is offline and no witness, or too few could time it. Such keys cost nothing, so they count for nothing.
inline bool is_phantom(const Facts& facts) { return facts[7] > facts[5] || facts[22] > facts[7] + facts[8]; }

struct Inputs {
  std::vector<PairCode> pairs;                       // In step with Schedule::partners.
  std::vector<Facts> facts;                          // By relay.
  std::vector<std::array<std::uint32_t, 2>> groups;  // By relay: its town, and its country as a number from 0.
};

// `records` are the proof's next ones.
Inputs inputs_of(const Evidence& evidence, const Proof& proof, std::span<const Record> records);

// A pair's PairCode::timing, were its time this one.
std::uint32_t timing_code(const Curve& curve, std::int32_t km, RoundTrip time);

}  // namespace driftway::rule5
