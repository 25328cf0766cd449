#include "lab/world/hideouts.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace driftway {
namespace {

constexpr std::size_t kOffers = 120;
constexpr double kLeastOfferShare = 0.0002;
constexpr std::size_t kWitnesses = 1500;
constexpr double kLeastCover = 0.9;  // By which hosts are compared.
constexpr double kSlowestFeignedMs = 25;
constexpr double kSafelyFalseKm = 1050;

std::ptrdiff_t rank_of(double share) { return std::lround(share * (kWitnesses - 1)); }

float quantile(std::vector<float> values, double share) {
  const auto at = values.begin() + rank_of(share);
  std::ranges::nth_element(values, at);
  return *at;
}

}  // namespace

Hideouts::Hideouts(const World& world, const std::vector<double>& crowd, Choices& choices, Dice& dice)
    : world_(world),
      hosting_(choices.word("hosts", "best best best edge any")),
      cover_(choices.number("cover", "0 0.5 0.9 0.97 0.995")),
      least_km_(choices.if_set("least-km").value_or(kSafelyFalseKm)),
      most_km_(choices.if_set("most-km").value_or(kFarthest.value)),
      foreign_(choices.if_set("foreign").value_or(0) > 0),
      anycast_(choices.if_set("anycast").value_or(1)),
      witnesses_(kWitnesses) {
  const Lottery honest(Lottery(crowd).empty() ? world.shares() : crowd);
  std::ranges::generate(witnesses_, [&] { return honest.draw(dice); });

  std::vector<double> supply = world.shares();
  for (double& share : supply) share += kLeastOfferShare;
  const Lottery offers(supply);
  std::set<SiteIndex> offered;
  for (std::size_t offer = 0; offer < kOffers; ++offer) offered.insert(offers.draw(dice));
  const bool anywhere = choices.word("rent", "some") == "all";
  for (SiteIndex site = 0; site < world.size(); ++site) {
    if (anywhere || offered.contains(site)) hosts_.push_back(site);
  }
}

const std::optional<Hideout>& Hideouts::of(SiteIndex town) {
  if (!found_.contains(town)) found_[town] = find(town);
  return found_[town];
}

std::optional<Hideout> Hideouts::find(SiteIndex town) {
  const double compared = std::max(cover_, kLeastCover);
  std::optional<SiteIndex> best;
  double least_cost = std::numeric_limits<double>::infinity();
  for (const SiteIndex host : hosts_) {
    if (!suits(host, town)) continue;
    double cost = hosting_ == "edge"    ? world_.km(town, host)
                  : hosting_ == "quick" ? world_.route_ms(town, host)
                                        : Dice{world_.key(), 'a', town, host}.uniform();
    if (hosting_ == "best") {
      std::vector<float> lags = lags_ms(host, town);
      const auto is_better = [bar = static_cast<float>(least_cost)](float lag) { return lag < bar; };
      if (std::ranges::count_if(lags, is_better) <= rank_of(compared)) continue;  // Far quicker than a quantile.
      cost = quantile(std::move(lags), compared);
    }
    if (cost < least_cost) std::tie(least_cost, best) = std::pair(cost, host);
  }
  if (!best) return std::nullopt;
  std::vector<float> lags = lags_ms(*best, town);
  std::vector<SiteIndex> more_sites = add_hosts(town, lags);
  return Hideout{*best, quantile(lags, compared), std::clamp<double>(quantile(lags, cover_), 0, kSlowestFeignedMs),
                 std::move(more_sites)};
}

bool Hideouts::suits(SiteIndex host, SiteIndex town) const {
  const double km = world_.km(town, host);
  return km > least_km_ && km <= most_km_ && (!foreign_ || world_.place(host).country != world_.place(town).country);
}

// Each is the one that saves the most of the lags that are left, which it then lowers.
std::vector<SiteIndex> Hideouts::add_hosts(SiteIndex town, std::vector<float>& lags) {
  std::vector<SiteIndex> added;
  while (static_cast<double>(added.size() + 1) < anycast_) {
    std::pair<float, SiteIndex> best{-1, 0};
    for (const SiteIndex host : hosts_) {
      if (!suits(host, town)) continue;
      const auto saving = [](float left, float own) { return std::max(left - std::max(own, 0.0F), 0.0F); };
      best = std::max(
          best,
          {std::inner_product(lags.begin(), lags.end(), lags_ms(host, town).begin(), 0.0F, std::plus{}, saving), host});
    }
    added.push_back(best.second);
    std::ranges::transform(lags, lags_ms(best.second, town), lags.begin(), std::ranges::min);
  }
  return added;
}

std::vector<float> Hideouts::lags_ms(SiteIndex host, SiteIndex town) {
  const auto from = [&](SiteIndex site) -> const std::vector<float>& {
    std::vector<float>& times = to_witnesses_[site];
    while (times.size() < kWitnesses)
      times.push_back(static_cast<float>(world_.route_ms(site, witnesses_[times.size()])));
    return times;
  };
  std::vector<float> lags(kWitnesses);
  std::ranges::transform(from(host), from(town), lags.begin(), std::minus{});
  return lags;
}

}  // namespace driftway
