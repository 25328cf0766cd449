#include "study/contradictions.h"

#include "audit/pairs.h"
#include "geo/latency_model.h"
#include "geo/sphere.h"

namespace driftway {
namespace {

constexpr std::int32_t kHonestlyOffKm = 115;  // A claim may name the next town, and both are rounded.
constexpr std::size_t kLeastUntrustedAccusers = 3;
// Among so many, one is often misplaced by too little for any other time to show it.
constexpr std::size_t kWitnessesForEachAccuser = 200;

Microseconds least_time_between(const auto& witness, const auto& claim) {
  return fibre_time(distance(witness, claim) - kHonestlyOffKm);
}

// Probes are misplaced one by one, so a town whose probes agree is believed.
bool has_its_town_behind_it(const PlacedPing& accuser, std::span<const PlacedPing> pings, Position claim) {
  std::size_t accusing = 0;
  std::size_t others = 0;
  for (const PlacedPing& ping : pings) {
    if (distance(ping.from, accuser.from).value > kHonestlyOffKm) continue;
    ++(ping.time < least_time_between(ping.from, claim) ? accusing : others);
  }
  return accusing >= 2 * (others + 1);
}

}  // namespace

std::size_t conflicts_of(const PlacedPing& ping, std::span<const PlacedPing> others) {
  return std::ranges::count_if(others, [&](const PlacedPing& other) {
    return ping.time + other.time < fibre_time(distance(ping.from, other.from));
  });
}

std::vector<Pair> pairs_beating_light(const StudyRoster& roster, const Schedule& schedule, const Measurements& times) {
  std::vector<Point> points;
  std::ranges::transform(roster.positions(), std::back_inserter(points), point_at);
  const Measurements replies = incoming(schedule, times);
  std::vector<Pair> pairs;
  for (std::uint32_t witness = 0; witness < points.size(); ++witness) {
    for (std::uint32_t entry = schedule.first[witness]; entry < schedule.first[witness + 1]; ++entry) {
      if (!times[entry].answered()) continue;
      const std::uint32_t host = schedule.partners[entry].value;
      const Microseconds light = least_time_between(points[witness], points[host]);
      const bool is_denied = replies[entry].answered() && replies[entry].time() >= light;
      if (times[entry].time() < light && !is_denied) pairs.push_back({witness, host});
    }
  }
  return pairs;
}

std::vector<Pair> contradictions_among(std::vector<Pair> pairs, std::span<const Finding> findings,
                                       std::size_t first_trusted, const StudyRoster& roster, const Schedule& schedule,
                                       const Measurements& times) {
  const auto is_verified = [&](std::uint32_t host) { return findings[host].status == Status::kVerified; };
  const auto counts = [&](std::uint32_t witness) { return witness >= first_trusted || is_verified(witness); };
  const Measurements heard = incoming(schedule, times);
  const auto ping_in = [&](std::uint32_t entry) {
    return PlacedPing{roster.claims[schedule.partners[entry].value].position, heard[entry].time()};
  };
  const auto pings_to = [&](std::uint32_t host) {
    std::vector<PlacedPing> pings;
    for (std::uint32_t entry = schedule.first[host]; entry < schedule.first[host + 1]; ++entry) {
      if (heard[entry].answered() && counts(schedule.partners[entry].value)) pings.push_back(ping_in(entry));
    }
    return pings;
  };
  std::vector<std::size_t> accusers(findings.size());
  for (const Pair pair : pairs) ++accusers[pair.b];
  const auto is_outvoted = [&](Pair pair) {
    const std::vector<PlacedPing> pings = pings_to(pair.b);
    const PlacedPing accuser = ping_in(entry_of(schedule, {pair.b}, {pair.a}).value());
    if (accusers[pair.b] > most_misplaced(pings.size()) ||
        has_its_town_behind_it(accuser, pings, roster.claims[pair.b].position))
      return false;
    return accusers[pair.b] <= pings.size() / kWitnessesForEachAccuser ||
           conflicts_of(accuser, pings) > accusers[pair.b];
  };
  std::vector<std::size_t> verified_accused(findings.size());
  for (const Pair pair : pairs) {
    if (is_verified(pair.b) && (pair.a < first_trusted || is_outvoted(pair))) ++verified_accused[pair.a];
  }
  std::erase_if(pairs, [&](Pair pair) {
    return !counts(pair.a) || verified_accused[pair.a] >= accusers[pair.b] ||
           findings[pair.b].status == Status::kRejected || is_outvoted(pair);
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
