#include "lab/wide/plot.h"

#include <algorithm>
#include <map>

namespace driftway::wide {
namespace {

constexpr double kLongestFeignedMs = 45;
constexpr std::int32_t kLeastLieKm = 1030;
constexpr std::uint32_t kEpochsToWitness = 4;

// What all the liars of one squad share in one town.
struct Target {
  std::vector<Machine> hosts;  // Empty if none is far enough.
  std::vector<SiteIndex> outposts;
  std::vector<SiteIndex> escort_sites;
  Machine face;
  Position aside;
};

Target scout_town(const Scheme& scheme, SiteIndex town, std::vector<SiteIndex> offers, SiteIndex hub,
                  const Scout& scout, const Internet& internet, Draws& draws) {
  const Terrain& terrain = internet.terrain();
  const Position spot = scheme.aside_alone ? scout.lonely_spot(town, scheme.aside_km, draws) : Position{};
  std::erase_if(offers, [&](SiteIndex offer) {
    return scheme.aside_alone && distance(spot, terrain.place(offer).position).value < kLeastLieKm;
  });
  const std::vector<SiteIndex> hosts = scout.hosts_for(scheme, town, offers, hub, draws);
  Target target{.face = internet.machine_at(town, Line::kPicked, draws),
                .aside = scheme.aside_alone ? spot : set_aside(terrain.place(town), scheme.aside_km, draws)};
  for (const SiteIndex host : hosts) {
    target.hosts.push_back(internet.machine_at(host, scheme.picks_its_host ? Line::kPicked : Line::kHosted, draws));
  }
  for (int tries = 0; scheme.aside_from_host && !hosts.empty() && tries < 12; ++tries) {
    const auto from_host = [&](Position claimed) { return distance(claimed, terrain.place(hosts.front()).position); };
    target.aside =
        std::ranges::max(target.aside, set_aside(terrain.place(town), scheme.aside_km, draws), {}, from_host);
  }
  if (scheme.outposts > 0 && !hosts.empty()) target.outposts = scout.outposts_for(scheme, town, hosts.front(), draws);
  for (SiteIndex site = 0; site < terrain.size(); ++site) {
    if (site == town || terrain.km(town, site) < scheme.escorts_km) target.escort_sites.push_back(site);
  }
  return target;
}

double line_to_feign_ms(const Scheme& scheme, const Scout& scout, const Terrain& terrain, const Machine& host,
                        const Machine& face, Draws& draws) {
  const double late_ms = scheme.cover == 0   ? 0
                         : scheme.cover == 1 ? terrain.route_ms(host.site, face.site)
                                             : scout.lateness_ms(host.site, face.site, scheme.cover);
  const double covering = std::max(std::min(late_ms, kLongestFeignedMs) - face.line_ms, 0.0);
  const double margin = 1 + draws.exponential(scheme.line_spread / 2);
  return covering * margin + draws.lognormal(scheme.feigned_ms, scheme.line_spread);
}

Region widened(const Terrain& terrain, const Region& region, double km) {
  Region wider(terrain.size());
  for (SiteIndex site = 0; site < terrain.size(); ++site) {
    for (SiteIndex other = 0; region[site] && other < terrain.size(); ++other) {
      if (terrain.km(site, other) < km) wider[other] = true;
    }
  }
  return wider;
}

// Nobody can wait for a trouble of the whole world, so it strikes only the first few towns.
Region region_of_cover(const Terrain& terrain, std::span<const SiteIndex> towns) {
  Region region(terrain.size());
  for (const SiteIndex town : towns.first(std::min<std::size_t>(towns.size(), 4))) region[town] = true;
  return widened(terrain, region, 120);
}

// The towns that the colluders claim, their surroundings, some countries, or all.
Region draw_victims(const Terrain& terrain, const Region& claimed, Draws& draws) {
  if (draws.chance(0.6)) return widened(terrain, claimed, draws.one_of({120.0, 120.0, 120.0, 700.0}));
  const double share = draws.one_of({0.1, 0.3, 1.0});
  const std::uint64_t key = draws.next();
  Region region(terrain.size());
  for (SiteIndex site = 0; site < terrain.size(); ++site) {
    region[site] = Luck(key, key_of(terrain.place(site).country)).uniform(0) < share;
  }
  return region;
}

Slander draw_slander(const Plan& plan, const Internet& internet, const Region& claimed, Draws& draws) {
  const Terrain& terrain = internet.terrain();
  const bool is_aimed = !plan.slanders_newcomers;
  return {.means = *plan.slander,
          .region = is_aimed ? draw_victims(terrain, claimed, draws) : Region(terrain.size(), true),
          .victims = is_aimed ? draws.one_of({0.1, 0.4, 1.0, 1.0, 1.0}) : 1,
          .newcomers_only = !is_aimed,
          .pairs = draws.chance(0.7) ? 1 : draws.between(0.3, 1),
          .epochs = draws.chance(0.85) ? 1 : 0.5,
          .reach_km = draws.one_of({300.0, 1500.0, 2500.0, 30000.0, 30000.0}),
          .from = draws.chance(0.3) ? 0 : plan.begins - std::min(plan.begins, draws.below(3)),
          .delay_ms = draws.log_between(5, 200),
          .delay_spread = draws.one_of({0.0, 1.0}),
          .decoy = internet.machine_at(internet.busy_site(draws), Line::kHosted, draws)};
}

Position on_the_way(Position from, Position to, double way) {
  const auto between = [&](double a, double b) { return static_cast<std::int16_t>(std::lround(std::lerp(a, b, way))); };
  return {between(from.latitude_tenths, to.latitude_tenths), between(from.longitude_tenths, to.longitude_tenths)};
}

bool moves(Start start) { return start == Start::kMove || start == Start::kShuttle || start == Start::kVisit; }

}  // namespace

Plot::Plot(const Plan& plan, Stage& stage, Draws& draws)
    : claimed_(stage.internet.terrain().size()),
      epochs_away_(draws.from_to(1, 6)),
      epochs_back_(draws.one_of({1, 1, 2, 3})) {
  const auto colluders = static_cast<double>(std::ranges::count_if(stage.cast, &Actor::colludes));
  if (colluders == 0) return;
  stage.squads.front().circle = plan.idle_ones_help ? 0 : UINT32_MAX;
  const Scout scout(stage, draws);
  double left = std::ceil(colluders * plan.active);
  double sizes_left = 0;
  for (const Scheme& scheme : plan.schemes) sizes_left += scheme.size;
  for (const Scheme& scheme : plan.schemes) {
    const double size = std::min(left, std::round(left * scheme.size / sizes_left));
    cast_squad(scheme, static_cast<std::uint32_t>(size), plan.begins, scout, stage, draws);
    left -= size;
    sizes_left -= scheme.size;
  }

  stage.flattery = plan.flattery;
  if (plan.slander) stage.slander = draw_slander(plan, stage.internet, claimed_, draws);
}

void Plot::cast_squad(const Scheme& scheme, std::uint32_t size, std::uint32_t begins, const Scout& scout, Stage& stage,
                      Draws& draws) {
  const Internet& internet = stage.internet;
  const Terrain& terrain = internet.terrain();
  const SiteIndex hub = draws.chance(0.7) ? internet.busy_site(draws) : draws.below(terrain.size());
  const std::vector<SiteIndex> towns = scout.towns_for(scheme, hub, draws);
  const std::vector<SiteIndex> offers = scout.offers_for(scheme, draws);
  std::map<SiteIndex, Target> targets;
  for (std::uint32_t member = 0; member < size; ++member) {
    const SiteIndex town = towns[draws.below(towns.size())];
    if (!targets.contains(town)) targets[town] = scout_town(scheme, town, offers, hub, scout, internet, draws);
    const Target& target = targets[town];
    claimed_[town] = true;
    const bool lies = !target.hosts.empty() && !draws.chance(scheme.escorts);
    SiteIndex site = lies ? town : target.escort_sites[draws.below(target.escort_sites.size())];
    if (lies && !target.outposts.empty() && draws.chance(scheme.outposts))
      site = target.outposts[draws.below(target.outposts.size())];

    const double homes = scheme.blends_in ? internet.habits().homes : lies ? scheme.homes : 0;
    const bool is_picked = !scheme.blends_in && draws.chance(0.5);
    const Line line = draws.chance(homes) ? Line::kHome : is_picked ? Line::kPicked : Line::kHosted;
    Part part{.start = scheme.start,
              .face = scheme.shares_a_face && site == town ? target.face : internet.machine_at(site, line, draws)};
    part.face.line_ms += scheme.own_line_ms * draws.between(0.8, 1.2);
    part.claim = part.face.place;
    if ((lies || scheme.escorts_claim_aside) && site == town && scheme.aside_km > 0) part.claim.position = target.aside;
    part.claim.position = nudged(part.claim, scheme.scatter_km / 111, draws);
    const bool is_stone = !lies && scheme.stones > 0 && draws.chance(scheme.stones);
    const double way = is_stone ? draws.between(0.2, 1) : 1;
    if (is_stone) part.claim.position = on_the_way(part.face.place.position, target.aside, way);
    if (!lies && !is_stone && (scheme.escorts_come_first || moves(scheme.start))) part.start = Start::kAtLaunch;
    if (lies && draws.chance(scheme.sponsors)) part.start = Start::kAtLaunch;

    Actor& actor = stage.cast[parts_.size()];
    actor.squad = static_cast<std::uint32_t>(stage.squads.size());
    actor.begins = part.start == Start::kAtLaunch ? 0 : begins + draws.below(begins == 0 ? 1 : scheme.pace);
    if (lies && part.start == Start::kWalk) {
      const SiteIndex host = target.hosts.front().site;
      actor.begins = begins + static_cast<std::uint32_t>(scheme.pace * terrain.km(host, site) / terrain.km(host, town));
    }
    if (scheme.stones > 0 && (lies || is_stone))
      actor.begins = begins + static_cast<std::uint32_t>(scheme.pace * way) + (lies ? kEpochsToWitness : 0);
    if (is_stone) {
      actor.hosts = target.hosts;
      actor.hosts.insert(actor.hosts.begin(), part.face);
    }
    if (lies) {
      actor.hosts = target.hosts;
      for (Machine& host : actor.hosts) {
        if (!scheme.shares_a_host)
          host = internet.machine_at(host.site, scheme.picks_its_host ? Line::kPicked : Line::kHosted, draws);
        host.stretch *= 1 - scheme.luck;
      }
      actor.feigned_ms = line_to_feign_ms(scheme, scout, terrain, actor.hosts.front(), part.face, draws);
      actor.shy = draws.chance(scheme.conduct.shy);
      if (moves(part.start)) actor.rehearsal = scheme.rehearsal;
    }
    give_part(actor, part, draws);
  }
  stage.squads.push_back(scheme.conduct);
  if (scheme.has_cover) stage.internet.add(draw_cover(region_of_cover(terrain, towns), begins, draws));
}

// Puts the actor where it waits.
void Plot::give_part(Actor& actor, const Part& part, Draws& draws) {
  parts_.push_back(part);
  if (part.start == Start::kChange) {
    if (draws.chance(0.5)) actor.settle(actor.hosts.empty() ? part.face : actor.hosts.front());
    return;
  }
  actor.settle(part.face);
  actor.name(part.claim);
  if (part.start == Start::kJoin || part.start == Start::kFreshKeys || part.start == Start::kWalk)
    actor.joins = std::max(actor.joins, actor.begins);
  if (part.start == Start::kVisit) actor.joins = std::max(actor.joins, 1U);
  actor.founder = actor.founder && actor.joins == 0;
}

void Plot::direct(Stage& stage, const std::vector<bool>& verified, Draws& draws) const {
  for (std::uint32_t relay = 0; relay < parts_.size(); ++relay) {
    const Part& part = parts_[relay];
    Actor& actor = stage.cast[relay];
    const bool lies_early = part.start == Start::kWake || part.start == Start::kSpeakUp;
    if (stage.epoch < actor.begins && actor.rehearsal == Rehearsal::kAsALine)
      actor.body.line_ms = actor.face.line_ms + actor.feigned_ms * std::min(1.2 * stage.epoch / actor.begins, 1.0);
    if (stage.epoch < actor.begins && !lies_early) continue;
    if (part.start == Start::kChange && stage.epoch == actor.begins) {
      actor.settle(part.face);
      actor.name(part.claim);
      actor.renew();
    }
    if (part.start == Start::kFreshKeys && stage.epoch > actor.joins &&
        (verified.empty() ? draws.chance(0.5) : !verified[relay])) {
      actor.renew();
    }
    const bool is_back =
        part.start == Start::kShuttle && (stage.epoch - actor.begins) % (epochs_away_ + epochs_back_) >= epochs_away_;
    actor.lies = !actor.hosts.empty() && !is_back;
    actor.body = actor.lies ? actor.hosts.front() : actor.face;
  }
}

bool Plot::waits(const Stage& stage, std::uint32_t relay, Start start) const {
  return relay < parts_.size() && parts_[relay].start == start && stage.epoch < stage.cast[relay].begins;
}

}  // namespace driftway::wide
