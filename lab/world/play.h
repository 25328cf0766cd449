// Plays a plot against a rule, without packets.
#pragma once

#include "lab/world/accuracy.h"
#include "lab/world/plot.h"
#include "study/state.h"

namespace driftway {

// One object lives for one run, and sees each epoch's schedule before its round trips.
class Rule {
 public:
  virtual ~Rule() = default;

  // Comes before the first schedule, by row of the first roster. Only those with a history start with standing.
  virtual void launch(const std::vector<bool>& /*has_history*/) {}

  virtual Schedule schedule(const StudyRoster& roster, const Digest& beacon) = 0;

  // In step with the roster. Empty if the epoch is incomplete.
  virtual std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                                     const Measurements& measurements) = 0;

  // Which of the findings that `judge` last gave are in the proven tier. Empty if none is.
  virtual std::vector<bool> proven() const { return {}; }
};

// The rule of this build, as `driftway-audit schedule` and `judge` run it.
class BuiltInRule final : public Rule {
 public:
  using Judge = decltype(&driftway::judge);
  explicit BuiltInRule(Judge judging = driftway::judge) : judge_(judging) {}

  void launch(const std::vector<bool>& has_history) override { has_history_ = has_history; }
  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override;
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override;
  const StudyState& state() const { return state_; }

 private:
  std::vector<Subject> subjects_of(const StudyRoster& roster) const;

  std::vector<bool> has_history_;  // Empty after the first epoch.
  Judge judge_;
  const AuditParameters parameters_ = AuditParameters::built_in();
  StudyState state_;
};

// One epoch, valid during the call that receives it.
struct Round {
  Epoch epoch;
  const Scenario& scenario;
  const StudyRoster& roster;
  const Digest& beacon;
  const Schedule& schedule;
  const Measurements& measurements;
  std::span<const Finding> findings;  // By relay of the cast, as is the next.
  const std::vector<bool>& proven;

  bool verified(std::uint32_t relay) const { return findings[relay].status == Status::kVerified; }
  bool honest(std::uint32_t relay) const { return counts_as_honest(scenario, relay, epoch); }
};

StudyRoster roster_of(const Scenario& scenario);

// Plays from the first epoch, and returns the findings of the last.
std::vector<Finding> play(Plot& plot, Rule& rule, Epoch last, const std::function<void(const Round&)>& watch);

// The files that `driftway-audit judge` reads.
std::string roster_csv(const StudyRoster& roster);
std::string round_trips_csv(const StudyRoster& roster, const Schedule& schedule, const Measurements& measurements);

}  // namespace driftway
