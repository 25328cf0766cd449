// One epoch of a study, from its files to what the rule is given.
#pragma once

#include <set>

#include "explain/account.h"
#include "log/rules.h"
#include "study/drawn_part.h"
#include "study/state.h"

namespace driftway {

struct StudySources {
  std::filesystem::path roster;
  std::filesystem::path trusted;  // If this is given, `roster` need not be, and there is no beacon.
  std::vector<std::filesystem::path> round_trips;
  std::filesystem::path model;   // Empty for the built-in one.
  std::optional<Digest> beacon;  // Empty if the round trips followed no schedule.
};

class StudyEpoch {
 public:
  // Reads the files. `open` must come before anything but `roster` and `name`.
  StudyEpoch(StudySources sources, Notice notice);

  const StudyRoster& roster() const { return roster_; }  // The judged come first, and any trusted witnesses last.
  Digest name() const;                                   // Tells it from the study's other epochs.

  // Gives the relays their standing, and pairs them.
  void open(const StandingsById<Auditee>& standings, RuleVersion version);

  const Schedule& schedule() const { return draw_.schedule; }
  std::span<const std::string> judged_ids() const { return std::span(roster_.ids).first(has_claim_.size()); }
  const std::vector<bool>& have_claims() const { return has_claim_; }
  std::vector<Finding> judge(StudyState& state) const;  // Records the epoch. An incomplete one has no findings.

  // Throws Error if no such relay is judged, or the epoch is incomplete.
  Account account_of(const std::string& id) const;
  bool has_claim(const std::string& id) const { return has_claim_[row_of(id)]; }
  Epoch number() const { return number_; }
  const LatencyModel& model() const { return parameters_.model; }

 private:
  std::uint32_t row_of(const std::string& id) const;
  bool is_made_up(std::uint32_t row) const;  // See trusted.h.
  void choose_judged_part(std::span<const Pair> wanted = {});
  void answer_the_trusted();
  void ignore_the_cut_off();
  Assessment assess() const;
  Finding amended(std::uint32_t row, Finding finding) const;
  void check_physics();
  void find_contradicted();
  void tell_of_untimed() const;

  StudySources sources_;
  Notice notice_;
  RuleVersion version_;
  Rules rules_;
  AuditParameters parameters_ = AuditParameters::built_in();
  StudyRoster roster_;
  std::vector<bool> has_claim_;  // For each of the judged.
  std::vector<LatencySample> samples_;
  Epoch number_;
  std::vector<Auditee> subjects_;
  Draw draw_;
  Measurements measurements_;
  JudgedPart part_;
  std::set<std::uint32_t> anycast_;       // See trusted.h.
  std::set<std::uint32_t> contradicted_;  // Only without a beacon: see contradictions.h.
  std::vector<Pair> made_up_replies_;     // Theirs.
};

}  // namespace driftway
