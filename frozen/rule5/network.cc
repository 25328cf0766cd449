#include "frozen/rule5/network.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/widest.h"
#include "fitted/matrix.h"

namespace driftway::rule5 {
namespace {

using fitted::Batch;
using fitted::kBatch;
using fitted::Matrix;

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
struct alignas(64) Speech {
  Counts said;
  std::array<std::uint8_t, Weights::kCounts> credit;
};

// Relays that are judged together. They are neighbours, so that they hear many of the same speeches.
struct Group {
  Batch<std::uint32_t> relays;
  Batch<State> states;
  Speech* speeches;  // These are kept apart, on as few pages as can be.
  Batch<Votes> votes;
};

struct Round {
  const Weights::Round& tables;
  Matrix<Weights::kState, Weights::kCounts> listener{tables.listener};
  Matrix<Weights::kState, Weights::kCounts> speaker{tables.speaker};
  Matrix<Weights::kState, Weights::kCounts> credit{tables.credit};
  Matrix<Weights::kState, Weights::kVotes> vote{tables.vote};
  Matrix<Weights::kState + Weights::kCounts + Weights::kVotes, Weights::kHidden> up{tables.up};
  Matrix<Weights::kHidden, Weights::kState> down{tables.down};
};

// Calls take(relay, row, value) with each of a layer's outputs.
template <std::size_t In, std::size_t Out>
void through(const Matrix<In, Out>& layer, const Batch<Vector<In>>& inputs, auto take) {
  const auto sums = layer.times(inputs);
  const Vector<Out> bias = layer.bias;
  for (std::size_t relay = 0; relay < kBatch; ++relay) {
#pragma GCC unroll 1
    for (std::size_t row = 0; row < Out; ++row)
      take(relay, row, ((sums[relay][row] + (1 << (kWeightBits - 1))) >> kWeightBits) + bias[row]);
  }
}

std::int16_t bounded(std::int32_t value, std::int32_t least = -kLargestValue, std::int32_t most = kLargestValue) {
  return static_cast<std::int16_t>(std::min(std::max(value, least), most));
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

Batch<Vector<Weights::kState>> normalised_states(const Group& group) {
  Batch<Vector<Weights::kState>> inputs;
  std::ranges::transform(group.states, inputs.begin(), normalised);
  return inputs;
}

// Half of the logarithm of a count plus a quarter, less a half.
std::int16_t log_of_count(std::uint32_t count) {
  return static_cast<std::int16_t>((logarithm(count + kOne / 4) - logarithm(kOne) + kOne) / (2 * kLogOne / kOne) -
                                   kOne / 2);
}

DRIFTWAY_WIDEST void speak(const Round& round, const Inputs& inputs, Group& group) {
  const auto input = normalised_states(group);
  through(round.speaker, input,
          [&](auto relay, auto row, auto sum) { group.speeches[relay].said[row] = bounded(sum); });
  through(round.credit, input,
          [&](auto relay, auto row, auto sum) { group.speeches[relay].credit[row] = bounded(sum, 0, kFullCount); });
  through(round.vote, input,
          [&](auto relay, auto row, auto sum) { group.votes[relay][row] = bounded(sum, 0, kFullCount); });
  for (std::size_t relay = 0; relay < kBatch; ++relay) {
    if (is_phantom(inputs.facts[group.relays[relay]]))
      std::tie(group.speeches[relay], group.votes[relay]) = std::pair<Speech, Votes>{};
  }
}

// Where each relay's speech is, and who hears it over which pair.
struct Audience {
  const Schedule& schedule;
  const Inputs& inputs;
  std::vector<const Speech*> speeches;
};

std::array<std::uint16_t, Weights::kCounts> counts_of(const Weights::Round& round, const Audience& audience,
                                                      std::uint32_t relay, std::uint32_t next, const Counts& own) {
  const std::span partners = audience.schedule.partners_of({relay});
  const std::span later = audience.schedule.partners_of({next});
  const std::span codes = audience.schedule.part_of(audience.inputs.pairs, {relay});
  std::array<std::uint16_t, Weights::kCounts> counts{};
  for (std::size_t pair = 0; pair < partners.size(); ++pair) {
    if (pair < later.size()) {
      const Speech& ahead = *audience.speeches[later[pair].value];
      for (const void* line : std::array<const void*, 3>{&ahead.said.front(), &ahead.said.back(), &ahead.credit})
        __builtin_prefetch(line);
    }
    const PairCode code = codes[pair];
    const Speech& speech = *audience.speeches[partners[pair].value];
#pragma GCC unroll 2
    for (std::size_t k = 0; k < Weights::kCounts; ++k) {
      const auto sum = static_cast<std::int16_t>(own[k] + speech.said[k] + round.timing[code.timing][k] +
                                                 round.reports[code.reports][k] + round.change[code.change][k] +
                                                 round.relation[code.relation][k]);
      const std::int16_t met = std::min(std::max(sum, std::int16_t{0}), kFullCount);
      counts[k] += static_cast<std::uint16_t>(met * speech.credit[k] + kOne / 2) / kOne;
    }
  }
  return counts;
}

DRIFTWAY_WIDEST void listen(const Round& round, const Audience& audience, const std::int16_t* logs, Group& group) {
  for (const std::uint32_t relay : group.relays) {
    for (std::uint32_t entry = audience.schedule.first[relay]; entry < audience.schedule.first[relay + 1];
         entry += 16) {
      __builtin_prefetch(&audience.schedule.partners[entry], 0, 2);
      __builtin_prefetch(&audience.inputs.pairs[entry], 0, 2);
    }
  }
  const auto input = normalised_states(group);
  Batch<Counts> own;
  through(round.listener, input, [&](auto relay, auto row, auto sum) { own[relay][row] = bounded(sum); });
  Batch<Vector<Weights::kState + Weights::kCounts + Weights::kVotes>> all;
  for (std::size_t relay = 0; relay < kBatch; ++relay) {
    const auto counts =
        counts_of(round.tables, audience, group.relays[relay], group.relays[(relay + 1) % kBatch], own[relay]);
    auto* const heard = std::ranges::copy(input[relay], all[relay].data()).out;
    std::ranges::copy(group.votes[relay],
                      std::ranges::transform(counts, heard, [&](std::uint16_t count) { return logs[count]; }).out);
  }
  Batch<Vector<Weights::kHidden>> hidden;
  through(round.up, all, [&](auto relay, auto row, auto sum) { hidden[relay][row] = bounded(sum, 0); });
  through(round.down, hidden, [&](auto relay, auto row, auto sum) { group.states[relay][row] += sum; });
}

// Replaces each relay's votes by the logarithms of their sums over its town, its country and the world.
void poll(const Inputs& inputs, std::span<Group> groups) {
  constexpr int kWorldBits = 6;
  const std::size_t relays = inputs.facts.size();
  const auto places_of = [&](std::size_t seat) {
    const auto [town, country] = inputs.groups[groups[seat / kBatch].relays[seat % kBatch]];
    return std::array<std::size_t, 3>{town, country, 0};
  };
  std::vector<std::array<std::int32_t, Weights::kVotes>> sums(1);
  const auto each_vote = [&](auto visit) {
    for (std::size_t seat = 0; seat < relays; ++seat) {
      const auto places = places_of(seat);
      sums.resize(std::max(sums.size(), std::ranges::max(places) + 1));
      for (std::size_t level = 0, first = 0; level < places.size(); first += Weights::kVotesOf[level++]) {
        for (std::size_t k = first; k < first + Weights::kVotesOf[level]; ++k)
          visit(groups[seat / kBatch].votes[seat % kBatch][k], sums[places[level]][k]);
      }
    }
  };
  each_vote([](std::int16_t vote, std::int32_t& sum) { sum += vote; });
  for (std::int32_t& sum : std::span(sums.front()).last(Weights::kVotesOf.back())) sum >>= kWorldBits;
  for (std::int32_t& sum : std::views::join(sums)) sum = log_of_count(sum);
  each_vote([](std::int16_t& vote, std::int32_t sum) { vote = static_cast<std::int16_t>(sum); });
}

// The last group is filled up with copies of its last relay, which nobody hears.
std::vector<Group> groups_of(const Inputs& inputs) {
  std::vector order = map_indices(inputs.facts.size(), [](std::uint32_t relay) { return relay; });
  std::ranges::stable_sort(
      order, {}, [&](std::uint32_t relay) { return std::pair{inputs.groups[relay][1], inputs.groups[relay][0]}; });
  std::vector<Group> groups((order.size() + kBatch - 1) / kBatch);
  for (std::size_t seat = 0; seat < groups.size() * kBatch; ++seat)
    groups[seat / kBatch].relays[seat % kBatch] = order[std::min(seat, order.size() - 1)];
  return groups;
}

std::vector<Opinion> opinions_by(const Weights::Network& weights, std::span<const Subject> subjects,
                                 const Schedule& schedule, const Inputs& inputs) {
  // For every 16-bit count, so that a schedule with over kMostPartners cannot read past it.
  static const std::vector<std::int16_t> kLogs = map_indices(UINT16_MAX + 1, log_of_count);
  std::vector<Group> groups = groups_of(inputs);
  const auto for_each_group = [&](auto work) {
    in_parallel(groups.size(), loop_threads, [&](std::size_t group) { work(groups[group]); });
  };
  Audience audience{schedule, inputs, std::vector<const Speech*>(subjects.size())};
  std::vector<Speech> speeches(groups.size() * kBatch);
  for (std::size_t seat = 0; seat < subjects.size(); ++seat) {
    if (seat % kBatch == 0) groups[seat / kBatch].speeches = &speeches[seat];
    audience.speeches[groups[seat / kBatch].relays[seat % kBatch]] = &speeches[seat];
  }

  for_each_group([&, first = Matrix(weights.first)](Group& group) {
    Batch<Vector<kFacts + 2 * kOutputs>> known;
    const auto widened = [](std::int8_t value) { return static_cast<std::int16_t>(value * (kOne / kWholeFact)); };
    for (std::size_t relay = 0; relay < kBatch; ++relay) {
      auto* const rest = std::ranges::transform(inputs.facts[group.relays[relay]], known[relay].data(), widened).out;
      std::ranges::transform(subjects[group.relays[relay]].standing.repute.memory, rest, widened);
    }
    through(first, known, [&](auto relay, auto row, auto sum) { group.states[relay][row] = sum; });
  });
  for (const Weights::Round& tables : weights.rounds) {
    const Round round{tables};
    for_each_group([&](Group& group) { speak(round, inputs, group); });
    poll(inputs, groups);
    for_each_group([&](Group& group) { listen(round, audience, kLogs.data(), group); });
  }
  std::vector<Opinion> opinions(subjects.size());
  const Matrix last(weights.last);
  for (const Group& group : groups) {
    through(last, normalised_states(group), [&](auto relay, auto row, auto sum) {
      if (relay == 0 || group.relays[relay] != group.relays[relay - 1])
        opinions[group.relays[relay]][row] = bounded(sum);
    });
  }
  return opinions;
}

}  // namespace

Opinion joint_opinion(const Opinion& one, const Opinion& other) {
  Opinion joint;
  std::ranges::transform(one, other, joint.begin(), [](int a, int b) { return bounded((a + b) >> 1); });
  joint[0] = bounded((3 * std::min(one[0], other[0]) + std::max(one[0], other[0])) >> 2);
  return joint;
}

std::vector<Opinion> opinions_of(const Weights& weights, std::span<const Subject> subjects, const Schedule& schedule,
                                 const Inputs& inputs) {
  std::vector<Opinion> opinions = opinions_by(weights.networks.front(), subjects, schedule, inputs);
  std::ranges::transform(opinions, opinions_by(weights.networks.back(), subjects, schedule, inputs), opinions.begin(),
                         joint_opinion);
  return opinions;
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
