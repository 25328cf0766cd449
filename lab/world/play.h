// Plays a plot against a rule, without packets.
#pragma once

#include "frozen/rule_book/rule_book.h"
#include "lab/world/accuracy.h"
#include "lab/world/plot.h"
#include "log/rules.h"
#include "study/files.h"

namespace driftway {

// One object lives for one run, and sees each epoch's schedule before its round trips.
class Rule {
 public:
  virtual ~Rule() = default;

  // Comes before the first schedule, by row of the first roster. Only those with a history start with standing.
  virtual void launch(const std::vector<bool>& /*has_history*/) {}

  virtual Schedule schedule(const StudyRoster& roster, const Digest& beacon) = 0;

  // Whether the epoch that was last scheduled rounds each time to one byte.
  virtual bool has_short_reports() const { return true; }

  // In step with the roster. Empty if the epoch is incomplete.
  virtual std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                                     const Measurements& measurements) = 0;
};

// A version of the rules of this build, as the log runs it. From `switch_at` on, it is the next that nodes run.
class BuiltInRule final : public Rule {
 public:
  // What one epoch hands to the next.
  struct State {
    Epoch epoch{1};
    std::vector<std::string> ids;   // Sorted.
    std::vector<Auditee> auditees;  // In step with the last roster.
  };

  explicit BuiltInRule(RuleVersion version = kNewestRules, std::optional<Epoch> switch_at = {},
                       RuleBook book = every_version())
      : book_(std::move(book)), version_(version), switch_at_(switch_at) {}

  void launch(const std::vector<bool>& has_history) override { has_history_ = has_history; }
  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override;
  bool has_short_reports() const override { return book_.find(version_)->has_tickets; }
  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override;

  AuditParameters parameters = AuditParameters::built_in();
  State state;

 private:
  KeptStanding standing_of(const StudyRoster& roster, std::size_t row) const;

  const RuleBook book_;
  RuleVersion version_;
  std::optional<Epoch> switch_at_;
  std::vector<bool> has_history_;
  Draw draw_;
};

// One epoch, valid during the call that receives it.
struct Round {
  Epoch epoch;
  const Scenario& scenario;
  const StudyRoster& roster;
  const Digest& beacon;
  const Schedule& schedule;
  const Measurements& measurements;
  std::span<const Finding> findings;  // By relay of the cast.

  bool verified(std::uint32_t relay) const { return findings[relay].status == Status::kVerified; }
  bool proven(std::uint32_t relay) const { return findings[relay].basis == Basis::kProven; }
  bool honest(std::uint32_t relay) const { return counts_as_honest(scenario, relay, epoch); }
};

StudyRoster roster_of(const Scenario& scenario);

// Plays from the first epoch, and returns the findings of the last.
std::vector<Finding> play(Plot& plot, Rule& rule, Epoch last, const std::function<void(const Round&)>& watch);

// The files that `driftway-audit judge` reads.
std::string roster_csv(const StudyRoster& roster);
std::string round_trips_csv(const StudyRoster& roster, const Schedule& schedule, const Measurements& measurements);

}  // namespace driftway
