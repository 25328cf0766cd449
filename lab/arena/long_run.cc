#include "lab/arena/long_run.h"

#include <set>

namespace driftway::arena {
namespace {

constexpr std::uint32_t kPeriods = 10;
constexpr std::size_t kFewestAtSite = 5;

// The sites with enough honest relays that are served, or that are not.
std::set<SiteIndex> sites_where(bool served, const Round& round) {
  std::map<SiteIndex, Proportion> verified;
  for (const std::uint32_t relay : round.scenario.listed()) {
    if (round.honest(relay)) verified[round.scenario.cast[relay].body.site].count(round.verified(relay));
  }
  std::set<SiteIndex> sites;
  for (const auto& [site, relays] : verified) {
    if (relays.of >= kFewestAtSite && is_served(relays) == served) sites.insert(site);
  }
  return sites;
}

}  // namespace

LongRun run_long(const Case& which, const RuleChoice& rule, Epoch last,
                 const std::function<void(const Period&)>& progress) {
  Plot plot(which);
  if (plot.ends() && plot.begins() == Epoch{1})
    throw Error("`lasts` needs calm epochs to compare with: take a late family");
  const Epoch ends = plot.ends().value_or(last + 2);
  const std::uint32_t period_epochs = (last.value + kPeriods - 1) / kPeriods;
  LongRun run;
  Period period;
  FlapCounter counter;
  std::set<SiteIndex> watched;  // Served before the attack, and refused ever since its last epoch.
  play(plot, *rule.make(), last, [&](const Round& round) {
    const Accuracy accuracy = accuracy_of(round.scenario, round.epoch, round.findings);
    const Proportion flaps = counter.count(round);
    if (!plot.attacks() || round.epoch < plot.begins() || round.epoch >= ends) run.flaps.add(flaps);
    if (round.epoch + 1 == plot.begins()) watched = sites_where(true, round);
    if (round.epoch + 1 >= ends) {
      std::erase_if(watched, [refused = sites_where(false, round)](SiteIndex site) { return !refused.contains(site); });
      for (const SiteIndex site : watched) run.lingering_epochs[site] = round.epoch.value + 1 - ends.value;
    }

    period.last = round.epoch;
    period.verified.add(accuracy.honest_verified);
    period.accepted.add(accuracy.false_accepted);
    period.countries_served.add(accuracy.countries_served);
    period.flaps.add(flaps);
    if (round.epoch.value % period_epochs == 0 || round.epoch == last) progress(std::exchange(period, {}));
  });
  return run;
}

}  // namespace driftway::arena
