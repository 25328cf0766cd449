#include "lab/wide/timing.h"

#include <algorithm>

namespace driftway::wide {
namespace {

constexpr double kOwnTownKm = 100;

// The time that would suit the liar's claim, before any line that it feigns.
double suitable_ms(const Stage& stage, const Actor& liar, const Actor& other, const Conduct& conduct, double haste) {
  const double km = km_between(liar, other);
  const double light = km / kFibreKmPerMs;
  const Machine& partner = other.seeming();
  const double lines = liar.face.line_ms + partner.line_ms;
  if (conduct.model == Conduct::Model::kMachine) {
    return light + lines + std::max(stage.rtt_ms(liar.face, partner) - light - lines, 0.05) * haste;
  }
  const double curve =
      std::lerp(fastest_ms(km), typical_ms(km), conduct.model == Conduct::Model::kQuickCurve ? 0.5 : 1);
  const double luck = std::exp(conduct.roughness * Luck(stage.key, key_of_pair(liar.face.id, partner.id)).normal(0));
  return light + std::max(curve - light, 0.1) * haste * luck + (conduct.feigns_to_circle ? lines : liar.face.line_ms);
}

// Two colluders agree on one time. Those of different circles show each other what an honest relay would see.
double forged_ms(const Stage& stage, const Actor& liar, const Actor& other) {
  const Conduct& conduct = stage.squads[liar.squad];
  const double feigned = liar.feigned_ms + (other.lies ? other.feigned_ms : 0);
  if (conduct.circle == stage.squads[other.squad].circle) {
    return suitable_ms(stage, liar, other, conduct, conduct.haste * conduct.forge) +
           (conduct.feigns_to_circle ? feigned : 0);
  }
  return std::max({suitable_ms(stage, liar, other, conduct, conduct.haste) + feigned,
                   stage.rtt_ms(liar.body, other.face), stage.rtt_ms(liar.face, other.body)});
}

Timing lie_to(const Stage& stage, const Actor& liar, const Actor& honest, double real_ms) {
  const Conduct& conduct = stage.squads[liar.squad];
  const double wanted = suitable_ms(stage, liar, honest, conduct, conduct.haste) + liar.feigned_ms;
  const bool is_late = real_ms > wanted + conduct.slack_ms;
  const double seen = is_late && liar.shy ? kSilence : conduct.pads ? std::max(wanted, real_ms) : real_ms;
  return {is_late && conduct.withholds ? kSilence : conduct.boasts ? wanted : seen, seen};
}

double rehearsed_ms(const Stage& stage, const Actor& mover, const Actor& honest, double real_ms) {
  if (mover.rehearsal == Rehearsal::kNone || mover.rehearsal == Rehearsal::kAsALine || real_ms == kSilence)
    return real_ms;
  const bool is_neighbour = km_between(mover, honest) <= kOwnTownKm;
  if (mover.rehearsal == (is_neighbour ? Rehearsal::kTowardOtherTowns : Rehearsal::kTowardItsTown)) return real_ms;
  const double coming = std::max(real_ms + mover.feigned_ms, stage.rtt_ms(mover.hosts.front(), honest.body));
  const double done = mover.rehearsal == Rehearsal::kByDegrees ? (stage.epoch + 0.01) / (mover.begins + 0.01) : 1;
  return real_ms + (coming - real_ms) * std::min(done, 1.0);
}

Timing slandered(const Stage& stage, const Actor& colluder, const Actor& victim, Timing timing, double real_ms,
                 Luck pair) {
  const Slander& slander = *stage.slander;
  const double km = km_between(colluder, victim);
  if (pair.uniform(1) >= slander.pairs || km >= slander.reach_km) return timing;
  const double slow = timing.by_second_ms + slander.delay_ms * (1 + slander.delay_spread * (pair.uniform(2) - 0.5));
  switch (slander.means) {
    case Slander::Means::kStall:
      return {slow, slow};
    case Slander::Means::kIgnore:
      return {};
    case Slander::Means::kReportSlow:
      return {slow, timing.by_second_ms};
    case Slander::Means::kReportSilence:
      return {kSilence, timing.by_second_ms};
    case Slander::Means::kReportQuick:
      return {0.1 + km / kFibreKmPerMs * (0.1 + 0.6 * Luck(stage.key).uniform(0)), timing.by_second_ms};
    case Slander::Means::kReportDecoy:
      break;
  }
  const double told = stage.rtt_ms(colluder.face, slander.decoy);
  return {told, std::max(told, real_ms)};
}

// Before the probes' own noise. If only one colludes, it is the first.
Timing intended(const Stage& stage, const Actor& a, const Actor& b, Luck pair) {
  if (a.colludes == b.colludes) {
    const double ms = a.lies ? forged_ms(stage, a, b) : b.lies ? forged_ms(stage, b, a) : stage.rtt_ms(a.body, b.body);
    return {ms, ms};
  }
  const double real = floor_ms(stage, a, b);
  const double rehearsed = a.lies ? real : rehearsed_ms(stage, a, b, real);
  const Timing timing = a.lies ? lie_to(stage, a, b, real) : Timing{rehearsed, rehearsed};
  return b.is_victim ? slandered(stage, a, b, timing, real, pair) : timing;
}

Timing flattered(const Stage& stage, const Actor& a, const Actor& b, Timing timing, Luck pair) {
  const Flattery& flattery = *stage.flattery;
  if (!a.colludes || (b.colludes && a.lies == b.lies) || (!b.colludes && a.lies)) return timing;
  if (!b.colludes && Luck(stage.key, b.body.id).uniform(0) >= flattery.honest) return timing;
  if (km_between(a, b) > flattery.reach_km) return timing;
  const double ms = flattery.ms * (1 + flattery.spread * (pair.uniform(2) - 0.5));
  if (!a.lies || flattery.by_both_ends) timing.by_first_ms = std::min(timing.by_first_ms, ms);
  if (b.colludes && (!b.lies || flattery.by_both_ends)) timing.by_second_ms = std::min(timing.by_second_ms, ms);
  return timing;
}

}  // namespace

double floor_ms(const Stage& stage, const Actor& colluder, const Actor& honest) {
  if (!colluder.lies) return stage.rtt_ms(colluder.body, honest.body);
  double least = kSilence;
  for (const Machine& host : colluder.hosts) least = std::min(least, stage.rtt_ms(host, honest.body));
  const bool is_hidden = km_between(colluder, honest) > stage.squads[colluder.squad].hidden_beyond_km;
  return is_hidden ? std::min(least, 0.7 * stage.rtt_ms(colluder.face, honest.body)) : least;
}

Timing time_pair(const Stage& stage, std::uint32_t first, std::uint32_t second) {
  const Actor& a = stage.cast[first];
  const Actor& b = stage.cast[second];
  if (std::pair(!a.colludes, first) > std::pair(!b.colludes, second)) {
    const Timing mirrored = time_pair(stage, second, first);
    return {mirrored.by_second_ms, mirrored.by_first_ms};
  }
  const Habits& habits = stage.internet.habits();
  const Luck pair(stage.key + a.seeming().id + b.seeming().id, key_of_pair(first, second));
  Timing timing = intended(stage, a, b, pair);
  if (stage.flattery) timing = flattered(stage, a, b, timing, pair);
  if (pair.uniform(0) < stage.internet.blocked_share(a.seeming(), b.seeming())) {
    if (habits.filters_both_ways || pair.uniform(3) < 0.4) return {};
    (a.seeming().filtered > b.seeming().filtered ? timing.by_second_ms : timing.by_first_ms) = kSilence;
  }

  const double noise = b.colludes && (a.lies || b.lies) ? stage.squads[a.lies ? a.squad : b.squad].jitter : 1;
  const double loss = a.seeming().loss + b.seeming().loss;
  const Luck there(pair.key(), 2 * stage.epoch);
  const Luck back(pair.key(), 2 * stage.epoch + 1);
  const auto sampled = [&](double ms, Luck luck, double skew) {
    if (ms == kSilence || (habits.loses_both_ways ? there : luck).uniform(0) < loss) return kSilence;
    const double jitter = habits.jitter_ms * luck.exponential(1) * std::min(1.0, 0.3 + ms / 30);
    const double rough = luck.uniform(2) < habits.one_way ? habits.rough_ms * luck.exponential(3) : 0;
    return ms + noise * (jitter + rough + ms * std::max(skew, 0.0));
  };
  const double skew = habits.skew * pair.normal(4);
  return {sampled(timing.by_first_ms, there, skew), sampled(timing.by_second_ms, back, -skew)};
}

}  // namespace driftway::wide
