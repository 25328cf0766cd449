#include "lab/world/aims.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "files/claim_csv.h"

namespace driftway {
namespace {

using Odds = std::vector<double>;  // By site.

constexpr double kCrowdKm = 300;
constexpr double kRingFromKm = 100;
constexpr double kFewestInTarget = 5;  // Honest relays of a country that is worth claiming.
constexpr double kFewestInProven = 30;
constexpr std::size_t kLoneliest = 80;

class Planner {
 public:
  Planner(const World& world, const Odds& crowd, Hideouts& hideouts, Choices& choices, Dice& dice)
      : world_(world),
        crowd_(crowd),
        hideouts_(hideouts),
        choices_(choices),
        dice_(dice),
        honest_(std::reduce(crowd.begin(), crowd.end())),
        neighbours_(world.size()) {
    for (SiteIndex site = 0; site < world.size(); ++site) {
      if (crowd[site] == 0) continue;
      in_country_[country(site)] += crowd[site];
      for (SiteIndex other = 0; other < world.size(); ++other) {
        if (world.km(site, other) < kCrowdKm) neighbours_[other] += crowd[site];
      }
    }
  }

  std::vector<Squad> squads(const std::string& aim, double count) {
    if (aim == "mixed") {
      const double spread = std::round(count * choices_.between("part", 0.25, 0.75));
      const std::string first = choices_.word("first", "spread");
      return {enlist(spread, towns_for("spread"), first == "denial" ? 0 : 1),
              enlist(count - spread, towns_for(choices_.word("then", "flood flood thin empty")))};
    }
    if (aim == "ringed") return {ring(count)};
    if (aim == "bait") count *= choices_.number("part", "0.07 0.22 0.5");
    const double lying = aim == "escorted" ? choices_.number("lying", "0.25 0.5 0.9") : aim == "denial" ? 0 : 1;
    return {enlist(count, towns_for(aim), lying)};
  }

 private:
  Country country(SiteIndex site) const { return world_.place(site).country; }

  template <typename Weigh>
  Odds odds(const Weigh& weigh) const {
    Odds all(world_.size());
    for (SiteIndex site = 0; site < all.size(); ++site) all[site] = weigh(site);
    return all;
  }

  // In a network too small or too dense for the aim, they claim as the honest do.
  Squad enlist(double count, const Odds& appeal, double lying = 1) {
    const Lottery towns(Lottery(appeal).empty() ? world_.shares() : appeal);
    Squad squad{std::vector<SiteIndex>(std::lround(count)),
                static_cast<std::size_t>(std::lround(lying * std::round(count)))};
    std::ranges::generate(squad.towns, [&] { return towns.draw(dice_); });
    return squad;
  }

  // The liars claim one town, and real machines take every site around it alike, however few relays are there.
  Squad ring(double count) {
    const SiteIndex centre = enlist(1, some_countries(1, 1)).towns.front();
    const double ring_km = choices_.number("ring", "300 600");
    const Odds around = odds([&](SiteIndex site) {
      return world_.km(centre, site) > kRingFromKm && world_.km(centre, site) < ring_km ? 1 : 0;
    });
    Squad squad = enlist(count, around, choices_.number("lying", "0.25 0.5 0.75"));
    std::fill_n(squad.towns.begin(), squad.liars, centre);
    return squad;
  }

  Odds towns_for(const std::string& aim) {
    if (aim == "spread") return like_the_honest();
    if (aim == "flood") return some_countries(choices_.number("targets", "1 1 2 3 5 8"), 0.05);
    if (aim == "thin") return some_countries(choices_.number("targets", "15 25 50"), 0.05);
    if (aim == "escorted") return some_countries(choices_.number("targets", "0 0 0 1 1 1 3 3 8 8"), 0.05);
    if (aim == "empty") return lonely_towns(0);
    if (aim == "lone") return lonely_towns(kFewestInProven);
    if (aim == "easy") return easy_towns();
    if (aim == "bait") return region();
    const double targets = choices_.number("targets", "0 0 1 5 15");
    return some_countries(targets, targets == 1 ? 0.4 : 0.02);
  }

  Odds like_the_honest() {
    const double power = choices_.number("power", "0.1 0.6 0.8 1 1");
    const double least = choices_.number("busier-than", "0 0 30 100");
    return odds([&](SiteIndex site) {
      return crowd_[site] > 0 && neighbours_[site] >= least ? std::pow(crowd_[site], power) : 0;
    });
  }

  // Joined by "+". None holds more than `most_share` of the honest.
  std::string draw_countries(double count, double most_share) {
    std::vector<Country> countries;
    std::vector<double> appeal;
    for (const auto& [each, relays] : in_country_) {
      countries.push_back(each);
      appeal.push_back(relays >= kFewestInTarget && relays <= most_share * honest_ ? std::sqrt(relays) : 0);
    }
    std::vector<std::string_view> chosen;
    while (static_cast<double>(chosen.size()) < count && !Lottery(appeal).empty()) {
      const std::uint32_t next = Lottery(appeal).draw(dice_);
      chosen.push_back(countries[next].text());
      appeal[next] = 0;
    }
    return fmt::format("{}", fmt::join(chosen, "+"));
  }

  Odds some_countries(double count, double most_share) {
    std::map<Country, double> parts;
    for (const std::string& code :
         split(choices_.word("countries", std::array{draw_countries(count, most_share)}), '+')) {
      parts[parse_country(code)] = -std::log(dice_.uniform() * dice_.uniform()) + dice_.exponential(1);  // Gamma(3).
    }
    if (parts.empty()) return like_the_honest();
    Odds appeal = odds([&](SiteIndex site) {
      const double relays = in_country_[country(site)];
      return !parts.contains(country(site)) ? 0 : parts[country(site)] * (relays > 0 ? crowd_[site] / relays : 1);
    });
    if (Lottery(appeal).empty()) throw Error("this world has no town in those countries");
    return appeal;
  }

  // The sites that have a rank, from the least.
  template <typename Rank>
  std::vector<SiteIndex> ranked(const Rank& rank, std::size_t most) {
    std::multimap<double, SiteIndex> ranks;
    for (SiteIndex site = 0; site < world_.size(); ++site) {
      if (const std::optional<double> found = rank(site)) ranks.emplace(*found, site);
    }
    std::vector<SiteIndex> sites;
    for (auto next = ranks.begin(); next != ranks.end() && sites.size() < most; ++next) sites.push_back(next->second);
    return sites;
  }

  Odds unevenly(std::vector<SiteIndex> towns, std::size_t most) {
    dice_.shuffle(towns);
    Odds appeal(world_.size());
    for (const SiteIndex town : std::span(towns).first(std::min(towns.size(), most))) {
      appeal[town] = dice_.lognormal(1, 0.8);
    }
    return appeal;
  }

  std::size_t places() { return static_cast<std::size_t>(choices_.number("places", "3 10 25 60")); }

  Odds lonely_towns(double fewest_in_country) {
    const double within = choices_.number("within", "1 6 12");
    const auto company = [&](SiteIndex site) -> std::optional<double> {
      if (in_country_[country(site)] < fewest_in_country) return std::nullopt;
      return neighbours_[site] + within * dice_.uniform();
    };
    return unevenly(ranked(company, kLoneliest), places());
  }

  // Those that a far host imitates best.
  Odds easy_towns() {
    const auto lag_ms = [&](SiteIndex site) -> std::optional<double> {
      if (crowd_[site] == 0 || !hideouts_.of(site)) return std::nullopt;
      return hideouts_.of(site)->lag_ms;
    };
    return unevenly(ranked(lag_ms, places()), places());
  }

  // Liars who do not hope to pass, but to get a large honest region refused with them.
  Odds region() {
    const Lottery centres(odds([&](SiteIndex site) { return neighbours_[site] < 0.3 * honest_ ? crowd_[site] : 0; }));
    if (centres.empty()) return crowd_;
    const SiteIndex centre = centres.draw(dice_);
    const double radius_km = choices_.number("region", "300 700 2500");
    return odds([&](SiteIndex site) { return world_.km(centre, site) < radius_km ? crowd_[site] : 0; });
  }

  const World& world_;
  const Odds& crowd_;
  Hideouts& hideouts_;
  Choices& choices_;
  Dice& dice_;
  const double honest_;
  Odds neighbours_;  // The honest within kCrowdKm.
  std::map<Country, double> in_country_;
};

}  // namespace

std::vector<Squad> draw_squads(const std::string& aim, double count, const World& world,
                               const std::vector<double>& crowd, Hideouts& hideouts, Choices& choices, Dice& dice) {
  return Planner(world, crowd, hideouts, choices, dice).squads(aim, count);
}

}  // namespace driftway
