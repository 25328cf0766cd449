#include "lab/alarms/watched_play.h"

#include <deque>
#include <set>

#include "lab/arena/rules.h"

namespace driftway {

std::vector<PlayedAlarm> play_for_alarms(const Case& which, Epoch last) {
  std::vector<PlayedAlarm> played;
  std::deque<history::Roll> rolls;  // The newest first, as is the next.
  std::deque<history::Timings> timings;
  std::set<std::string> colluders;
  Plot plot(which);
  play(plot, *arena::RuleChoice{}.make(), last, [&](const Round& round) {
    const bool is_incomplete =
        std::ranges::all_of(round.findings, [](const Finding& each) { return each == Finding{}; });
    if (is_incomplete) return;
    history::Roll& roll = rolls.emplace_front();
    for (const std::uint32_t relay : round.scenario.listed()) {
      const Finding& finding = round.findings[relay];
      roll.push_back({round.roster.ids[roll.size()],
                      {round.scenario.claim(relay), finding.status, finding.reason, finding.basis}});
      if (round.scenario.cast[relay].colludes) colluders.insert(roll.back().id);
    }
    timings.push_front({round.schedule, round.measurements});
    timings.front().entered.resize(roll.size(), round.epoch);
    if (rolls.size() > 1) {
      for (std::size_t row = 0; const std::optional<RelayIndex> place : history::places_in(rolls[1], roll)) {
        const bool is_same = place && rolls[1][place->value].mark.claim == roll[row].mark.claim;
        if (is_same) timings[0].entered[row] = timings[1].entered[place->value];
        ++row;
      }
    }
    if (rolls.size() > history::kAlarmEpochs) rolls.pop_back();
    if (timings.size() > 2) timings.pop_back();

    history::AlarmWindow window;
    for (const history::Roll& each : rolls) window.rolls.push_back(&each);
    for (const history::Timings& each : timings) window.timings.push_back(&each);
    for (const history::Alarm& alarm : alarms_of(window)) {
      const auto colludes = [&](const history::Alarm::Listed& relay) { return colluders.contains(relay.id); };
      played.push_back({round.epoch, alarm, static_cast<std::size_t>(std::ranges::count_if(alarm.relays, colludes))});
    }
  });
  return played;
}

}  // namespace driftway
