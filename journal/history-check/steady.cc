// Plays the campaign's two rosters in process, with no fault and fresh beacons. Prints a CSV row for each epoch.
// Arguments: relays, colluders, world seed, runs, epochs, the milliseconds that a busy machine adds on average, and
// the share of pairs that it does not ask.
#include <fmt/format.h>

#include <map>

#include "lab/cluster/layout.h"

using namespace driftway;

int main(int, char** argv) {
  lab::Plan plan;
  plan.relays = std::stoi(argv[1]);
  plan.colluders = std::stod(argv[2]) / plan.relays;
  plan.seed = std::stoi(argv[3]);
  plan.settings = {{"share", "1"}};
  for (int node = 1; node <= 12; ++node) plan.addresses.push_back(fmt::format("127.0.0.{}", node));
  const lab::Layout layout(plan);
  const Scenario& scenario = layout.scenario(Epoch{1});
  const double excess_ms = std::stod(argv[6]);
  std::vector<bool> unhosted(plan.relays);
  for (lab::NodeIndex node = 0; node < 8; ++node) unhosted[layout.machine(node).relays[1]] = true;

  const AuditParameters rule{};
  fmt::print("run,epoch,verified,accepted,reasons\n");
  for (int run = 0; run < std::stoi(argv[4]); ++run) {
    std::vector<Subject> subjects = scenario.founders();
    for (Epoch epoch{1}; epoch.value <= std::stoul(argv[5]); ++epoch.value) {
      Dice dice{plan.seed, std::uint64_t(run), epoch.value};
      const Schedule schedule = draw_schedule(rule, subjects, hash_of("steady", std::uint32_t(run), epoch));
      Measurements times(schedule.partners.size());
      for (std::uint32_t relay = 0; relay < plan.relays; ++relay) {
        for (std::uint32_t entry = schedule.first[relay]; !unhosted[relay] && entry < schedule.first[relay + 1];
             ++entry) {
          const std::uint32_t target = schedule.partners[entry].value;
          if (dice.chance(std::stod(argv[7]))) continue;
          const auto probe_ms = scenario.probe_ms(relay, target, epoch);
          RoundTrip time{RoundTrip::kNoAnswer};
          if (probe_ms && !unhosted[target])
            time = round_trip_of(*probe_ms + excess_ms / 2 + dice.exponential(excess_ms / 2));
          times[entry] = scenario.reported(relay, target, time, epoch);
        }
      }
      const Judgement judgement = judge(rule, subjects, schedule, times, epoch);
      Proportion verified, accepted;
      std::string reasons;  // By relay: a digit for an honest one, and a letter for a colluder.
      for (std::uint32_t relay = 0; relay < plan.relays; ++relay) {
        const Finding& finding = judgement.findings[relay];
        subjects[relay].standing = judgement.standings[relay];
        const bool is_honest = !scenario.cast[relay].colludes && !unhosted[relay];
        if (is_honest) verified.count(finding.status == Status::kVerified);
        if (scenario.claims_falsely(relay)) accepted.count(finding.status == Status::kVerified);
        reasons += static_cast<char>((is_honest ? '0' : 'a') + static_cast<int>(finding.reason));
      }
      fmt::print("{},{},{:.4f},{:.4f},{}\n", run, epoch.value, verified.share(), accepted.share(), reasons);
    }
  }
}
