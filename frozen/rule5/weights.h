// The weights of the two networks: a file that is named by its hash. lab/train makes it.
#pragma once

#include <memory>

#include "base/hash.h"
#include "fitted/layer.h"
#include "frozen/rule5/inputs.h"

namespace driftway::rule5 {

using fitted::Layer;
using fitted::Vector;

// The file is these fields in order, each number in two bytes with the low one first.
struct Weights {
  static constexpr std::int16_t kLargest = 4096;  // Of any number. No sum can then overflow.
  static constexpr std::size_t kRounds = 5;
  static constexpr std::size_t kState = 64;
  static constexpr std::size_t kCounts = 64;
  static constexpr std::size_t kHidden = 96;
  static constexpr std::array<std::size_t, 3> kVotesOf = {16, 8, 8};  // Its town, its country and the world.
  static constexpr std::size_t kVotes = kVotesOf[0] + kVotesOf[1] + kVotesOf[2];

  struct Round {
    std::array<Vector<kCounts>, PairCode::kRows[0]> timing;
    std::array<Vector<kCounts>, PairCode::kRows[1]> reports;
    std::array<Vector<kCounts>, PairCode::kRows[2]> change;
    std::array<Vector<kCounts>, PairCode::kRows[3]> relation;
    Layer<kState, kCounts> listener;
    Layer<kState, kCounts> speaker;
    Layer<kState, kCounts> credit;
    Layer<kState, kVotes> vote;
    Layer<kState + kCounts + kVotes, kHidden> up;
    Layer<kHidden, kState> down;
  };

  struct Network {
    Layer<kFacts + 2 * kOutputs, kState> first;
    std::array<Round, kRounds> rounds;
    Layer<kState, kOutputs> last;
  };

  std::array<Network, 2> networks;

  // Throws Invalid if the file has another size, or a number beyond kLargest.
  static std::unique_ptr<const Weights> from_file(ByteView file);
  static Digest name_of(ByteView file) { return hash_bytes("rule 5 weights", file); }

  static ByteView shipped_file();
  static const Weights& shipped();
};

}  // namespace driftway::rule5
