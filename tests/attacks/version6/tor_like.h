// A network that is spread as Tor's is, with home lines, jitter and loss. These settings change it:
//
//   ATTACK_SEED, ATTACK_RELAYS   the world, and its size
//   ATTACK_TOWN, ATTACK_LIARS    a latitude and a longitude in tenths of a degree, and how many claim it
//   ATTACK_HOSTS, ATTACK_RTTS    measured routes, as `driftway-audit fit` takes them, in place of drawn ones
#pragma once

#include <map>
#include <numeric>

#include "lab/world/routes.h"
#include "tests/attacks/scenario.h"
#include "tests/attacks/setting.h"

namespace driftway::attacks {

class TorLike {
 public:
  using Place = std::size_t;                                                                  // A site of the routes.
  using Event = std::function<double(std::uint32_t from, std::uint32_t to, double real_ms)>;  // What is reported.

  const std::uint32_t seed;
  const std::uint32_t relays = std::stoul(setting("ATTACK_RELAYS", "2000"));
  const std::uint32_t most_colluders = relays * 15 / 100;
  Dice dice{seed};
  Routes routes;
  Network network{0};

  explicit TorLike(const char* usual_seed = "1") : seed(std::stoul(setting("ATTACK_SEED", usual_seed))) {
    static const auto kMesh = MeshFiles{setting("ATTACK_HOSTS"), setting("ATTACK_RTTS")}.read();
    routes = kMesh ? settle_on(*kMesh, dice) : draw_routes(dice);
    for (Place place = 0; place < places(); ++place) {
      routes.between(place, place) = 0.2F;
      points_.push_back(point_at(routes.sites[place].place.position));
    }
    crowd_.resize(places());
    network.epoch = Epoch{1 + 1000 * seed};
  }

  Place places() const { return routes.sites.size(); }
  double km(Place a, Place b) const { return distance_m(points_[a], points_[b]) / 1000.0; }
  double honest_within(Place centre, double radius_km) const {
    double honest = 0;
    for (Place place = 0; place < places(); ++place) honest += km(centre, place) < radius_km ? crowd_[place] : 0;
    return honest;
  }

  // The site with the quickest routes in the town that is nearest to a position.
  Place best_site_of(Position town) const {
    const auto all = std::views::iota(Place{0}, places());
    const Place nearest =
        std::ranges::min(all, {}, [&](Place place) { return chord_squared(points_[place], point_at(town)); });
    return std::ranges::min(all, {}, [&](Place place) {
      const auto row = std::span(routes.rtt_ms).subspan(place * places(), places());
      return km(place, nearest) < 50 ? std::accumulate(row.begin(), row.end(), 0.0) : HUGE_VAL;
    });
  }

  // The site in a hosting town over 1,050 km from the claim that is least late for the honest, the near ones above all.
  Place host_for(Place claim) {
    for (Place place = is_hosting_town_.size(); place < places(); ++place) {
      is_hosting_town_.push_back(honest_within(place, 50) >= relays / 450.0);
    }
    if (hosts_.contains(claim)) return hosts_[claim];
    std::vector<double> weights(places());
    for (Place place = 0; place < places(); ++place) weights[place] = crowd_[place] / (km(claim, place) + 300);
    return hosts_[claim] = std::ranges::min(std::views::iota(Place{0}, places()), {}, [&](Place host) {
             if (!is_hosting_town_[host] || km(claim, host) <= 1050) return HUGE_VAL;
             double late = 0;
             for (Place place = 0; place < places(); ++place) {
               late += weights[place] * std::max(routes.between(host, place) - routes.between(claim, place), 0.0F);
             }
             return late;
           });
  }

  // Relays are founders until the first epoch is played.
  void add_honest(Place place, bool home) {
    add(place, place, home ? dice.lognormal(7, 0.5) : dice.between(0.05, 0.3));
    ++crowd_[place];
  }
  void add_colluder(Place claim, Place host) {
    add(claim, host, dice.between(0.05, 0.3));
    network.machines.back().colludes = true;
  }
  // By an honest newcomer on the same kind of line.
  void replace(std::uint32_t relay, Place place) {
    network.subjects[relay] = {.claim = routes.sites[place].place};
    hosted_[relay].claim = hosted_[relay].host = place;
  }
  void move_away(std::uint32_t relay) { hosted_[relay].host = host_for(hosted_[relay].claim); }

  // All but the colluders' share.
  Relays add_volunteers(double homes = 0.2) {
    std::vector<double> weights(places());
    std::ranges::transform(routes.sites, weights.begin(), &Site::relays);
    const Lottery lottery(weights);
    while (network.size() < relays - most_colluders) {
      const Place place = lottery.draw(dice);
      add_honest(place, dice.chance(homes));
    }
    return network.all();
  }
  Place busy_place() { return Lottery(crowd_).draw(dice); }

  // Liars answer no sooner than their claims would on such a line, and pairs of them report just that.
  Event imitation(double line_ms) const {
    return [this, line_ms](std::uint32_t from, std::uint32_t to, double real_ms) {
      const int liars = (colludes(from) ? 1 : 0) + (colludes(to) ? 1 : 0);
      const double story_ms =
          routes.between(hosted_[from].claim, hosted_[to].claim) + lines_ms(from, to) + liars * line_ms;
      return liars == 0 ? real_ms : liars == 1 ? std::max(real_ms, story_ms) : story_ms;
    };
  }

  // One epoch, in which a hundredth of the pairs and of the reports are lost. No event speeds up an honest probe.
  void play(const Event& event = {}, const Tamper& tamper = {}) {
    is_launched_ = true;
    network.run(1, [&, hour = Dice{seed, network.epoch.value}](std::uint32_t from, std::uint32_t to, RoundTrip& time) {
      const double real_ms = routes.between(hosted_[from].host, hosted_[to].host) + lines_ms(from, to);
      const double told_ms = event ? event(from, to, real_ms) : real_ms;
      const double jitter_ms = std::min(hour.with(from).with(to).with(0).lognormal(0.1, 2.07), 10.0);
      const double ms = (colludes(from) ? told_ms : std::max(told_ms, real_ms)) + jitter_ms;
      time = RoundTrip::of(Microseconds{std::llround(1000 * ms)});
      if (hour.with(std::min(from, to)).with(std::max(from, to)).chance(0.01)) unanswered(time);
      if (hour.with(from).chance(0.01)) unasked(time);
      if (tamper) tamper(from, to, time);
    });
  }

  Place host_of(std::uint32_t relay) const { return hosted_[relay].host; }
  bool colludes(std::uint32_t relay) const { return network.machines[relay].colludes; }
  double share_verified(Relays some) const { return static_cast<double>(network.verified(some)) / some.size(); }

 private:
  struct Hosted {
    Place claim;
    Place host;
    double line_ms;
  };

  void add(Place claim, Place host, double line_ms) {
    const Claim& place = routes.sites[claim].place;
    network.add(1, place, is_launched_ ? Network::Standing{} : Version::founder(place));
    hosted_.push_back({claim, host, line_ms});
  }
  double lines_ms(std::uint32_t a, std::uint32_t b) const { return hosted_[a].line_ms + hosted_[b].line_ms; }

  std::vector<Point> points_;
  std::vector<double> crowd_;  // By site: the honest, as is the next.
  std::vector<bool> is_hosting_town_;
  std::map<Place, Place> hosts_;  // By claim.
  std::vector<Hosted> hosted_;    // By relay.
  bool is_launched_ = false;
};

}  // namespace driftway::attacks
