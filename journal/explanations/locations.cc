// How often `location` is right for relays that answer and are not verified.
// Usage: locations wide|usual FIRST_SEED SEEDS. Link it as driftway-lab is linked.
#include <fmt/format.h>

#include "explain/account.h"
#include "lab/wide/play.h"

using namespace driftway;

namespace {

// Plays the newest rule, and explains every third epoch.
struct Explaining final : Rule {
  void launch(const std::vector<bool>& has_history) override { rule.launch(has_history); }
  Schedule schedule(const StudyRoster& roster, const Digest& its_beacon) override {
    beacon = its_beacon;
    return rule.schedule(roster, beacon);
  }
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& pairs, const Measurements& times) override {
    const BuiltInRule::State before = rule.state;
    const std::vector<Finding> findings = rule.judge(roster, pairs, times);
    locations.assign(roster.ids.size(), Location::kNear);
    if (findings.empty() || before.epoch.value % 3 != 1) return findings;
    const Draw draw = rules.draw_schedule(rule.parameters, before.auditees, beacon);
    const Explainer explainer = rules.explain(rule.parameters, before.auditees, draw, times, before.epoch);
    for (std::uint32_t row = 0; row < findings.size(); ++row) {
      if (findings[row].status != Status::kVerified && findings[row].reason != Reason::kOffline)
        locations[row] = location_of({.finding = findings[row], .proving = explainer({row}).proving});
    }
    return findings;
  }

  BuiltInRule rule;
  Rules rules = RuleBook::released().versions.back();
  Digest beacon;
  std::vector<Location> locations;
};

}  // namespace

int main(int, char** words) {
  std::map<Location, std::array<int, 2>> counts;  // True claims, and false ones.
  const std::uint64_t first = std::stoull(words[2]);
  for (std::uint64_t seed = first; seed < first + std::stoull(words[3]); ++seed) {
    if (words[1] == std::string_view("wide")) {
      Explaining rule;
      wide::Game game({.seed = seed, .relays = 1500, .most_epochs = 10});
      wide::play(game, rule, [&](std::span<const wide::Truth> cast, auto /*findings*/) {
        for (std::size_t row = 0; const wide::Truth& truth : cast) {
          if (!truth.listed) continue;
          const Location location = rule.locations[row++];
          if (truth.label != wide::Label::kUncounted) ++counts[location][truth.label == wide::Label::kFalse];
        }
      });
      continue;
    }
    const Case like{
        .seed = seed, .relays = 1500, .settings = {{"world", seed % 2 ? "wild" : "kind"}, {"routes", "drawn"}}};
    for (const Case& which : cases_of(like, std::array{std::string("usual")}, 1)) {
      Explaining rule;
      Plot plot(which);
      play(plot, rule, Epoch{7}, [&](const Round& round) {
        for (std::size_t row = 0; const std::uint32_t relay : round.scenario.listed()) {
          const Location location = rule.locations[row++];
          const bool is_false = round.scenario.claims_falsely(relay);
          if (is_false || round.honest(relay)) ++counts[location][is_false];
        }
      });
    }
  }
  counts.erase(Location::kNear);
  for (const auto& [location, count] : counts)
    fmt::print("{}: {} true, {} false\n", to_string(location), count[0], count[1]);
}
