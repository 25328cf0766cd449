#include "log/version5.h"

#include "frozen/rule5/explain.h"
#include "frozen/rule5/inherit.h"
#include "log/proving_rules.h"

namespace driftway {
namespace {

struct Fifth {
  using Subject = rule5::Subject;
  using Draw = rule5::Draw;
  using Towns = rule5::Towns;
  using Weights = rule5::Weights;
  using Notes = rule5::Notes;

  class Judge {
   public:
    Judge(LatencyModel model, const Weights& weights, std::vector<Subject> subjects, Draw drawn, Epoch epoch)
        : model_(std::move(model)),
          weights_(weights),
          subjects_(std::move(subjects)),
          draw_(std::move(drawn)),
          epoch_(epoch) {}

    rule5::Judgement operator()(const Measurements& measurements) const {
      return rule5::judge(model_, weights_, subjects_, draw_, measurements, epoch_);
    }

   private:
    LatencyModel model_;
    const Weights& weights_;
    std::vector<Subject> subjects_;
    Draw draw_;
    Epoch epoch_;
  };

  static constexpr std::uint8_t kNumber = 5;
  static constexpr std::size_t kRings = rule5::kRings;
  static constexpr auto draw = rule5::draw;
  static constexpr auto explain = rule5::explain;

  static std::vector<Subject> heirs(std::span<const Auditee> older) {
    return rule5::inherited(driftway::subjects_of(older));
  }
};

}  // namespace

Rules fifth_rules(const rule5::Weights& weights, const Digest& name) {
  return ProvingRules<Fifth>::with(weights, name);
}

std::vector<rule5::Subject> rule5::subjects_of(std::span<const Auditee> auditees) {
  return ProvingRules<Fifth>::subjects_of(auditees);
}

rule5::Draw rule5::draw_of(const driftway::Draw& drawn, std::span<const Subject> subjects) {
  return ProvingRules<Fifth>::draw_of(drawn, subjects);
}

}  // namespace driftway
