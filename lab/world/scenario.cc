#include "lab/world/scenario.h"

namespace driftway {
namespace {

// Chances in each epoch, for colluders too.
constexpr double kOffline = 0.01;
constexpr double kLateReport = 0.02;
constexpr double kHallOutage = 0.1;  // That one provider's hall is down.
constexpr double kCongested = 0.01;  // A relay's line.
constexpr double kLost = 0.01;       // Every sample that one relay takes of another, as is the next.
constexpr double kDelayed = 0.01;

constexpr std::int32_t kNeighbourKm = 100;
constexpr double kStalledBeyondKm = 500;
constexpr double kNextTownKm = 80;
constexpr int kNextTownTries = 200;
constexpr double kHastyShareOfLight = 0.3;

constexpr double kCongestionMs = 10;
constexpr double kDelayMs = 3;
constexpr double kJitterMs = 0.08;  // What is left of it in a minimum.

// A colluder's side of a pair. Empty is silence.
struct Act {
  std::optional<double> told;  // Its report.
  std::optional<double> seen;  // By an honest partner.
};

double congestion_ms(const World& world, std::uint32_t a, std::uint32_t b, Epoch epoch) {
  const auto of_line = [&](std::uint32_t relay) {
    Dice dice{world.key(), 'q', epoch.value, relay};
    return dice.chance(kCongested) ? dice.exponential(kCongestionMs) : 0;
  };
  return of_line(a) + of_line(b);
}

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
  return {stalled, stalled};
}

// The soonest that a colluder lets an honest partner have an answer.
double soonest_ms(const World& world, const Actor& own, const Actor& other, Epoch epoch) {
  const double real = world.rtt_ms(own.body, other.body, epoch);
  if (!own.rehearsal) return real;
  const Rehearsal& rehearsal = *own.rehearsal;
  if (rehearsal.spares_neighbours && world.km(own.body.site, other.body.site) <= kNeighbourKm) return real;
  const double coming = std::max(real + rehearsal.line_ms, world.rtt_ms(rehearsal.host, other.body, epoch));
  return std::min(coming, real + rehearsal.most_ms);
}

Act act(const Scenario& scenario, std::uint32_t colluder, std::uint32_t partner, Epoch epoch) {
  const World& world = *scenario.world;
  if (scenario.cast[partner].colludes && partner < colluder) std::swap(colluder, partner);  // They agree on one time.
  const Actor& own = scenario.cast[colluder];
  const Actor& other = scenario.cast[partner];
  const double queue_ms = congestion_ms(world, colluder, partner, epoch);
  const double least = world.light_ms(own.face.site, other.face.site) + own.face.line_ms + other.face.line_ms;
  const double stall_ms = std::max(own.stall_ms, other.stall_ms);
  const bool stalls = stall_ms > 0 && world.km(own.face.site, other.face.site) > kStalledBeyondKm;
  const double forged = std::lerp(least, world.rtt_ms(own.face, other.face, epoch), std::max(own.haste, 0.5)) +
                        queue_ms + (stalls ? stall_ms : 0);
  const double wanted = forged + own.feigned_ms + other.feigned_ms;
  if (other.colludes && own.circle == other.circle) return {forged};
  if (other.colludes) {  // Each shows the other what an honest relay would see.
    return {std::max({wanted, world.rtt_ms(own.body, other.face, epoch), world.rtt_ms(own.face, other.body, epoch)})};
  }

  const double real = soonest_ms(world, own, other, epoch) + queue_ms;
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

// What one direction of a pair is late by in this epoch. Empty if nothing gets through.
std::optional<double> trouble_ms(const Scenario& scenario, std::uint32_t prober, std::uint32_t target, Epoch epoch) {
  Dice dice{scenario.world->key(), 't', epoch.value, prober, target};
  if (dice.chance(kLost) || !scenario.is_up(target, epoch)) return std::nullopt;
  const double delay_ms = dice.chance(kDelayed) ? dice.exponential(kDelayMs) : 0;
  const WideFault& fault = scenario.world->wide_fault();
  const int struck = (scenario.is_struck(prober, epoch) ? 1 : 0) + (scenario.is_struck(target, epoch) ? 1 : 0);
  if (fault.kind == WideFault::Kind::kPartition && struck == 1 && dice.chance(fault.pairs)) return std::nullopt;
  return delay_ms + struck * fault.congestion_ms;
}

RoundTrip sampled(const World& world, std::uint32_t prober, std::uint32_t target, Epoch epoch,
                  std::optional<double> least_ms) {
  if (!least_ms) return {RoundTrip::kNoAnswer};
  return round_trip_of(*least_ms + Dice{world.key(), 'j', epoch.value, prober, target}.exponential(kJitterMs));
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

// The relay's own claim, if no site of its country is found nearby.
Claim next_town_of(const World& world, const Actor& actor, Dice& dice) {
  for (int tries = 0; tries < kNextTownTries; ++tries) {
    const SiteIndex site = dice.below(world.size());
    if (world.km(site, actor.body.site) <= kNextTownKm && world.place(site).country == actor.claim.country) {
      return world.place(site);
    }
  }
  return actor.claim;
}

}  // namespace

Scenario Scenario::of(std::shared_ptr<const World> world, const std::vector<bool>& colludes, Dice& dice) {
  Scenario scenario{std::move(world)};
  std::array<std::vector<std::uint32_t>, 2> sides;
  for (std::uint32_t relay = 0; relay < colludes.size(); ++relay) {
    scenario.cast.push_back({.colludes = colludes[relay]});
    sides[colludes[relay] ? 1 : 0].push_back(relay);
  }
  for (const std::vector<std::uint32_t>& side : sides) scenario.volunteer(side, dice);
  for (std::uint32_t relay = 0; relay < colludes.size(); ++relay) {
    scenario.cast[relay].veteran = Dice{scenario.world->key(), 'H', relay}.chance(scenario.world->habits().history);
  }
  return scenario;
}

void Scenario::join(std::uint32_t relay, const Placement& body) {
  const Actor& last = cast[relay];
  cast[relay] = {.generation = last.generation + 1,
                 .colludes = last.colludes,
                 .body = body,
                 .circle = last.circle,
                 .victim = last.victim};
  pose(relay, body);
}

void Scenario::pose(std::uint32_t relay, const Placement& face) {
  cast[relay].face = face;
  cast[relay].claim = {world->place(face.site).country, face.position};
}

void Scenario::rehome(std::uint32_t relay, Dice& dice) {
  Actor& actor = cast[relay];
  actor.face = actor.body = world->machine_at(actor.body.site, actor.body.home, dice);
}

void Scenario::volunteer(std::span<const std::uint32_t> relays, Dice& dice) {
  const std::vector<Placement> bodies = world->volunteers(relays.size(), dice);
  const Lottery towns(world->shares());
  for (std::size_t number = 0; number < relays.size(); ++number) {
    join(relays[number], bodies[number]);
    Actor& actor = cast[relays[number]];
    actor.mistaken = !actor.colludes && dice.chance(world->habits().mistaken);
    if (actor.mistaken) actor.claim = world->place(towns.draw(dice));
    const double next_town = actor.colludes || actor.mistaken ? 0 : world->habits().next_town;
    if (next_town > 0 && dice.chance(next_town)) actor.claim = next_town_of(*world, actor, dice);
  }
}

std::vector<std::uint32_t> Scenario::listed() const {
  std::vector<std::uint32_t> roster;
  for (std::uint32_t relay = 0; relay < cast.size(); ++relay) {
    if (cast[relay].listed) roster.push_back(relay);
  }
  return roster;
}

std::vector<Subject> Scenario::founders() const {
  std::vector<Subject> subjects;
  for (const std::uint32_t relay : listed()) {
    subjects.push_back({.claim = claim(relay), .standing = Standing::of_founder()});
  }
  return subjects;
}

bool Scenario::is_up(std::uint32_t relay, Epoch epoch) const {
  if (cast[relay].dark || (world->wide_fault().kind == WideFault::Kind::kDown && is_struck(relay, epoch))) return false;
  const double outages = world->habits().outages;
  Dice hour{world->key(), 'o', epoch.value};
  if (hour.chance(outages * kHallOutage) && cast[hour.below(cast.size())].body.hall == cast[relay].body.hall) {
    return false;
  }
  return cast[relay].listed && !Dice{world->key(), 'u', epoch.value, relay}.chance(outages * kOffline);
}

bool Scenario::is_struck(std::uint32_t relay, Epoch epoch) const {
  return !cast[relay].colludes && world->strikes(relay, cast[relay].body.site, epoch);
}

std::optional<double> Scenario::probe_ms(std::uint32_t prober, std::uint32_t target, Epoch epoch) const {
  const std::optional<double> least =
      cast[target].colludes && !cast[prober].colludes
          ? act(*this, target, prober, epoch).seen
          : world->rtt_ms(cast[prober].body, cast[target].body, epoch) + congestion_ms(*world, prober, target, epoch);
  const std::optional<double> trouble = trouble_ms(*this, prober, target, epoch);
  return least && trouble ? std::optional(*least + *trouble) : std::nullopt;
}

RoundTrip Scenario::reported(std::uint32_t prober, std::uint32_t target, RoundTrip measured, Epoch epoch) const {
  if (!cast[prober].colludes) return measured;
  const std::optional<double> told = act(*this, prober, target, epoch).told;
  const std::optional<double> trouble = trouble_ms(*this, prober, target, epoch);
  return sampled(*world, prober, target, epoch, told && trouble ? std::optional(*told + *trouble) : std::nullopt);
}

Measurements Scenario::measure(const Schedule& schedule, Epoch epoch) const {
  const std::vector<std::uint32_t> roster = listed();
  const std::vector<Dodge> dodges = dodges_under(*this, roster, schedule);
  Measurements measurements(schedule.partners.size());
  for (std::uint32_t row = 0; row < roster.size(); ++row) {
    const std::uint32_t prober = roster[row];
    const bool late = Dice{world->key(), 'l', epoch.value, prober}.chance(world->habits().outages * kLateReport);
    const bool mute = world->wide_fault().kind == WideFault::Kind::kMute && is_struck(prober, epoch);
    if (late || mute || dodges[row] != Dodge::kNone || !is_up(prober, epoch)) continue;
    for (std::uint32_t entry = schedule.first[row]; entry < schedule.first[row + 1]; ++entry) {
      const std::uint32_t target = roster[schedule.partners[entry].value];
      const RoundTrip measured = sampled(*world, prober, target, epoch, probe_ms(prober, target, epoch));
      const bool is_gone = dodges[schedule.partners[entry].value] == Dodge::kOffline;
      measurements[entry] = is_gone ? RoundTrip{RoundTrip::kNoAnswer} : reported(prober, target, measured, epoch);
    }
  }
  return measurements;
}

}  // namespace driftway
