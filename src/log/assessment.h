// What the log gives the scoring rule, and what it gets back, in the same form under every version.
#pragma once

#include "audit/parameters.h"
#include "frozen/rule4/rule4.h"
#include "roster/kept_standing.h"

namespace driftway {

using rule4::Draw;  // Every version's fits in it.

struct Auditee {
  Claim claim;
  Families families = kIpv4;
  KeptStanding standing;
  KeptStanding suspended;  // What it had until the directory dropped it, if that was under a day ago.
  bool is_replaced = false;
  // From version 5 on, these take the place of the last two.
  bool is_expected = true;  // It counts toward a complete epoch: see expected_to_report.
  bool is_dormant = false;  // It is one of the dormant_relays, or of the replaced_relays.
  bool is_unlisted = false;
};

// It takes the auditees, so that it can free them before its peak.
using Explain = std::function<Explainer(const AuditParameters& parameters, std::vector<Auditee> auditees,
                                        const Draw& draw, const Measurements& measurements, Epoch epoch)>;

struct Assessment;
using JudgeAgain = std::function<Assessment(const Measurements& measurements)>;

// Each list is by relay, and counts only if the epoch is complete.
struct Assessment {
  bool complete = false;  // False if there were too few measurements to judge by.
  std::vector<Finding> findings;
  std::vector<KeptStanding> standings;  // For the next epoch.
  std::vector<Families> vouched;        // The addresses on which its claim is verified.
  // May be empty. For the same inputs it is Rules::explain, less the findings, and far quicker.
  Explain explain_again;
  // May be empty. It is Rules::judge with other measurements and all else the same, but quicker. It holds over a
  // kilobyte for each relay, so its own result lacks this.
  JudgeAgain judge_again;
};

// Version 4 in that form. Standing that an older rule left is carried over when it is first read, so it may wait
// through incomplete epochs, among the former relays or in a genesis.
std::vector<rule4::Subject> subjects_of(std::span<const Auditee> auditees);
Draw draw_partners(const AuditParameters& parameters, std::span<const Auditee> auditees, const Digest& beacon);
Assessment assess(const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                  const Measurements& measurements, Epoch epoch);
// The parameters, the draw and the measurements must outlive the result.
Explainer explain_assessment(const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& draw,
                             const Measurements& measurements, Epoch epoch);

}  // namespace driftway
