// Machines, and the least round trip between two of them in one hour.
#pragma once

#include <limits>

#include "lab/wide/troubles.h"

namespace driftway::wide {

inline constexpr double kSilence = std::numeric_limits<double>::infinity();  // As a round trip.

// How one world's providers, lines and operators behave. Shares and chances are of each epoch, where that can apply.
// The ranges are assumptions, and wider than any real network's.
struct Habits {
  // Lines.
  double homes = 0;
  double home_ms = 7;
  double home_spread = 0.5;
  double fibre = 0;      // Of the homes, those on a quick line.
  double hauled = 0;     // Of the homes' providers, those whose traffic leaves at the country's hub.
  double tunnelled = 0;  // Of the others, those whose traffic leaves at an exchange elsewhere.
  double hosted_ms = 0.05;
  double hosted_spread = 0.3;
  double slow_halls = 0;
  double first_hall = 0.3;  // The share of a site's largest provider.
  double scatter_km = 0;

  // Routes. A spread is of the logarithm of their excess over light.
  double hall_spread = 0;
  double route_spread = 0;    // Between two providers.
  double machine_spread = 0;  // Between two machines, as is the next.
  double machine_ms = 0;
  double detours = 0;
  double transit = 0;        // The share of the halls that reach most others by a detour.
  double plain_detours = 0;  // Of those, the ones that add a delay and lead through no exchange.
  double rerouted = 0;
  double rough = 0;  // Routes that are slower for an hour.
  double rough_ms = 0;

  // Hours.
  double evening = 0;  // Of the homes, those that are slow from six to midnight.
  double evening_ms = 0;
  double busy = 0;
  double busy_ms = 0;
  double slow_providers = 0;
  double slow_countries = 0;
  std::uint32_t spell_epochs = 1;  // How long either stays slow.

  // Probes.
  double jitter_ms = 0;
  double skew = 0;     // By how much two ends differ for good.
  double one_way = 0;  // Pairs in which one end finds a rough hour.
  double loss = 0;
  double hurried = 0;  // Relays that run out of time, and leave some partners unasked.
  bool loses_both_ways = false;
  double firewalled = 0;
  double most_filtered = 0;  // Of a firewalled machine's partners.
  bool filters_both_ways = false;
  double filtering_countries = 0;
  double holes = 0;  // Pairs of sites with no route.

  // Operators.
  double racks = 0;
  double next_town = 0;  // Those who name a town nearby.
  double mistaken = 0;   // Those who name any.
  double churn = 0;
  double arrivals = 0;  // Newcomers who share a machine with the last.
  double rehomed = 0;   // Those who change provider under the same key.
  double offline = 0;
  double unfiled = 0;
};

enum class Line : std::uint8_t { kHome, kHosted, kPicked };  // An attacker picks a host with good routes.

struct Machine {
  struct Hour {
    double busy_ms = 0;
    double provider_ms = 0;
    double provider_share = 0;  // Of the sites, those toward which its provider is slow.
    double abroad_ms = 0;
    std::uint32_t troubles = 0;  // One bit for each that strikes it.
  };

  std::uint32_t id = 0;
  std::uint32_t hall = 0;  // One provider at one site.
  SiteIndex site = 0;
  SiteIndex outlet = 0;  // Where its traffic leaves its provider.
  Claim place;
  bool home = false;
  double line_ms = 0;
  double tail_ms = 0;  // To its outlet.
  double stretch = 1;  // Of its routes' excess over light.
  double detours = 0;
  double filtered = 0;  // The share of partners that its firewall drops.
  double loss = 0;
  Hour hour;
};

enum class Owner : std::uint8_t { kHonest, kColluder, kNobody };  // Nobody owns the machine that a liar imitates.

class Internet {
 public:
  Internet(const Routes* mesh, bool is_plain, Draws& draws, Kinds& kinds);  // A plain one has hardly any noise.

  const Terrain& terrain() const { return terrain_; }
  const Habits& habits() const { return habits_; }
  void add(Trouble trouble) { troubles_.push_back(std::move(trouble)); }  // At most 32.

  SiteIndex busy_site(Draws& draws) const { return hosted_sites_.draw(draws); }
  Machine machine_at(SiteIndex site, Line line, Draws& draws) const;
  Machine any_machine(Draws& draws) const;

  // The rest tell of the epoch for which the machines were last given their hour.
  void set_hour(Machine& machine, Owner owner, std::uint32_t epoch) const;
  bool suffers(const Machine& machine, Trouble::Effect effect) const;
  double rtt_ms(const Machine& a, const Machine& b, std::uint32_t epoch) const;  // Symmetric.

  // The share of such pairs that firewalls, filtering countries or missing routes keep apart for good.
  double blocked_share(const Machine& a, const Machine& b) const;

 private:
  double path_ms(const Machine& a, const Machine& b, std::uint32_t epoch) const;
  double troubled_ms(const Machine& a, const Machine& b, double path_ms) const;

  std::uint64_t key_;
  Terrain terrain_;
  Habits habits_;
  Lottery hosted_sites_;
  Lottery home_sites_;
  std::vector<Trouble> troubles_;
};

}  // namespace driftway::wide
