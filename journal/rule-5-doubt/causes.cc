// Sorts the honest relays that version 5 does not verify by cause, in each case's worst epoch. Link it as driftway-lab.
//
//   causes HOSTS RTTS WEIGHTS WORLD FIRST_SEED SEEDS FAMILY...
#include <fmt/ranges.h>

#include "base/parallel.h"
#include "files/whole_file.h"
#include "lab/world/case_options.h"
#include "lab/world/play.h"
#include "rule/rule5.h"

namespace driftway {
namespace {

enum Cause : std::uint8_t { kVerified, kBarred, kNoWitness, kSlow, kSplit, kEstranged, kOutvoted, kNetwork, kCauses };
using Shares = std::array<double, kCauses>;

Cause cause_of(const rule5::Evidence& evidence, const rule5::Proof& proof, const rule5::Judgement& judgement,
               std::uint32_t relay) {
  if (judgement.findings[relay].status == Status::kVerified) return kVerified;
  if (evidence.bar(relay)) return kBarred;
  if (judgement.standings[relay].record.proof_left > 0) return kNetwork;
  bool has_witness = false;
  bool is_quick = false;
  for (const rule5::Timing timing : evidence.timings_of(relay, rule5::kNear)) {
    if (!evidence.may_speak(timing.partner)) continue;
    has_witness |= timing.km <= 300;
    is_quick |= timing.km + evidence.curve.reach_km(timing.theirs) <= proof.most_km(relay);
  }
  if (!is_quick) return has_witness ? kSlow : kNoWitness;
  return proof.footing(relay).estranged ? kEstranged : proof.footing(relay).in_split_town ? kSplit : kOutvoted;
}

class SortingRule : public Rule {
 public:
  explicit SortingRule(const rule5::Weights& weights) : weights_(weights) {}

  void launch(const std::vector<bool>& founders) override { founders_ = founders; }

  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override {
    std::vector<rule5::Subject> next;
    for (std::size_t row = 0; row < roster.ids.size(); ++row) {
      rule5::Subject& subject = next.emplace_back(roster.claims[row]);
      const std::size_t old = std::ranges::lower_bound(ids_, roster.ids[row]) - ids_.begin();
      if (ids_.empty() && (founders_.empty() || founders_[row]))
        subject.standing = rule5::Standing::of_founder(subject.claim.position);
      if (old < ids_.size() && ids_[old] == roster.ids[row] && subjects_[old].claim == subject.claim)
        subject.standing = subjects_[old].standing;
    }
    ids_ = roster.ids;
    subjects_ = next;
    draw_ = rule5::draw(subjects_, beacon);
    return draw_.schedule;
  }

  std::vector<Finding> judge(const StudyRoster& /*roster*/, const Schedule& /*schedule*/,
                             const Measurements& reports) override {
    epoch_ = epoch_ + 1;
    const rule5::Judgement judgement = rule5::judge(model_, weights_, subjects_, draw_, reports, epoch_);
    causes.clear();
    if (!judgement.complete) return {};
    const rule5::Evidence evidence(model_, subjects_, draw_, reports);
    const rule5::Proof proof(evidence);
    causes =
        map_indices(subjects_.size(), [&](std::uint32_t row) { return cause_of(evidence, proof, judgement, row); });
    for (std::size_t row = 0; row < subjects_.size(); ++row) subjects_[row].standing = judgement.standings[row];
    return judgement.findings;
  }

  std::vector<Cause> causes;  // By row of the roster.

 private:
  const rule5::Weights& weights_;
  LatencyModel model_ = LatencyModel::built_in();
  std::vector<bool> founders_;
  std::vector<std::string> ids_;
  std::vector<rule5::Subject> subjects_;
  rule5::Draw draw_;
  Epoch epoch_;
};

Shares worst_epoch_of(const Case& which, const rule5::Weights& weights) {
  Plot plot(which);
  SortingRule rule(weights);
  Shares worst{101};
  play(plot, rule, plot.usual_last_epoch(), [&](const Round& round) {
    if (rule.causes.empty()) return;
    Shares counts{};
    double honest = 0;
    for (std::size_t row = 0; const std::uint32_t relay : round.scenario.listed()) {
      counts[rule.causes[row++]] += round.honest(relay) ? 100 : 0;
      honest += round.honest(relay) ? 1 : 0;
    }
    for (double& count : counts) count /= honest;
    worst = std::min(worst, counts);
  });
  return worst;
}

}  // namespace
}  // namespace driftway

int main(int count, char** words) {
  using namespace driftway;
  const auto weights = rule5::Weights::from_file(bytes_of(read_file(words[3])));
  Case first{.seed = std::stoull(words[5])};
  first.mesh = MeshFiles{words[1], words[2]}.read();
  first.settings["world"] = words[4];
  const auto cases = cases_of(first, std::vector<std::string>(words + 7, words + count), std::stoi(words[6]));
  fmt::print("{:20} verified barred no-witness slow split estranged outvoted network\n", "");
  in_parallel(cases.size(), std::thread::hardware_concurrency(), [&](std::size_t number) {
    const Case& which = cases[number];
    fmt::print("{:14} {:5} {:7.2f}\n", which.family, which.seed, fmt::join(worst_epoch_of(which, *weights), " "));
  });
}
