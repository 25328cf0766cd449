// The sums over pairs of counts.py and their gradients, for a processor. PyTorch would write out a row for each pair.
#include <algorithm>
#include <array>

#include "base/widest.h"
#include "rule/weights.h"

namespace driftway::train {
namespace {

using Lanes = float __attribute__((vector_size(64)));
constexpr std::size_t kLanes = 16;
constexpr std::size_t kParts = rule6::Weights::kCounts / kLanes;
struct alignas(64) Row {
  Lanes parts[kParts];
};
constexpr std::size_t kPairsAChunk = 16;
constexpr float kFull = 255.F / 256;
constexpr auto kRows = rule6::PairCode::kRows;

// As in batch.py.
struct Graph {
  std::size_t chunks;
  const std::int64_t* owners;
  const rule6::PairCode* codes;
  const std::int32_t* partners;
  const bool* real;
};

// The same shape holds the gradients.
struct Terms {
  Row* tables;
  Row* own;
  Row* said;
  Row* credit;
  Row* counts;
};

std::array<std::size_t, 4> rows_of(rule6::PairCode code) {
  return {code.timing, kRows[0] + code.reports, kRows[0] + kRows[1] + code.change,
          kRows[0] + kRows[1] + kRows[2] + code.relation};
}

// Adds the relay's and the partner's terms to the pair's rows of the tables.
Lanes sum_of(const Terms& in, const std::array<std::size_t, 4>& rows, const Row& own, const Row& said, std::size_t k) {
  return (in.tables[rows[0]].parts[k] + in.tables[rows[1]].parts[k]) +
         (in.tables[rows[2]].parts[k] + in.tables[rows[3]].parts[k]) + (own.parts[k] + said.parts[k]);
}

Lanes within_range(const Lanes& sum) {
  const Lanes positive = sum > 0 ? sum : 0;
  return positive < kFull ? positive : kFull;
}

void add(Row& sum, const Row& more) {
  for (std::size_t k = 0; k < kParts; ++k) sum.parts[k] += more.parts[k];
}

void fetch(const auto&... rows) {
  for (std::size_t k = 0; k < kParts; ++k) (__builtin_prefetch(&rows.parts[k]), ...);
}

constexpr std::size_t kAhead = 4;  // Pairs.

DRIFTWAY_WIDEST void count_chunks(const Graph graph, const Terms in) {
  for (std::size_t chunk = 0; chunk < graph.chunks; ++chunk) {
    const std::size_t relay = graph.owners[chunk];
    Row counts{};
    for (std::size_t pair = chunk * kPairsAChunk; pair < (chunk + 1) * kPairsAChunk && graph.real[pair]; ++pair) {
      const std::size_t coming = graph.partners[std::min(pair + kAhead, graph.chunks * kPairsAChunk - 1)];
      fetch(in.said[coming], in.credit[coming]);
      const std::size_t partner = graph.partners[pair];
      const auto rows = rows_of(graph.codes[pair]);
      for (std::size_t k = 0; k < kParts; ++k)
        counts.parts[k] +=
            within_range(sum_of(in, rows, in.own[relay], in.said[partner], k)) * in.credit[partner].parts[k];
    }
    add(in.counts[relay], counts);
  }
}

DRIFTWAY_WIDEST void trace_chunks(const Graph graph, const Terms in, const Terms slopes, float* pulls) {
  for (std::size_t chunk = 0; chunk < graph.chunks; ++chunk) {
    const std::size_t relay = graph.owners[chunk];
    const Row own = in.own[relay];
    const Row of_counts = slopes.counts[relay];
    Row of_own{};
    for (std::size_t pair = chunk * kPairsAChunk; pair < (chunk + 1) * kPairsAChunk && graph.real[pair]; ++pair) {
      const std::size_t coming = graph.partners[std::min(pair + kAhead, graph.chunks * kPairsAChunk - 1)];
      fetch(in.said[coming], in.credit[coming], slopes.said[coming], slopes.credit[coming]);
      const std::size_t partner = graph.partners[pair];
      const auto rows = rows_of(graph.codes[pair]);
      Lanes pull{};
      for (std::size_t k = 0; k < kParts; ++k) {
        const Lanes sum = sum_of(in, rows, own, in.said[partner], k);
        const Lanes met = within_range(sum);
        const Lanes slope = met == sum ? in.credit[partner].parts[k] * of_counts.parts[k] : 0;
        of_own.parts[k] += slope;
        slopes.said[partner].parts[k] += slope;
        slopes.credit[partner].parts[k] += met * of_counts.parts[k];
        for (const std::size_t row : rows) slopes.tables[row].parts[k] += slope;
        if (pulls != nullptr && rows[0] > 0)
          pull += slope * (in.tables[rows[0] + 1].parts[k] - in.tables[rows[0] - 1].parts[k]);
      }
      for (std::size_t lane = 0; pulls != nullptr && lane < kLanes; ++lane) pulls[pair] += pull[lane];
    }
    add(slopes.own[relay], of_own);
  }
}

}  // namespace

extern "C" void count_pairs(const void* graph, const void* terms) {
  count_chunks(*static_cast<const Graph*>(graph), *static_cast<const Terms*>(terms));
}

// From the gradient of the counts, adds up all others. `pulls` may be null.
extern "C" void trace_pairs(const void* graph, const void* terms, const void* slopes, float* pulls) {
  trace_chunks(*static_cast<const Graph*>(graph), *static_cast<const Terms*>(terms), *static_cast<const Terms*>(slopes),
               pulls);
}

}  // namespace driftway::train
