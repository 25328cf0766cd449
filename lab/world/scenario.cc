#include "lab/world/scenario.h"

namespace driftway {
namespace {

// Chances in each epoch, for colluders too.
constexpr double kOffline = 0.01;
constexpr double kHallOutage = 0.1;  // That one provider's hall is down.

constexpr double kNextTownKm = 80;
constexpr int kNextTownTries = 200;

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

std::vector<rule4::Subject> Scenario::founders() const {
  std::vector<rule4::Subject> subjects;
  for (const std::uint32_t relay : listed()) {
    subjects.push_back({.claim = claim(relay), .standing = rule4::Standing::of_founder()});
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

}  // namespace driftway
