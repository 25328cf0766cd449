#include "rule/network.h"

#include <algorithm>

#include "base/parallel.h"
#include "rule/widest.h"

namespace driftway::rule5 {
namespace {

constexpr std::int32_t kOne = 256;
constexpr int kWeightBits = 10;
constexpr std::int16_t kFullCount = kOne - 1;  // So that a product of two fits in 16 bits.
constexpr std::int32_t kLargestValue = 16 * kOne;
static_assert(kMostPartners * kFullCount <= UINT16_MAX && 4 * Weights::kLargest + 2 * kLargestValue <= INT16_MAX);
static_assert(std::int64_t{Weights::kLargest} * kLargestValue * (Weights::kHidden + 1) <= INT32_MAX);

using State = std::array<std::int32_t, Weights::kState>;
using Counts = Vector<Weights::kCounts>;
using Votes = Vector<Weights::kVotes>;

// What a relay's partners hear of it.
struct Speech {
  Counts said;
  Counts credit;
};

template <std::size_t In, std::size_t Out>
std::array<std::int32_t, Out> sums_of(const Layer<In, Out>& layer, const Vector<In>& in) {
  std::array<std::int32_t, Out> sums;
  for (std::size_t row = 0; row < Out; ++row) {
    std::int32_t sum = 1 << (kWeightBits - 1);
#pragma GCC unroll 1
    for (std::size_t k = 0; k < In; ++k) sum += layer.rows[row][k] * in[k];
    sums[row] = sum;
  }
  for (std::size_t row = 0; row < Out; ++row) sums[row] = (sums[row] >> kWeightBits) + layer.bias[row];
  return sums;
}

template <std::size_t In, std::size_t Out>
Vector<Out> through(const Layer<In, Out>& layer, const Vector<In>& in, std::int32_t least = -kLargestValue,
                    std::int32_t most = kLargestValue) {
  const std::array<std::int32_t, Out> sums = sums_of(layer, in);
  Vector<Out> out;
  for (std::size_t row = 0; row < Out; ++row) out[row] = static_cast<std::int16_t>(std::clamp(sums[row], least, most));
  return out;
}

// Divides by the root of the mean square, so no value is left over 8.
Vector<Weights::kState> normalised(const State& state) {
  std::int64_t squares = Weights::kState * square(kOne) / 100;
  for (const std::int32_t value : state) squares += square(value);
  const auto scale = static_cast<std::int32_t>((std::uint64_t{8 * kOne} << 18) / square_root(squares));
  Vector<Weights::kState> out;
  for (std::size_t k = 0; k < out.size(); ++k) out[k] = static_cast<std::int16_t>((state[k] * scale + (1 << 17)) >> 18);
  return out;
}

// Half of the logarithm of a count plus a quarter, less a half.
std::int16_t log_of_count(std::uint32_t count) {
  return static_cast<std::int16_t>((logarithm(count + kOne / 4) - logarithm(kOne) + kOne) / (2 * kLogOne / kOne) -
                                   kOne / 2);
}

DRIFTWAY_WIDEST void speak(const Weights::Round& round, const State& state, Speech& speech, Votes& votes) {
  const auto input = normalised(state);
  speech = {through(round.speaker, input), through(round.credit, input, 0, kFullCount)};
  votes = through(round.vote, input, 0, kFullCount);
}

DRIFTWAY_WIDEST void listen(const Weights::Round& round, std::span<const RelayIndex> partners, const PairCode* codes,
                            const Speech* speeches, const std::int16_t* logs, const Votes& polled, State& state) {
  const auto input = normalised(state);
  const Counts own = through(round.listener, input);
  std::array<std::uint16_t, Weights::kCounts> counts{};
  for (const RelayIndex partner : partners) __builtin_prefetch(&speeches[partner.value]);
  for (const RelayIndex partner : partners) {
    const PairCode code = *codes++;
    const Speech& speech = speeches[partner.value];
#pragma GCC unroll 1
    for (std::size_t k = 0; k < Weights::kCounts; ++k) {
      const auto sum = static_cast<std::int16_t>(own[k] + speech.said[k] + round.timing[code.timing][k] +
                                                 round.reports[code.reports][k] + round.change[code.change][k] +
                                                 round.relation[code.relation][k]);
      const std::int16_t met = std::min(std::max(sum, std::int16_t{0}), kFullCount);
      counts[k] += static_cast<std::uint16_t>(met * speech.credit[k] + kOne / 2) / kOne;
    }
  }
  Vector<Weights::kState + Weights::kCounts + Weights::kVotes> all;
  auto* const heard = std::ranges::copy(input, all.data()).out;
  std::ranges::copy(polled,
                    std::ranges::transform(counts, heard, [&](std::uint16_t count) { return logs[count]; }).out);
  const State change = sums_of(round.down, through(round.up, all, 0));
  for (std::size_t k = 0; k < Weights::kState; ++k) state[k] += change[k];
}

// Replaces each relay's votes by the logarithms of their sums over its town, its country and the world.
void poll(const Inputs& inputs, std::vector<Votes>& votes) {
  constexpr int kWorldBits = 6;
  for (std::size_t level = 0, first = 0; level < Weights::kVotesOf.size(); first += Weights::kVotesOf[level++]) {
    const std::size_t width = Weights::kVotesOf[level];
    const bool is_world = level + 1 == Weights::kVotesOf.size();
    const auto place_of = [&](std::size_t relay) { return is_world ? 0 : inputs.groups[relay][level] * width; };
    std::vector<std::int32_t> sums;
    for (std::size_t relay = 0; relay < votes.size(); ++relay) {
      sums.resize(std::max(sums.size(), place_of(relay) + width));
      for (std::size_t k = 0; k < width; ++k) sums[place_of(relay) + k] += votes[relay][first + k];
    }
    for (std::int32_t& sum : sums) sum = log_of_count(is_world ? sum >> kWorldBits : sum);
    for (std::size_t relay = 0; relay < votes.size(); ++relay) {
      for (std::size_t k = 0; k < width; ++k)
        votes[relay][first + k] = static_cast<std::int16_t>(sums[place_of(relay) + k]);
    }
  }
}

}  // namespace

std::vector<Opinion> opinions_of(const Weights& weights, std::span<const Subject> subjects, const Schedule& schedule,
                                 const Inputs& inputs) {
  static const std::vector<std::int16_t> kLogs = map_indices(kMostPartners * kFullCount + 1, log_of_count);
  std::vector<State> states = map_indices(subjects.size(), [&](std::uint32_t relay) {
    Vector<kFacts + 2 * kOutputs> known;
    const auto widened = [](std::int8_t value) { return static_cast<std::int16_t>(value * (kOne / kWholeFact)); };
    auto* const rest = std::ranges::transform(inputs.facts[relay], known.data(), widened).out;
    std::ranges::transform(subjects[relay].standing.repute.memory, rest, widened);
    return sums_of(weights.first, known);
  });
  std::vector<Speech> speeches(subjects.size());
  std::vector<Votes> votes(subjects.size());
  for (const Weights::Round& round : weights.rounds) {
    for_each_index(states.size(), [&](std::uint32_t relay) {
      if (is_phantom(inputs.facts[relay]))
        votes[relay] = {};
      else
        speak(round, states[relay], speeches[relay], votes[relay]);
    });
    poll(inputs, votes);
    for_each_index(states.size(), [&](std::uint32_t relay) {
      listen(round, schedule.partners_of({relay}), inputs.pairs.data() + schedule.first[relay], speeches.data(),
             kLogs.data(), votes[relay], states[relay]);
    });
  }
  return map_indices(states.size(),
                     [&](std::uint32_t relay) { return through(weights.last, normalised(states[relay])); });
}

std::array<std::int8_t, 2 * kOutputs> memory_with(const Standing& standing, const Opinion& opinion) {
  std::array<std::int8_t, 2 * kOutputs> memory{};
  for (std::size_t k = 0; k < kOutputs; ++k) {
    const int now = std::clamp((opinion[k] + 8) >> 4, -127, 127);
    memory[k] = static_cast<std::int8_t>(now);
    memory[kOutputs + k] =
        static_cast<std::int8_t>(standing.age == 0 ? now : (3 * standing.repute.memory[kOutputs + k] + now + 2) >> 2);
  }
  return memory;
}

}  // namespace driftway::rule5
