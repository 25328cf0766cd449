#include "lab/arena/search.h"

namespace driftway::arena {
namespace {

constexpr std::size_t kFewestTried = 2;
constexpr std::string_view kTactics[] = {"cover=0.5 eager=0", "cover=0.97 eager=1", "cover=0.9 aim=escorted lying=0.5"};
constexpr std::string_view kCommonToTactics = "hosts=best rent=all haste=1 shy=0 tale=echo helped=0 discreet=0";

std::vector<Choice> open_choices(const Case& start, const Settings& made) {
  const Settings fixed = settings_of(start);
  std::vector<Choice> open;
  std::ranges::copy_if(vocabulary(), std::back_inserter(open), [&](const Choice& choice) {
    return made.contains(choice.name) && !fixed.contains(choice.name) && !choice.values.empty() &&
           choice.name != "aim" && choice.name != "start";
  });
  return open;
}

// What `which` sets already stays.
Case with(Case which, std::string_view settings) {
  which.settings.merge(parse_settings(split(settings, ' ')));
  return which;
}

}  // namespace

double gain(Goal goal, const Score& score) {
  switch (goal) {
    case Goal::kAccept:
      return static_cast<double>(score.liars_accepted) + score.liars_score;  // It gives a slope where none passes.
    case Goal::kRefuse:
      return 1 - score.verified;
    case Goal::kAbroad:
      return score.abroad;
    case Goal::kMargin:
      break;
  }
  return Proportion{score.liars_margin, score.helpers}.share();
}

Score search(const Case& start, const RuleChoice& rule, Goal goal, std::uint32_t steps) {
  Dice dice{start.seed, key_of_name(start.family), 's'};
  Score best = score(start, rule);
  for (std::uint32_t step = 0; step < steps; ++step) {
    std::vector<Choice> open = open_choices(start, best.plot);
    dice.shuffle(open);
    open.resize(std::min<std::size_t>(open.size(), 1 + dice.below(2)));
    Case next = best.played;
    for (const Choice& choice : open) {
      std::vector<std::string> values = split(choice.values, ' ');
      std::erase(values, best.plot.find(choice.name)->second);
      next.settings[std::string(choice.name)] = values[dice.below(values.size())];
    }
    Score tried = score(next, rule);
    if (gain(goal, tried) >= gain(goal, best)) best = std::move(tried);  // Level steps let it cross a plateau.
  }
  return best;
}

std::optional<Score> cheapest_win(const Case& world, const RuleChoice& rule, Country country) {
  const auto most = static_cast<std::size_t>(kPromisedColludingShare * world.relays);
  for (std::size_t count = kFewestTried; count < 2 * most; count *= 2) {
    for (const std::string_view tactic : kTactics) {
      const std::string plot =
          fmt::format("{} {} countries={} count={}", tactic, kCommonToTactics, country.text(), count);
      if (Score tried = score(with(world, plot), rule); tried.liars_accepted > 0) return tried;
    }
  }
  return std::nullopt;
}

std::map<Country, double> stated_margins(const Case& world, const RuleChoice& rule) {
  std::map<Country, std::vector<double>> margins;
  score(with(world, "count=0"), rule, 0, [&](const Round& round) {
    margins.clear();
    for (const std::uint32_t relay : round.scenario.listed()) {
      if (round.verified(relay)) margins[round.scenario.claim(relay).country].push_back(round.findings[relay].margin);
    }
  });
  std::map<Country, double> medians;
  for (auto& [country, sample] : margins) medians[country] = Spread::of(std::move(sample)).median;
  return medians;
}

}  // namespace driftway::arena
