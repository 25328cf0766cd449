#include "study/contradictions.h"

#include "audit/pairs.h"
#include "geo/latency_model.h"
#include "geo/sphere.h"

namespace driftway {
namespace {

constexpr std::int32_t kHonestlyOffKm = 115;  // A claim may name the next town, and both are rounded.
constexpr std::size_t kLeastUntrustedAccusers = 3;

}  // namespace

std::vector<Pair> pairs_beating_light(const StudyRoster& roster, const Schedule& schedule, const Measurements& times) {
  std::vector<Point> points;
  std::ranges::transform(roster.positions(), std::back_inserter(points), point_at);
  const Measurements replies = incoming(schedule, times);
  std::vector<Pair> pairs;
  for (std::uint32_t witness = 0; witness < points.size(); ++witness) {
    for (std::uint32_t entry = schedule.first[witness]; entry < schedule.first[witness + 1]; ++entry) {
      if (!times[entry].answered()) continue;
      const std::uint32_t host = schedule.partners[entry].value;
      const Microseconds light = fibre_time(distance(points[witness], points[host]) - kHonestlyOffKm);
      const bool is_denied = replies[entry].answered() && replies[entry].time() >= light;
      if (times[entry].time() < light && !is_denied) pairs.push_back({witness, host});
    }
  }
  return pairs;
}

std::vector<Pair> contradictions_among(std::vector<Pair> pairs, std::span<const Finding> findings,
                                       std::size_t first_trusted) {
  const auto is_verified = [&](std::uint32_t host) { return findings[host].status == Status::kVerified; };
  std::vector<std::size_t> accusers(findings.size());
  std::vector<std::size_t> verified_accused(findings.size());
  for (const auto [witness, host] : pairs) {
    ++accusers[host];
    verified_accused[witness] += is_verified(host) ? 1 : 0;
  }
  std::erase_if(pairs, [&](Pair pair) {
    return (pair.a < first_trusted && !is_verified(pair.a)) || verified_accused[pair.a] >= accusers[pair.b] ||
           findings[pair.b].status == Status::kRejected;
  });
  std::ranges::fill(accusers, 0);
  for (const Pair pair : pairs) ++accusers[pair.b];
  std::erase_if(pairs, [&](Pair pair) { return pair.a < first_trusted && accusers[pair.b] < kLeastUntrustedAccusers; });
  return pairs;
}

Finding as_contradicted(const Finding& finding) {
  return {.status = Status::kRejected,
          .reason = Reason::kContradicted,
          .estimate = finding.estimate,
          .countries = finding.countries};
}

}  // namespace driftway
