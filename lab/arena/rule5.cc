#include "lab/arena/rule5.h"

#include "files/whole_file.h"
#include "rule/inherit.h"

namespace driftway::arena {

// After the first epoch, a new id or a changed claim is a newcomer.
rule5::Standing Rule5::standing_of(const StudyRoster& roster, std::size_t row) const {
  if (state.ids.empty() && (has_history_.empty() || has_history_[row]))
    return rule5::Standing::of_founder(roster.claims[row].position);
  const auto known = std::ranges::lower_bound(state.ids, roster.ids[row]);
  if (known == state.ids.end() || *known != roster.ids[row]) return {};
  const rule5::Subject& before = state.subjects.at(known - state.ids.begin());
  return before.claim == roster.claims[row] ? before.standing : rule5::Standing{};
}

Schedule Rule5::schedule(const StudyRoster& roster, const Digest& beacon) {
  std::vector<rule5::Subject> subjects;
  subjects.reserve(roster.ids.size());
  for (std::size_t row = 0; row < roster.ids.size(); ++row)
    subjects.push_back({.claim = roster.claims[row], .standing = standing_of(roster, row)});
  state.ids = roster.ids;
  state.subjects = std::move(subjects);
  draw_ = rule5::draw(state.subjects, beacon);
  return draw_.schedule;
}

std::vector<Finding> Rule5::judge(const StudyRoster& /*roster*/, const Schedule& /*schedule*/,
                                  const Measurements& measurements) {
  rule5::Judgement judgement = rule5::judge(model_, weights_, state.subjects, draw_, measurements, state.epoch);
  for (std::size_t row = 0; row < state.subjects.size(); ++row) state.subjects[row].standing = judgement.standings[row];
  state.epoch = state.epoch + 1;
  return std::move(judgement.findings);
}

Schedule SwitchTo5::schedule(const StudyRoster& roster, const Digest& beacon) {
  epoch_ = epoch_ + 1;
  if (epoch_ <= at_) {
    Schedule old = old_.schedule(roster, beacon);
    if (epoch_ < at_) return old;
    new_.state = {epoch_, roster.ids, rule5::inherited(subjects_of(old_.auditees()))};
  }
  return new_.schedule(roster, beacon);
}

std::vector<Finding> SwitchTo5::judge(const StudyRoster& roster, const Schedule& schedule,
                                      const Measurements& measurements) {
  return epoch_ < at_ ? old_.judge(roster, schedule, measurements) : new_.judge(roster, schedule, measurements);
}

std::shared_ptr<const rule5::Weights> read_weights(const std::filesystem::path& path) {
  if (path.empty()) return rule5::Weights::from_file(rule5::Weights::shipped_file());
  const std::string file = read_file(path);
  try {
    return rule5::Weights::from_file(bytes_of(file));
  } catch (const Invalid& error) {
    throw Invalid("{}: {}", path.string(), error.what());
  }
}

}  // namespace driftway::arena
