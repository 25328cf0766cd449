#include "lab/wide/volunteers.h"

#include <algorithm>

namespace driftway::wide {
namespace {

// A few of the honest name another town than their own.
void volunteer(const Internet& internet, Actor& actor, const Machine& machine, Draws& draws) {
  const Terrain& terrain = internet.terrain();
  actor.settle(machine);
  if (actor.colludes) return;
  if (draws.chance(internet.habits().mistaken)) {
    actor.name(terrain.place(internet.busy_site(draws)));
  } else if (draws.chance(internet.habits().next_town)) {
    const SiteIndex hub = terrain.hubs[machine.site];
    const bool names_the_hub = terrain.km(machine.site, hub) < 250 && draws.chance(0.5);
    actor.name(names_the_hub ? terrain.place(hub)
                             : Claim{machine.place.country, set_aside(machine.place, draws.between(15, 100), draws)});
  }
}

void fill_racks(const Internet& internet, std::span<Actor> actors, double relays, Draws& draws) {
  const double largest = draws.log_between(20, 400);
  while (!actors.empty()) {
    const Machine machine = internet.any_machine(draws);
    double size = 1;
    if (!machine.home && draws.chance(internet.habits().racks)) {
      const double room = 6 + 3 * relays * internet.terrain().share(machine.site);
      size = std::min({2 / std::pow(draws.uniform(), 1.1), largest, room});
    }
    const std::size_t count = std::min(static_cast<std::size_t>(size), actors.size());
    for (Actor& actor : actors.first(count)) volunteer(internet, actor, machine, draws);
    actors = actors.subspan(count);
  }
}

// One honest operator's relays in one town, of any size. They are there from the launch, or join at once or by degrees.
void gather_fleet(const Internet& internet, std::span<Actor> fleet, Draws& draws) {
  const Terrain& terrain = internet.terrain();
  const double power = draws.one_of({0.0, 0.5, 0.8, 1.0, 1.0});
  const SiteIndex site =
      terrain.lottery([&](SiteIndex each) { return std::pow(terrain.share(each), power); }).draw(draws);
  const double new_machines = draws.one_of({0.0, 0.05, 1.0});
  const std::uint32_t joins = draws.chance(0.6) ? 0 : draws.from_to(1, 4);
  const std::uint32_t pace = joins == 0 ? 1 : draws.one_of({1, 1, 4, 12});
  Machine machine = internet.machine_at(site, Line::kHosted, draws);
  for (Actor& actor : fleet) {
    if (draws.chance(new_machines)) machine = internet.machine_at(site, Line::kHosted, draws);
    actor.settle(machine);
    actor.joins = joins + draws.below(pace);
  }
}

// Settles a few of the honest in each of some places that are far from other relays. Returns those who are left.
std::span<Actor> settle_lone_towns(const Internet& internet, std::span<Actor> honest, Draws& draws) {
  const Terrain& terrain = internet.terrain();
  const Lottery lonely = terrain.lottery([&](SiteIndex site) {
    double near = 0;
    for (SiteIndex other = 0; other < terrain.size(); ++other)
      near += terrain.share(other) / (1 + std::pow(terrain.km(site, other) / 400, 4));
    return 1 / (near + 0.003);
  });
  const std::size_t least_left = honest.size() * 3 / 4;
  for (std::uint32_t towns = draws.from_to(4, 25); towns > 0; --towns) {
    const SiteIndex site = lonely.draw(draws);
    const auto size = std::min(static_cast<std::size_t>(draws.log_between(1, 60)), honest.size() - least_left);
    for (Actor& actor : honest.first(size)) {
      actor.settle(
          internet.machine_at(site, draws.chance(internet.habits().homes) ? Line::kHome : Line::kHosted, draws));
    }
    honest = honest.subspan(size);
  }
  return honest;
}

}  // namespace

void enlist(Stage& stage, std::uint32_t relays, std::uint32_t colluders, bool has_lone_towns, Draws& draws,
            Kinds& kinds) {
  stage.cast.resize(relays);
  const std::span<Actor> gang = std::span(stage.cast).first(colluders);
  std::span<Actor> honest = std::span(stage.cast).subspan(colluders);
  for (Actor& actor : gang) actor.colludes = true;
  fill_racks(stage.internet, gang, relays, draws);
  if (draws.chance(0.3)) {
    kinds.emplace_back("fleets");
    for (int left = draws.one_of({1, 1, 2, 4}); left > 0; --left) {
      const auto size = static_cast<std::size_t>(static_cast<double>(honest.size()) * draws.log_between(0.004, 0.2));
      gather_fleet(stage.internet, honest.first(size), draws);
      honest = honest.subspan(size);
    }
  }
  if (has_lone_towns) {
    kinds.emplace_back("lone-towns");
    honest = settle_lone_towns(stage.internet, honest, draws);
  }
  fill_racks(stage.internet, honest, relays, draws);

  // The others are listed at the launch with no standing, or join soon after it.
  const double founders = draws.chance(0.15) ? std::max(draws.log_between(0.06, 0.8), 60.0 / relays) : 1;
  const bool grows = draws.chance(0.4);
  if (founders < 1) kinds.emplace_back("few-founders");
  for (Actor& actor : stage.cast) {
    actor.founder = actor.joins == 0 && draws.chance(founders);
    if (grows && !actor.founder && actor.joins == 0) actor.joins = draws.from_to(1, 3);
  }
}

void renew_the_honest(Stage& stage, double churn, Draws& draws) {
  const Internet& internet = stage.internet;
  const double arrivals = internet.habits().arrivals;
  const double same_machine = draws.chance(0.3 * arrivals) ? 0.97 : arrivals;
  Machine newest = internet.any_machine(draws);
  for (Actor& actor : stage.cast) {
    if (actor.colludes || actor.joins >= stage.epoch) continue;
    if (draws.chance(churn)) {
      if (newest.home || !draws.chance(same_machine)) newest = internet.any_machine(draws);
      volunteer(internet, actor, newest, draws);
      actor.renew();
    } else if (draws.chance(internet.habits().rehomed)) {
      actor.body = internet.machine_at(actor.body.site, actor.body.home ? Line::kHome : Line::kHosted, draws);
    }
  }
}

Turnover draw_turnover(Draws& draws) {
  return {.churn = draws.sometimes(0.5, 0.01, 0.12),
          .succession = draws.sometimes(0.8, 0.03, 0.2),
          .settlements = draws.sometimes(0.7, 0.2, 3)};
}

void turn_over(Stage& stage, const Turnover& turnover, Draws& draws) {
  constexpr double kSmallSite = 12;
  renew_the_honest(stage, turnover.churn, draws);
  const Internet& internet = stage.internet;
  const std::vector<double> crowd = stage.honest_by_site();
  const auto can_leave = [&](const Actor& actor) { return !actor.colludes && actor.joins < stage.epoch; };
  const auto replace = [&](Actor& actor, SiteIndex site, bool at_home) {
    actor.settle(internet.machine_at(site, at_home ? Line::kHome : Line::kHosted, draws));
    actor.renew();
  };
  for (Actor& actor : stage.cast) {
    const bool is_due = crowd[actor.body.site] <= kSmallSite && (actor.founder || draws.chance(0.3));
    if (can_leave(actor) && is_due && draws.chance(turnover.succession))
      replace(actor, actor.body.site, actor.body.home);
  }
  const Lottery vacant = internet.terrain().lottery([&](SiteIndex site) { return crowd[site] == 0 ? 1 : 0; });
  const double groups = turnover.settlements * static_cast<double>(stage.cast.size()) / 1000;
  for (auto left = static_cast<int>(groups + draws.uniform()); left > 0; --left) {
    const SiteIndex site = vacant.draw(draws);
    for (int settlers = draws.one_of({1, 1, 2, 2, 3, 5}); settlers > 0; --settlers) {
      Actor& actor = stage.cast[draws.below(stage.cast.size())];
      if (can_leave(actor) && crowd[actor.body.site] > kSmallSite)
        replace(actor, site, draws.chance(internet.habits().homes));
    }
  }
}

}  // namespace driftway::wide
