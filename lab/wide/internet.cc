#include "lab/wide/internet.h"

#include <algorithm>
#include <bit>

#include "geo/sphere.h"

namespace driftway::wide {
namespace {

constexpr std::uint32_t kHostingHalls = 60;  // At one site, as is the next.
constexpr std::uint32_t kHomeHalls = 4;
constexpr double kKmInDegree = 111;
constexpr double kLongRouteKm = 300;

// Keeps apart the values that are derived from one key.
enum Topic : std::uint8_t {
  kHall,
  kHabit,
  kMachineHour,
  kHallHour,
  kHallSpell,
  kCountrySpell,
  kStruck,
  kFilter,
  kHole
};

Habits draw_habits(bool is_plain, Draws& draws, Kinds& kinds) {
  if (is_plain || draws.chance(0.1)) {
    kinds.emplace_back("quiet-internet");
    return {.homes = draws.sometimes(0.4, 0.05, 0.3),
            .hosted_ms = draws.log_between(0.01, 0.3),
            .first_hall = draws.log_between(0.02, 0.5),
            .route_spread = draws.sometimes(0.3, 0.1, 0.4),
            .machine_spread = draws.sometimes(0.5, 0.15, 0.55),
            .jitter_ms = draws.sometimes(0.5, 0.03, 0.5),
            .loss = draws.sometimes(0.5, 0.002, 0.02),
            .unfiled = draws.sometimes(0.5, 0.003, 0.02)};
  }
  return {.homes = draws.chance(0.08) ? 0 : draws.between(0.08, 0.34),
          .home_ms = draws.log_between(3.5, 20),
          .home_spread = draws.between(0.3, 0.8),
          .fibre = draws.between(0, 0.6),
          .hauled = draws.sometimes(0.5, 0.05, 0.6),
          .tunnelled = draws.sometimes(0.5, 0.003, 0.03),
          .hosted_ms = draws.log_between(0.08, 1.2),
          .hosted_spread = draws.between(0.3, 1),
          .slow_halls = draws.sometimes(0.5, 0.005, 0.06),
          .first_hall = draws.log_between(0.06, 0.7),
          .scatter_km = draws.one_of({0.0, 5.0, 10.0, 20.0, 35.0}),
          .hall_spread = draws.sometimes(0.7, 0.03, 0.22),
          .route_spread = draws.sometimes(0.85, 0.04, 0.35),
          .machine_spread = draws.sometimes(0.4, 0.02, 0.2),
          .machine_ms = draws.sometimes(0.4, 0.1, 2),
          .detours = draws.sometimes(0.9, 0.015, 0.5),
          .transit = draws.sometimes(0.5, 0.01, 0.12),
          .plain_detours = draws.uniform(),
          .rerouted = draws.sometimes(0.8, 0.004, 0.12),
          .rough = draws.sometimes(0.85, 0.01, 0.25),
          .rough_ms = draws.log_between(1, 12),
          .evening = draws.sometimes(0.7, 0.1, 0.9),
          .evening_ms = draws.log_between(1, 14),
          .busy = draws.sometimes(0.8, 0.002, 0.04),
          .busy_ms = draws.log_between(3, 50),
          .slow_providers = draws.sometimes(0.7, 0.005, 0.1),
          .slow_countries = draws.sometimes(0.5, 0.005, 0.06),
          .spell_epochs = draws.from_to(1, 10),
          .jitter_ms = draws.log_between(0.03, 1.2),
          .skew = draws.sometimes(0.4, 0.005, 0.08),
          .one_way = draws.sometimes(0.5, 0.003, 0.08),
          .loss = draws.sometimes(0.9, 0.002, 0.05),
          .hurried = draws.sometimes(0.3, 0.005, 1),
          .loses_both_ways = draws.chance(0.5),
          .firewalled = draws.sometimes(0.7, 0.004, 0.07),
          .most_filtered = draws.log_between(0.15, 0.85),
          .filters_both_ways = draws.chance(0.5),
          .filtering_countries = draws.sometimes(0.2, 0.01, 0.06),
          .holes = draws.sometimes(0.2, 0.003, 0.08),
          .racks = draws.sometimes(0.8, 0.002, 0.12),
          .next_town = draws.sometimes(0.6, 0.005, 0.15),
          .mistaken = draws.sometimes(0.4, 0.001, 0.01),
          .churn = draws.sometimes(0.9, 0.001, 0.03),
          .arrivals = draws.sometimes(0.4, 0.05, 0.5),
          .rehomed = draws.sometimes(0.4, 0.0005, 0.005),
          .offline = draws.sometimes(0.9, 0.003, 0.04),
          .unfiled = draws.sometimes(0.85, 0.003, 0.05)};
}

}  // namespace

Internet::Internet(const Routes* mesh, bool is_plain, Draws& draws, Kinds& kinds)
    : key_(draws.next()),
      terrain_(draw_terrain(mesh, is_plain, draws, kinds)),
      habits_(draw_habits(is_plain, draws, kinds)),
      hosted_sites_(terrain_.lottery([&](SiteIndex site) { return terrain_.share(site); })),
      home_sites_(terrain_.lottery(
          [&, power = draws.between(0.3, 1)](SiteIndex site) { return std::pow(terrain_.share(site), power); })) {}

Machine Internet::machine_at(SiteIndex site, Line line, Draws& draws) const {
  Machine machine{.id = static_cast<std::uint32_t>(draws.next()),
                  .site = site,
                  .outlet = site,
                  .place = terrain_.place(site),
                  .home = line == Line::kHome};
  std::uint32_t provider = 0;
  while (provider + 1 < kHostingHalls && !draws.chance(habits_.first_hall)) ++provider;
  if (machine.home) provider = kHostingHalls + draws.below(kHomeHalls);
  machine.hall = site * (kHostingHalls + kHomeHalls) + provider;

  const Luck hall(key_, kHall, machine.hall);
  const Luck uplink(hall.key(), 0);
  const bool is_picked = line == Line::kPicked;
  machine.stretch = std::exp(habits_.hall_spread * (is_picked ? -std::abs(hall.normal(0)) / 2 : hall.normal(0)));
  machine.detours = habits_.detours * hall.exponential(1) * (is_picked ? 0.2 : 0.5);
  if (!is_picked && uplink.uniform(2) < habits_.transit) machine.detours = 0.5 + 0.4 * uplink.uniform(3);
  if (machine.home) {
    machine.line_ms =
        draws.chance(habits_.fibre) ? draws.lognormal(2.5, 0.5) : draws.lognormal(habits_.home_ms, habits_.home_spread);
    if (hall.uniform(2) < habits_.hauled) machine.outlet = terrain_.hubs[site];
  } else {
    machine.line_ms = draws.lognormal(habits_.hosted_ms, habits_.hosted_spread) * (is_picked ? 0.4 : 1);
    if (!is_picked && uplink.uniform(0) < habits_.slow_halls) machine.line_ms += 4 * std::exp(0.8 * uplink.normal(1));
    if (!is_picked && hall.uniform(2) < habits_.tunnelled) machine.outlet = terrain_.exchanges[site];
  }
  if (machine.outlet != site) {
    machine.tail_ms =
        std::min(terrain_.route_ms(site, machine.outlet), 1 + 1.7 * terrain_.light_ms(site, machine.outlet));
  }

  const double scatter_km = habits_.scatter_km * (machine.home ? 1.2 : hall.uniform(3) < 0.5 ? 0 : 0.45);
  if (scatter_km > 0) machine.place.position = nudged(machine.place, scatter_km / kKmInDegree, draws);
  machine.line_ms += distance(machine.place.position, terrain_.place(site).position).value / 90.0;
  if (!is_picked && draws.chance(habits_.firewalled)) machine.filtered = draws.between(0.02, habits_.most_filtered);
  machine.loss = draws.exponential(habits_.loss * (machine.home ? 1 : 0.5));
  return machine;
}

Machine Internet::any_machine(Draws& draws) const {
  if (draws.chance(habits_.homes)) return machine_at(home_sites_.draw(draws), Line::kHome, draws);
  return machine_at(busy_site(draws), Line::kHosted, draws);
}

void Internet::set_hour(Machine& machine, Owner owner, std::uint32_t epoch) const {
  const std::uint32_t country = key_of(machine.place.country);
  const Luck own(key_, kMachineHour, machine.id, epoch);
  const Luck hall(key_, kHallHour, machine.hall, epoch);
  const Luck provider(key_, kHallSpell, machine.hall, (epoch + machine.hall) / habits_.spell_epochs);
  const Luck abroad(key_, kCountrySpell, country, (epoch + country) / habits_.spell_epochs);
  const std::uint64_t local_hour = (key_ % 24 + epoch + (machine.place.position.longitude_tenths + 1800) / 150) % 24;

  Machine::Hour hour{.provider_share = 1.4 * provider.uniform(2)};
  if (own.uniform(0) < habits_.busy) hour.busy_ms += habits_.busy_ms * own.exponential(1);
  if (hall.uniform(0) < habits_.busy / 4) hour.busy_ms += habits_.busy_ms * hall.exponential(1);
  if (machine.home) hour.busy_ms += habits_.jitter_ms * own.exponential(2);
  if (machine.home && local_hour >= 18 && Luck(key_, kHabit, machine.id).uniform(0) < habits_.evening) {
    hour.busy_ms += habits_.evening_ms * own.exponential(3);
  }
  if (provider.uniform(0) < habits_.slow_providers) hour.provider_ms = 7 * std::exp(0.8 * provider.normal(1));
  if (abroad.uniform(0) < habits_.slow_countries) hour.abroad_ms = 20 * std::exp(0.8 * abroad.normal(1));

  for (std::size_t number = 0; number < troubles_.size(); ++number) {
    const Trouble& trouble = troubles_[number];
    if (epoch < trouble.from || epoch >= trouble.until || !trouble.region[machine.site]) continue;
    if (trouble.victims == Trouble::Victims::kHonest && owner != Owner::kHonest) continue;
    if (trouble.victims == Trouble::Victims::kFeigned && owner != Owner::kNobody) continue;
    const Luck luck(key_, kStruck, number, trouble.grain == Trouble::Grain::kProvider ? machine.hall : machine.id,
                    trouble.grain == Trouble::Grain::kMachineAndHour ? epoch : 0);
    if (luck.uniform(0) < trouble.share) hour.troubles |= 1U << number;
  }
  machine.hour = hour;
}

bool Internet::suffers(const Machine& machine, Trouble::Effect effect) const {
  for (std::uint32_t left = machine.hour.troubles; left != 0; left &= left - 1) {
    if (troubles_[std::countr_zero(left)].effect == effect) return true;
  }
  return false;
}

// Between their outlets.
double Internet::path_ms(const Machine& a, const Machine& b, std::uint32_t epoch) const {
  const Luck halls(key_, key_of_pair(a.hall, b.hall));
  const Luck route(halls.key(), halls.uniform(0) + epoch * habits_.rerouted);
  const Luck hour(~halls.key(), epoch);
  const Luck machines(~key_, key_of_pair(a.id, b.id));
  const double light = terrain_.light_ms(a.outlet, b.outlet);
  const double luck = std::exp(habits_.route_spread * route.normal(0) + habits_.machine_spread * machines.normal(0));
  double ms = light + (terrain_.route_ms(a.outlet, b.outlet) - light) * (a.stretch * b.stretch) * luck;
  if (route.uniform(1) < a.detours + b.detours) {
    const SiteIndex exchange = terrain_.exchanges[(route.uniform(2) < 0.5) == (a.hall < b.hall) ? a.site : b.site];
    ms = route.uniform(3) < habits_.plain_detours
             ? ms + (2 + 10 * route.exponential(4)) * (1 + light / 40)
             : std::max(ms, terrain_.route_ms(a.outlet, exchange) + terrain_.route_ms(b.outlet, exchange));
  }
  if (hour.uniform(0) < habits_.rough) ms += habits_.rough_ms * hour.exponential(1) * std::clamp(ms / 20, 0.1, 2.0);
  return ms + habits_.machine_ms * machines.exponential(1);
}

double Internet::troubled_ms(const Machine& a, const Machine& b, double path_ms) const {
  const double light = terrain_.light_ms(a.outlet, b.outlet);
  for (std::uint32_t left = a.hour.troubles | b.hour.troubles; left != 0; left &= left - 1) {
    const int number = std::countr_zero(left);
    const Trouble& trouble = troubles_[number];
    const bool strikes_both = ((a.hour.troubles & b.hour.troubles) >> number & 1) != 0;
    const auto party = [&](const Machine& end) { return Luck(key_, kStruck, number, end.hall).uniform(1) < 0.5; };
    if (trouble.effect == Trouble::Effect::kCutOff && !strikes_both) return kSilence;
    if (trouble.effect == Trouble::Effect::kSlowLines) path_ms += trouble.added_ms * (strikes_both ? 2 : 1);
    const bool changes =
        (trouble.effect == Trouble::Effect::kRerouted && !strikes_both) ||
        (trouble.effect == Trouble::Effect::kCongested && strikes_both && terrain_.km(a.site, b.site) > kLongRouteKm) ||
        (trouble.effect == Trouble::Effect::kRift && strikes_both && party(a) != party(b));
    if (changes && Luck(key_, kStruck, number, key_of_pair(a.hall, b.hall)).uniform(2) < trouble.pairs) {
      path_ms = light + std::max(path_ms - light, 0.0) * trouble.stretch + trouble.added_ms;
    }
  }
  return path_ms;
}

double Internet::rtt_ms(const Machine& a, const Machine& b, std::uint32_t epoch) const {
  constexpr double kWithinHallMs = 0.05;
  const bool share_a_hall = a.hall == b.hall && !a.home;
  const auto end_ms = [&](const Machine& end, const Machine& other) {
    double ms = end.line_ms + end.hour.busy_ms;
    if (share_a_hall) return ms;
    if (end.hour.provider_ms > 0 && Luck(key_, end.hall, other.site).uniform(0) < end.hour.provider_share) {
      ms += end.hour.provider_ms;
    }
    return ms + end.tail_ms + (end.place.country == other.place.country ? 0 : end.hour.abroad_ms);
  };
  const double path = share_a_hall ? kWithinHallMs : path_ms(a, b, epoch);
  return end_ms(a, b) + end_ms(b, a) + ((a.hour.troubles | b.hour.troubles) == 0 ? path : troubled_ms(a, b, path));
}

double Internet::blocked_share(const Machine& a, const Machine& b) const {
  if (habits_.holes > 0 && a.site != b.site &&
      Luck(key_, kHole, key_of_pair(a.site, b.site)).uniform(0) < habits_.holes) {
    return 1;
  }
  const auto at_border = [&](const Machine& end) {
    const Luck country(key_, kFilter, key_of(end.place.country));
    return country.uniform(0) < habits_.filtering_countries ? 0.6 * country.uniform(1) : 0;
  };
  const bool may_filter = habits_.filtering_countries > 0 && a.place.country != b.place.country;
  return a.filtered + b.filtered + (may_filter ? at_border(a) + at_border(b) : 0);
}

}  // namespace driftway::wide
