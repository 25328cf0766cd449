#include "audit/outsiders.h"

#include <algorithm>

namespace driftway::scoring {
namespace {

// The chance that a true claim beats a floor that is the model's fastest, typical or slow time, or twice the last.
constexpr std::array<std::int64_t, 4> kChancePercents = {2, 50, 88, 95};

// Witnesses with a lower chance cannot tell.
constexpr std::int16_t kLeastChanceToBack = share_of(30);
constexpr std::int16_t kLeastChanceToPerjure = share_of(40);

// That a liar is backed on its own rival: by a colluder who is still trusted, or over an exceptional route.
constexpr std::int64_t kChanceOfFalseBacking = share_of(10);

// Conviction is by degrees: it grows as the trust in a side falls, and with the log odds for a rival.
constexpr std::int64_t kLeastSuspectTrust = share_of(30);
constexpr std::int64_t kFullySuspectTrust = share_of(5);
constexpr std::int64_t kLeastConviction = 2 * kOne;
constexpr std::int64_t kFullConviction = 6 * kOne;

std::int16_t chance_of_beating(std::int16_t floor, const LatencyModel::Knot& expected) {
  const std::array times = {expected.fastest, expected.typical, expected.slow, 2 * expected.slow};
  std::int64_t percents = kChancePercents.front() * kOne;
  for (std::size_t next = 1; next < times.size(); ++next) {
    const std::int64_t from = scaled(times[next - 1]);
    percents += (kChancePercents[next] - kChancePercents[next - 1]) *
                ramp_between(floor, from, std::max<std::int64_t>(scaled(times[next]), from + 1));
  }
  return static_cast<std::int16_t>(percents / 100);
}

// What one report adds to the log odds of a rival, by the witness's chance.
struct LogOdds {
  std::array<std::int16_t, kOne> backed{};
  std::array<std::int16_t, kOne> opposed{};

  constexpr LogOdds() {
    const auto log_ratio = [](std::uint32_t above, std::uint32_t below) {
      return static_cast<std::int16_t>((logarithm(above) - logarithm(below)) / (kLogOne / kOne));
    };
    for (std::int64_t chance = kChanceOfFalseBacking; chance < kOne; ++chance) {
      backed[chance] = log_ratio(kChanceOfFalseBacking, chance);
      opposed[chance] = log_ratio(kOne - kChanceOfFalseBacking, kOne - chance);
    }
  }
};
constexpr LogOdds kLogOdds;

void add(Backing& sum, const Backing& more) {
  sum.given += more.given;
  sum.expected += more.expected;
}

}  // namespace

Outsiders::Outsiders(const Evidence& evidence, const Voices& entitled, const Sides& sides)
    : evidence_(evidence), sides_(sides), first_{0} {
  for (Offset offset; offset.step < Offset::kSteps; ++offset.step) {
    for (offset.direction = 0; offset.direction < kDirections; ++offset.direction) {
      Chances& chances = chances_.emplace_back();
      for (std::size_t rival = 0; rival < kDirections; ++rival) {
        chances[rival] = chance_of_beating(evidence.rivals.from(offset).floor[rival], evidence.rivals.expected(offset));
      }
    }
  }
  for (std::uint32_t relay = 0; relay < evidence.relays(); ++relay) {
    for (const std::uint32_t entry : evidence.entries_of(relay)) {
      const std::uint32_t witness = evidence.partner(entry);
      const RoundTrip heard = evidence.heard[entry];
      if (!evidence.subjects[relay].standing.witness || entitled[witness] == 0 || !heard.asked() ||
          evidence.offsets[entry].distance() <= kNearest) {
        continue;
      }
      reports_.push_back({sides.of[witness], evidence.offsets[entry], scaled(heard.time() - evidence.lines[witness])});
    }
    first_.push_back(static_cast<std::uint32_t>(reports_.size()));
  }
}

std::span<const Outsiders::Report> Outsiders::reports_on(std::uint32_t relay) const {
  return std::span(reports_).first(first_[relay + 1]).subspan(first_[relay]);
}

const Outsiders::Chances& Outsiders::chances(const Report& report) const {
  return chances_[report.offset.step * kDirections + report.offset.direction];
}

bool Outsiders::backs(const Report& report, std::size_t rival) const {
  return report.time < evidence_.rivals.from(report.offset).floor[rival];
}

std::vector<BackingByDirection> Outsiders::backing(const Trust& trust, Kilometres beyond) const {
  std::vector<BackingByDirection> by_side(sides_.count());
  for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
    // Narrow local sums let the compiler vectorize the loop.
    std::array<std::uint32_t, kDirections> given{};
    std::array<std::uint32_t, kDirections> expected{};
    for (const Report& report : reports_on(relay)) {
      if (report.offset.distance() <= beyond) continue;
      const auto voice = static_cast<std::uint16_t>(trust[report.witness]);
      const Chances chance = chances(report);
      for (std::size_t rival = 0; rival < kDirections; ++rival) {
        const auto weight = static_cast<std::uint16_t>(chance[rival] > kLeastChanceToBack ? voice * chance[rival] : 0);
        given[rival] += backs(report, rival) ? weight : 0;
        expected[rival] += std::uint32_t{weight} * static_cast<std::uint16_t>(chance[rival]) / std::uint32_t{kOne};
      }
    }
    for (std::size_t rival = 0; rival < kDirections; ++rival) {
      add(by_side[sides_.of[relay]][rival], {given[rival] / kOne, expected[rival] / kOne});
    }
  }
  return by_side;
}

// The k witnesses of one town tend to share a route, and weigh the root of k. `trust_by_town` is all zero between
// calls.
Outsiders::Placing Outsiders::place(std::uint32_t relay, const Trust& trust,
                                    std::vector<std::int64_t>& trust_by_town) const {
  std::array<std::int64_t, kDirections> log_odds{};
  for (const Report& report : reports_on(relay)) trust_by_town[town_of(report.witness)] += trust[report.witness];
  for (const Report& report : reports_on(relay)) {
    const std::int64_t crowd = std::max(trust_by_town[town_of(report.witness)], kOne);
    const std::int64_t voice = trust[report.witness] * kOne / static_cast<std::int64_t>(square_root(crowd * kOne));
    for (std::size_t rival = 0; rival < kDirections; ++rival) {
      log_odds[rival] += voice * (backs(report, rival) ? kLogOdds.backed : kLogOdds.opposed)[chances(report)[rival]];
    }
  }
  for (const Report& report : reports_on(relay)) trust_by_town[town_of(report.witness)] = 0;
  const auto likeliest = std::ranges::max_element(log_odds);
  return {static_cast<std::size_t>(likeliest - log_odds.begin()), *likeliest / kOne};
}

Perjury Outsiders::perjury(const Trust& trust) const {
  Perjury perjury{std::vector<Backing>(sides_.count())};
  std::vector<std::int64_t> trust_by_town(evidence_.towns.centres.size());
  for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
    const Side side = sides_.of[relay];
    const std::int64_t suspicion = ramp_between(trust[side], kLeastSuspectTrust, kFullySuspectTrust);
    if (suspicion == 0 || !evidence_.unproven(relay)) continue;
    const auto [rival, log_odds] = place(relay, trust, trust_by_town);
    const std::int64_t conviction = suspicion * ramp_between(log_odds, kLeastConviction, kFullConviction) / kOne;
    if (conviction == 0) continue;
    for (const Report& report : reports_on(relay)) {
      const std::int64_t chance = chances(report)[rival];
      if (chance <= kLeastChanceToPerjure) continue;
      const std::int64_t weight = conviction * chance / kOne;
      const Backing backing{backs(report, rival) ? weight : 0, weight * chance / kOne};
      add(perjury.by_side[report.witness], backing);
      add(perjury.by_pair[{report.witness, side}], backing);
    }
  }
  return perjury;
}

}  // namespace driftway::scoring
