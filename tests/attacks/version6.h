#pragma once

#include "files/whole_file.h"
#include "rule/panels.h"
#include "rule/rule6.h"
#include "tests/attacks/setting.h"

namespace driftway::attacks {

// As version4.h.
struct Version6 {
  using Subject = rule6::Subject;
  using Standing = rule6::Standing;
  using Draw = rule6::Draw;
  using Judgement = rule6::Judgement;

  static constexpr auto draw = rule6::draw;

  // ATTACK_WEIGHTS names a file to try in place of the shipped one.
  static Judgement judge(const LatencyModel& model, std::span<const Subject> subjects, const Draw& drawn,
                         const Measurements& measurements, Epoch epoch) {
    static const std::string kPath = setting("ATTACK_WEIGHTS");
    static const auto kTried = kPath.empty() ? nullptr : rule6::Weights::from_file(bytes_of(read_file(kPath)));
    return rule6::judge(model, kTried ? *kTried : rule6::Weights::shipped(), subjects, drawn, measurements, epoch);
  }

  static Standing founder(const Claim& claim) { return Standing::of_founder(claim.position); }
  static bool is_witness(const Subject& subject) { return subject.standing.record.witness; }
  static bool is_proven(const Judgement& judgement, std::uint32_t relay) {
    return judgement.findings.at(relay).basis == Basis::kProven;
  }

  static void renumber(Subject& subject) { subject.standing = subject.standing.at_new_address(); }
  static void unlist(Subject& subject) { subject.is_unlisted = true; }

  static void keep_pair(Subject& keeper, const Subject& partner, RoundTrip time) {
    keeper.standing.panel.back() = {partner.standing.tag, rule6::time_code(time), rule6::time_code(time)};
  }
};

}  // namespace driftway::attacks
