#include "lab/cluster/playable.h"

#include <algorithm>

#include "base/error.h"

namespace driftway::lab {
namespace {

// A choice of which real nodes can play only some values, or none.
struct Limit {
  std::string_view choice;
  std::string_view values;  // Between spaces.
  std::string_view cause;
};

constexpr std::string_view kFixed = "their roster is fixed";
constexpr std::string_view kAllReport = "each of their relays is up and reports";
constexpr Limit kLimits[] = {
    {"start", "founders movers", kFixed},
    {"lasts", "", kFixed},
    {"churn", "0", kFixed},
    {"outages", "0", kAllReport},
    {"dark", "0", kAllReport},
    {"truant", "0", kAllReport},
    {"dodge", "none", kAllReport},
    {"struck-by", "partition congestion", kAllReport},
    {"shed", "", "their colluders do not read the schedule"},
    {"history", "1", "all of their founders have standing"},
};

constexpr std::pair<std::string_view, std::string_view> kOptionsInstead[] = {{"colluding", "--colluders"},
                                                                             {"after", "--epochs"}};

void require_within_limits(const Settings& made) {
  for (const Limit& limit : kLimits) {
    const auto found = made.find(limit.choice);
    const std::vector<std::string> values = split(limit.values, ' ');
    if (found == made.end() || std::ranges::count(values, found->second) > 0) continue;
    const std::string instead = values.empty() ? "" : fmt::format("add --set {}={}, or ", limit.choice, values.back());
    throw Error("real nodes cannot play {}={}, since {}: {}use `driftway-lab case`", limit.choice, found->second,
                limit.cause, instead);
  }
}

void require_all_used(const Settings& given, const Settings& made) {
  for (const auto& [choice, option] : kOptionsInstead) {
    if (given.contains(choice)) throw Error("--set {} is for the arena: real nodes take {}", choice, option);
  }
  for (const auto& [choice, value] : given) {
    if (made.contains(choice) || std::ranges::count(presets(), choice, &Preset::choice) > 0) continue;
    throw Error("--set {}={} would change nothing in this case, which has {}", choice, value, to_string(made));
  }
}

void require_reached(std::string_view what, Epoch first, const Plan& plan) {
  if (first.value <= std::max(plan.epochs, 1U)) return;
  throw Error("{} begins in epoch {}, so --epochs {} would not play it", what, first.value, plan.epochs);
}

}  // namespace

std::map<Epoch, Scenario> playable_scenarios(const Plan& plan) {
  Plot plot(plan.played());
  std::map<Epoch, Scenario> scenarios{{Epoch{}, plot.advance()}};
  const World& world = *scenarios.begin()->second.world;
  Settings made = plot.choices();
  made.insert(world.choices().begin(), world.choices().end());
  require_within_limits(made);
  require_all_used(plan.settings, made);
  require_reached("the attack", plot.begins(), plan);
  require_reached("the wide fault", world.wide_fault().from, plan);

  for (Epoch epoch{2}; epoch.value <= plan.epochs; epoch = epoch + 1) {
    const Scenario& scenario = plot.advance();
    if (scenario.cast != scenarios.rbegin()->second.cast) scenarios.emplace(epoch, scenario);
  }
  return scenarios;
}

}  // namespace driftway::lab
