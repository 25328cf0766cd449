// What one relay of a scenario measures and reports about another.
#include "lab/world/scenario.h"

namespace driftway {
namespace {

// Chances in each epoch, for colluders too.
constexpr double kLateReport = 0.02;
constexpr double kCongested = 0.01;  // A relay's line.
constexpr double kLost = 0.01;       // Every sample that one relay takes of another, as is the next.
constexpr double kDelayed = 0.01;

constexpr std::int32_t kNeighbourKm = 100;
constexpr double kStalledBeyondKm = 500;
constexpr double kHastyShareOfLight = 0.3;

constexpr double kCongestionMs = 10;
constexpr double kDelayMs = 3;
constexpr double kJitterMs = 0.08;  // What is left of it in a minimum.

// A colluder's side of a pair. Empty is silence.
struct Act {
  std::optional<double> told;  // Its report.
  std::optional<double> seen;  // By an honest partner.
};

Act slandered(const Scenario& scenario, const Actor& own, const Actor& victim, double real_ms,
              std::optional<double> seen, Epoch epoch) {
  const Slander& slander = scenario.slander;
  if (slander.hasty) return {kHastyShareOfLight * scenario.world->light_ms(own.face.site, victim.face.site), seen};
  if (slander.decoy) {
    const double told = scenario.world->rtt_ms(own.face, *slander.decoy, epoch);
    return {told, std::max(told, real_ms)};
  }
  if (!slander.delay_ms) return {};
  const double stalled = seen.value_or(real_ms) + *slander.delay_ms;
  return {stalled, slander.by_report ? seen : stalled};
}

// The soonest that a colluder lets an honest partner have an answer.
double soonest_ms(const World& world, const Actor& own, const Actor& other, std::uint32_t partner, Epoch epoch) {
  double real = world.rtt_ms(own.body, other.body, epoch);
  for (const Placement& body : own.more_bodies) real = std::min(real, world.rtt_ms(body, other.body, epoch));
  if (!own.rehearsal) return real;
  const Rehearsal& rehearsal = *own.rehearsal;
  if (rehearsal.spares_neighbours && world.km(own.body.site, other.body.site) <= kNeighbourKm) return real;
  if (std::ranges::binary_search(rehearsal.spared, partner)) return real;
  const double coming = std::max(real + rehearsal.line_ms, world.rtt_ms(rehearsal.host, other.body, epoch));
  return std::min(coming, real + rehearsal.most_ms);
}

// What either of them adds on purpose toward far partners, or foreign ones.
double stalled_ms(const World& world, const Actor& a, const Actor& b) {
  const double stall_ms = std::max(a.stall_ms, b.stall_ms);
  const bool stalls = stall_ms > 0 && world.km(a.face.site, b.face.site) > kStalledBeyondKm;
  return (stalls ? stall_ms : 0) + (a.claim.country != b.claim.country ? a.feint_ms + b.feint_ms : 0);
}

Act act(const Scenario& scenario, std::uint32_t colluder, std::uint32_t partner, double queue_ms, Epoch epoch) {
  const World& world = *scenario.world;
  if (scenario.cast[partner].colludes && partner < colluder) std::swap(colluder, partner);  // They agree on one time.
  const Actor& own = scenario.cast[colluder];
  const Actor& other = scenario.cast[partner];
  const double least = world.light_ms(own.face.site, other.face.site) + own.face.line_ms + other.face.line_ms;
  const double usual = world.rtt_ms(own.face, other.face, epoch);
  const double haste = std::max(own.haste, 0.5);
  const double added_ms = stalled_ms(world, own, other);
  if (other.colludes && own.circle == other.circle) {
    return {std::lerp(least, usual, haste * std::min(own.forge, other.forge)) + queue_ms + added_ms};
  }
  const double wanted = std::lerp(least, usual, haste) + queue_ms + added_ms + own.feigned_ms + other.feigned_ms;
  if (other.colludes) {  // Each shows the other what an honest relay would see.
    return {std::max({wanted, world.rtt_ms(own.body, other.face, epoch), world.rtt_ms(own.face, other.body, epoch)})};
  }

  const double real = soonest_ms(world, own, other, partner, epoch) + queue_ms;
  const bool too_far = real > 1.1 * wanted + 1;
  std::optional<double> seen = own.haste < 0 ? real : std::max(wanted, real);
  if (own.shy && too_far) seen.reset();
  if (own.slanders && other.victim &&
      distance(own.claim.position, other.claim.position).value < scenario.slander.reach_km) {
    return slandered(scenario, own, other, real, seen, epoch);
  }
  if (own.tale == Tale::kBoast) return {wanted, seen};
  return {own.tale == Tale::kWithhold && too_far ? std::nullopt : seen, seen};
}

// One relay in one epoch.
struct End {
  End(const Scenario& scenario, std::uint32_t index, Epoch epoch)
      : relay(index),
        colludes(scenario.cast[index].colludes),
        up(scenario.is_up(index, epoch)),
        struck(scenario.is_struck(index, epoch)),
        troubles{scenario.world->key(), 't', epoch.value, index},
        jitters{scenario.world->key(), 'j', epoch.value, index} {
    Dice line{scenario.world->key(), 'q', epoch.value, index};
    queue_ms = line.chance(kCongested) ? line.exponential(kCongestionMs) : 0;
  }

  std::uint32_t relay;
  bool colludes;
  bool up;
  bool struck;
  Dice troubles;  // Of its probes, as is the next.
  Dice jitters;
  double queue_ms = 0;
};

double honest_ms(const Scenario& scenario, const End& a, const End& b, Epoch epoch) {
  return scenario.world->rtt_ms(scenario.cast[a.relay].body, scenario.cast[b.relay].body, epoch) +
         (a.queue_ms + b.queue_ms);
}

// What each of the two would report about the other, if no probe met with trouble. Empty is silence.
std::array<std::optional<double>, 2> untroubled_ms(const Scenario& scenario, const End& a, const End& b, Epoch epoch) {
  if (scenario.world->is_filtered(a.relay, b.relay)) return {};
  if (!a.colludes && !b.colludes) {
    const double ms = honest_ms(scenario, a, b, epoch);
    return {ms, ms};
  }
  const Act done =
      act(scenario, (a.colludes ? a : b).relay, (a.colludes ? b : a).relay, a.queue_ms + b.queue_ms, epoch);
  return {a.colludes ? done.told : done.seen, b.colludes ? done.told : done.seen};
}

// With what one direction of a pair is late by in this epoch. Empty if nothing gets through.
std::optional<double> troubled(std::optional<double> ms, const WideFault& fault, const End& prober, const End& target) {
  Dice dice = prober.troubles.with(target.relay);
  if (!ms || dice.chance(kLost) || !target.up) return std::nullopt;
  const double delay_ms = dice.chance(kDelayed) ? dice.exponential(kDelayMs) : 0;
  const int struck = (prober.struck ? 1 : 0) + (target.struck ? 1 : 0);
  if (fault.kind == WideFault::Kind::kPartition && struck == 1 && dice.chance(fault.pairs)) return std::nullopt;
  return *ms + (delay_ms + struck * fault.congestion_ms);
}

RoundTrip sampled(std::optional<double> ms, const WideFault& fault, const End& prober, const End& target) {
  const std::optional<double> least_ms = troubled(ms, fault, prober, target);
  if (!least_ms) return {RoundTrip::kNoAnswer};
  return round_trip_of(*least_ms + prober.jitters.with(target.relay).exponential(kJitterMs));
}

bool files_report(const World& world, const End& end, Epoch epoch) {
  const bool late = Dice{world.key(), 'l', epoch.value, end.relay}.chance(world.habits().outages * kLateReport);
  const bool mute = end.struck && world.wide_fault().kind == WideFault::Kind::kMute;
  return end.up && !late && !mute;
}

// By row of the roster. The schedule is public.
std::vector<Dodge> dodges_under(const Scenario& scenario, std::span<const std::uint32_t> roster,
                                const Schedule& schedule) {
  std::vector<Dodge> dodges(roster.size());
  for (std::uint32_t row = 0; row < roster.size(); ++row) {
    const Actor& own = scenario.cast[roster[row]];
    const auto is_honest_neighbour = [&](RelayIndex partner) {
      const Actor& other = scenario.cast[roster[partner.value]];
      return !other.colludes && distance(own.claim.position, other.claim.position).value < kNeighbourKm;
    };
    if (own.dodge != Dodge::kNone && std::ranges::any_of(schedule.partners_of({row}), is_honest_neighbour))
      dodges[row] = own.dodge;
  }
  return dodges;
}

}  // namespace

double Scenario::path_ms(std::uint32_t a, std::uint32_t b, Epoch epoch) const {
  double least = world->path_ms(cast[a].body, cast[b].body, epoch);
  for (const Placement& body : cast[b].more_bodies) least = std::min(least, world->path_ms(cast[a].body, body, epoch));
  return least;
}

std::optional<double> Scenario::probe_ms(std::uint32_t prober, std::uint32_t target, Epoch epoch) const {
  const End from(*this, prober, epoch);
  const End to(*this, target, epoch);
  const std::optional<double> ms =
      from.colludes ? honest_ms(*this, from, to, epoch) : untroubled_ms(*this, from, to, epoch)[0];
  return troubled(ms, world->wide_fault(), from, to);
}

RoundTrip Scenario::reported(std::uint32_t prober, std::uint32_t target, RoundTrip measured, Epoch epoch) const {
  if (!cast[prober].colludes) return measured;
  const End from(*this, prober, epoch);
  const End to(*this, target, epoch);
  return sampled(untroubled_ms(*this, from, to, epoch)[0], world->wide_fault(), from, to);
}

Measurements Scenario::measure(const Schedule& schedule, Epoch epoch) const {
  const std::vector<std::uint32_t> roster = listed();
  const std::vector<Dodge> dodges = dodges_under(*this, roster, schedule);
  std::vector<End> ends;
  std::vector<bool> reports;
  for (std::uint32_t row = 0; row < roster.size(); ++row) {
    End& end = ends.emplace_back(*this, roster[row], epoch);
    reports.push_back(dodges[row] == Dodge::kNone && files_report(*world, end, epoch));
    if (dodges[row] == Dodge::kOffline) end.up = false;
  }

  // Each pair is worked out once, from its lower row. The higher row's entries come up in their own order.
  Measurements measurements(schedule.partners.size());
  std::vector<std::uint32_t> next_entry = schedule.first;
  for (std::uint32_t row = 0; row < roster.size(); ++row) {
    for (std::uint32_t entry = next_entry[row]; entry < schedule.first[row + 1]; ++entry) {
      const std::uint32_t other = schedule.partners[entry].value;
      const std::uint32_t mirrored = next_entry[other]++;
      const auto [there, back] = untroubled_ms(*this, ends[row], ends[other], epoch);
      if (reports[row]) measurements[entry] = sampled(there, world->wide_fault(), ends[row], ends[other]);
      if (reports[other]) measurements[mirrored] = sampled(back, world->wide_fault(), ends[other], ends[row]);
    }
  }
  return measurements;
}

}  // namespace driftway
