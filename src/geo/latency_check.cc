#include "geo/latency_check.h"

#include <algorithm>
#include <queue>

#include "base/error.h"
#include "geo/sphere.h"

namespace driftway {
namespace {

constexpr std::int32_t kRoundingKm = 16;  // What rounding two positions to the grid can add to their distance.

// Each bound is far from what real routes take, and far from what they seem to take in a unit 1,000 times off.
constexpr Microseconds kShortest{10};
constexpr Milliseconds kLongestDetour{200};
constexpr int kLongestStretch = 10;  // Times fibre's.

// Whether a thing holds for most samples of most hosts. Each host has one voice, so that no minority decides it.
class Majority {
 public:
  explicit Majority(std::size_t hosts) : balance_(hosts) {}

  void add(const LatencySample& sample, bool holds) { balance_[sample.from] += holds ? 1 : -1; }
  bool holds() const {
    return std::ranges::count_if(balance_, [](std::int64_t balance) { return balance > 0; }) >
           std::ranges::count_if(balance_, [](std::int64_t balance) { return balance < 0; });
  }

 private:
  std::vector<std::int64_t> balance_;
};

// `contradicted` is by host: the other end of each of its impossible samples. Leaves out the host with the most until
// none remain, so that one wrong host does not take its partners along.
std::vector<SuspectHost> find_suspects(const std::vector<std::vector<std::uint32_t>>& contradicted) {
  const auto milder = [](const SuspectHost& a, const SuspectHost& b) {
    return std::pair(a.impossible_samples, b.host) < std::pair(b.impossible_samples, a.host);
  };
  std::priority_queue<SuspectHost, std::vector<SuspectHost>, decltype(milder)> queue;
  std::vector<std::uint32_t> remaining(contradicted.size());
  for (std::uint32_t host = 0; host < remaining.size(); ++host) {
    remaining[host] = static_cast<std::uint32_t>(contradicted[host].size());
    queue.push({host, remaining[host]});
  }
  std::vector<SuspectHost> suspects;
  while (!queue.empty() && queue.top().impossible_samples > 0) {
    const SuspectHost worst = queue.top();
    queue.pop();
    if (worst.impossible_samples != remaining[worst.host]) {
      queue.push({worst.host, remaining[worst.host]});
      continue;
    }
    suspects.push_back(worst);
    for (const std::uint32_t other : contradicted[worst.host]) --remaining[other];
  }
  return suspects;
}

}  // namespace

std::vector<SuspectHost> check_samples(std::span<const Position> hosts, std::span<const LatencySample> samples) {
  std::vector<Point> points(hosts.size());
  std::ranges::transform(hosts, points.begin(), point_at);
  Majority too_short(hosts.size());
  Majority too_long(hosts.size());
  Majority beats_light(hosts.size());
  std::vector<std::vector<std::uint32_t>> contradicted(hosts.size());
  for (const LatencySample& sample : samples) {
    if (sample.from == sample.to) continue;
    const Kilometres length = distance(points[sample.from], points[sample.to]);
    const bool impossible = length - kRoundingKm > fibre_reach(sample.time);
    too_short.add(sample, sample.time < kShortest);
    too_long.add(sample, sample.time > kLongestDetour + kLongestStretch * fibre_time(length));
    if (length.value > kRoundingKm) beats_light.add(sample, impossible);
    if (!impossible) continue;
    contradicted[sample.from].push_back(sample.to);
    contradicted[sample.to].push_back(sample.from);
  }

  std::vector<SuspectHost> suspects = find_suspects(contradicted);
  const bool few_explain_it = suspects.size() <= std::max<std::size_t>(hosts.size() / 4, 1);
  if (beats_light.holds() && !few_explain_it) {
    throw BeatsLight(
        "most round trips between places are faster than light in fibre, and it takes {} of the {} positions being "
        "wrong to explain that. Are the times in seconds, or one way? They must be round trips in milliseconds",
        suspects.size(), hosts.size());
  }
  if (too_short.holds()) {
    throw Error(
        "most round trips are under {} microseconds, which no network achieves. Are the times in seconds? "
        "They must be in milliseconds",
        kShortest.count());
  }
  if (too_long.holds()) {
    throw Error(
        "most round trips take over {} ms more than {} times what light in fibre needs. Are the times in "
        "microseconds? They must be in milliseconds",
        kLongestDetour.count(), kLongestStretch);
  }
  return suspects;
}

}  // namespace driftway
