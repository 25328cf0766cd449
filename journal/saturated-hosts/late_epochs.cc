// late_epochs VERSION FAMILY MEAN_MS FIRST LAST: every time is late by about so much in those epochs, of 16.
#include <random>

#include "lab/world/play.h"

using namespace driftway;

struct Late final : Rule {
  Late(RuleVersion version, double mean_ms, int from, int to) : rule(version), ms(mean_ms), first(from), last(to) {}
  void launch(const std::vector<bool>& history) override { rule.launch(history); }
  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override { return rule.schedule(roster, beacon); }
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& pairs, const Measurements& times) override {
    Measurements late = times;
    const int epoch = static_cast<int>(rule.state.epoch.value);
    for (RoundTrip& time : late) {
      if (epoch < first || epoch > last || !time.answered()) continue;
      const Microseconds more{std::lround(std::gamma_distribution<>(4, ms / 4)(dice) * 1000)};
      time = in_one_byte(RoundTrip::of(std::min<Microseconds>(time.time() + more, Seconds{1})));
    }
    return rule.judge(roster, pairs, late);
  }
  BuiltInRule rule;
  double ms;
  int first, last;
  std::mt19937 dice;
};

int main(int, char** words) {
  Late rule(RuleVersion(std::atoi(words[1])), std::atof(words[3]), std::atoi(words[4]), std::atoi(words[5]));
  Plot plot(Case{.family = words[2], .seed = 2, .relays = 3000, .fixed_roster = true});
  play(plot, rule, Epoch{16}, [](const Round& round) {
    const Accuracy accuracy = accuracy_of(round.scenario, round.epoch, round.findings);
    fmt::print(" {:.0f}/{:.1f}", 100 * accuracy.honest_verified.share(), 100 * accuracy.false_accepted.share());
  });
  fmt::print("\n");
}
