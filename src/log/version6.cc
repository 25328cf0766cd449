#include "log/version6.h"

#include "log/proving_rules.h"
#include "log/version5.h"
#include "rule/explain.h"
#include "rule/inherit.h"

namespace driftway {
namespace {

struct Sixth {
  using Subject = rule6::Subject;
  using Draw = rule6::Draw;
  using Towns = rule6::Towns;
  using Weights = rule6::Weights;
  using Judge = rule6::Judge;
  using Notes = rule6::Notes;

  static constexpr std::uint8_t kNumber = 6;
  static constexpr std::size_t kRings = rule6::kRings;
  static constexpr auto draw = rule6::draw;
  static constexpr auto explain = rule6::explain;

  static std::vector<Subject> heirs(std::span<const Auditee> older) {
    return rule6::inherited(rule5::subjects_of(older));
  }
};

}  // namespace

Rules sixth_rules(const rule6::Weights& weights, const Digest& name) {
  return ProvingRules<Sixth>::with(weights, name);
}

std::vector<rule6::Subject> rule6::subjects_of(std::span<const Auditee> auditees) {
  return ProvingRules<Sixth>::subjects_of(auditees);
}

rule6::Draw rule6::draw_of(const driftway::Draw& drawn, std::span<const Subject> subjects) {
  return ProvingRules<Sixth>::draw_of(drawn, subjects);
}

}  // namespace driftway
