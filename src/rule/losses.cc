#include "rule/losses.h"

#include <boost/container/small_vector.hpp>

#include "audit/quantile.h"
#include "base/parallel.h"
#include "rule/panels.h"

namespace driftway::rule6 {
namespace {

constexpr Ticks kLosingRise = 12 * kMs;  // A move of kFalseKm adds more, and jitter seldom does.
constexpr Ticks kLateRise = 3 * kMs;
constexpr int kFewestLost = 3;
constexpr int kDeviations = 3;
constexpr int kTellingPairs = 100;  // A town with fewer says little of chance.

// A few pairs make no large share.
int share_of(int some, int all) { return kWhole * some / (all + 2); }

bool is_beyond(int lost, int kept, int chance) {
  const int expected = kept * std::max(chance, 1);
  const auto deviation = static_cast<int>(square_root(std::uint64_t{kWhole} * expected));
  return lost >= kFewestLost && (lost - 1) * kWhole >= expected + kDeviations * deviation;
}

}  // namespace

Losses::Losses(const Evidence& evidence, std::span<const Footing> footings)
    : evidence_(evidence), shares_(evidence.size()), reported_(evidence.size()) {
  for (std::uint8_t code = 0; code < Slot::kUntimed; ++code) times_by_code_[code] = time_of_code(code);
  drifts_ = map_indices(evidence.size(), [&](std::uint32_t relay) { return find_drift(relay, footings[relay].line); });
  lateness_ = map_indices(evidence.size(), [&](std::uint32_t relay) { return find_lateness(relay); });
  town_lateness_ = medians_by_town(evidence, [&](std::uint32_t relay) {
    return footings[relay].estranged ? std::nullopt : std::optional(lateness_[relay]);
  });
  for_each_index(evidence.size(), [&](std::uint32_t relay) { count_in_town(relay, footings); });
  find_chances(footings);
}

std::optional<Ticks> Losses::least(const Timing& timing) const {
  const std::uint8_t code = timing.pairing->least;
  return code == Slot::kUntimed ? std::nullopt : std::optional(times_by_code_[code]);
}

bool Losses::is_steady(std::uint32_t witness) const {
  constexpr int kChanged = 250;  // More than colluders can add.
  return evidence_.may_speak(witness) && lateness(witness) < lateness_of_town(witness) + kChanged;
}

bool Losses::was_quick(const Timing& timing) const {
  const std::optional<Ticks> before = least(timing);
  return before && evidence_.is_quick(timing.km, *before);
}

void Losses::add(std::uint32_t relay, const Timing& timing, RoundTrip report, LossCount& count) const {
  if (!report.asked() || !was_quick(timing)) return;
  ++count.kept;
  if (evidence_.is_quick(timing.km, report)) return;
  const Ticks by_lines = (drifts_[relay] + drifts_[timing.partner]) * 5 / 4;
  if (report.unmarked().units - least(timing).value() - by_lines >= kLosingRise)
    ++(report.answered() ? count.slow : count.silent);
}

bool Losses::are_many(std::uint32_t relay, const LossCount& count) const {
  const Chance& chance = chances_[evidence_.town_of(relay)];
  return is_beyond(count.slow, count.kept, chance.slow) || is_beyond(count.lost(), count.kept, chance.lost) ||
         (count.lost() >= 2 && 2 * count.lost() > count.kept);
}

Ticks Losses::find_drift(std::uint32_t relay, Ticks line) const {
  if (line <= 0) return 0;
  boost::container::small_vector<Ticks, kMostPartners> rises;
  for (const Timing timing : evidence_.timings_of(relay, {kNextTownKm, kFarthest.value})) {
    const std::optional<Ticks> before = least(timing);
    if (before && timing.theirs.answered()) rises.push_back(timing.theirs.unmarked().units - *before);
  }
  return std::clamp(scoring::quantile(std::move(rises), 2).value_or(line - evidence_.record(relay).best_line), 0, line);
}

// Its own reports count too, so one who calls everybody slow looks as changed as one who has moved.
int Losses::find_lateness(std::uint32_t relay) const {
  int pairs = 0;
  int late = 0;
  for (const Timing timing : evidence_.timings_of(relay, kRegion)) {
    const std::optional<Ticks> before = least(timing);
    if (!before || !timing.theirs.asked() || !evidence_.may_speak(timing.partner)) continue;
    ++pairs;
    const Ticks rise = timing.slower().units - *before - drifts_[timing.partner];
    late += timing.has_silence() || rise >= kLateRise + *before / 16 ? 1 : 0;
  }
  return share_of(late, pairs);
}

void Losses::count_in_town(std::uint32_t relay, std::span<const Footing> footings) {
  int kept = 0;
  int lost = 0;
  LossCount reported;
  for (const Timing timing : evidence_.timings_of(relay, kAroundTown)) {
    if (!timing.in_town() || !was_quick(timing) || evidence_.bar(timing.partner)) continue;
    LossCount both;
    add(relay, timing, timing.own, both);
    if (!footings[timing.partner].estranged)
      reported = {reported.kept + both.kept, reported.slow + both.slow, reported.silent + both.silent};
    add(relay, timing, timing.theirs, both);
    kept += both.kept > 0 ? 1 : 0;
    lost += both.lost() > 0 ? 1 : 0;
  }
  if (evidence_.may_speak(relay)) reported_[relay] = reported;
  shares_[relay] = share_of(lost, kept);
}

// By the quieter towns, which colluders cannot all stir up for nothing. A town that is too large to collude is its own
// standard, if that is more.
void Losses::find_chances(std::span<const Footing> footings) {
  std::vector<LossCount> towns(evidence_.draw.towns.size());
  for (std::uint32_t relay = 0; relay < evidence_.size(); ++relay) {
    LossCount& town = towns[evidence_.town_of(relay)];
    town = {town.kept + reported_[relay].kept, town.slow + reported_[relay].slow,
            town.silent + reported_[relay].silent};
  }
  const auto chance_in = [](const LossCount& town) {
    const std::int64_t kept = std::max(town.kept, 1);
    return Chance{static_cast<int>(std::int64_t{kWhole} * town.slow / kept),
                  static_cast<int>(std::int64_t{kWhole} * town.lost() / kept)};
  };
  Chance usual;
  for (const auto kind : {&Chance::slow, &Chance::lost}) {
    std::vector<int> shares;
    for (const LossCount& town : towns) {
      if (town.kept >= kTellingPairs) shares.push_back(chance_in(town).*kind);
    }
    std::ranges::sort(shares);
    if (shares.size() >= 3) usual.*kind = shares[(shares.size() - 1) * 2 / 5];
  }
  const auto parties = count_witnesses(evidence_, [&](std::uint32_t relay) { return !footings[relay].estranged; });
  chances_ = map_indices(towns.size(), [&](std::uint32_t town) {
    const Chance own = could_collude(parties[town], evidence_) ? usual : chance_in(towns[town]);
    return Chance{std::max(own.slow, usual.slow), std::max(own.lost, usual.lost)};
  });
}

}  // namespace driftway::rule6
