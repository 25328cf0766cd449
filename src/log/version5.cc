#include "log/version5.h"

#include "rule/explain.h"
#include "rule/inherit.h"

namespace driftway {
namespace {

struct FifthMemory {
  static constexpr std::uint8_t kVersion = 5;

  std::uint8_t version = kVersion;
  std::uint32_t hearing = 0;  // Counts the complete epochs under this rule, up to the last one that judged the relay.
  rule5::Standing standing;

  // Versions 1 and 2 left at most three bytes, and later ones start with a lower number.
  static bool is_in(const Bytes& bytes) { return bytes.size() > sizeof(hearing) && bytes.front() == kVersion; }
  static std::uint32_t hearing_in(const Bytes& bytes) {
    return is_in(bytes) ? Reader(ByteView(bytes).subspan(1)).get<std::uint32_t>() : 0;
  }
};

std::uint32_t last_hearing(std::span<const Auditee> auditees) {
  std::uint32_t last = 0;
  for (const Auditee& each : auditees) last = std::max(last, FifthMemory::hearing_in(each.standing.memory));
  return last;
}

KeptStanding kept_after(std::uint32_t hearing, rule5::Standing standing) {
  KeptStanding kept{std::exchange(standing.record.witness, false), std::exchange(standing.repute.verified_since, {})};
  kept.memory = encode(FifthMemory{.hearing = hearing, .standing = standing});
  kept.memory.shrink_to_fit();
  require(kept.memory.size() <= kMostMemoryBytes, "the rule remembers too much of a relay");
  return kept;
}

// Its proofs are old, and its tag may since have gone to another relay. It keeps its panel, or a mover could shed its
// past by an hour away. A slot whose tag has changed hands only gives one pair a wrong past, until it is redrawn.
rule5::Standing after_absence(const rule5::Standing& before) {
  rule5::Standing standing = before.at_new_address();
  standing.tag = 0;
  return standing;
}

Draw in_common_form(rule5::Draw drawn) {
  static_assert(rule5::kSlots <= std::tuple_size_v<Draw::Panel> && rule5::Draw::kNobody == Draw::kNobody);
  Draw common{std::move(drawn.schedule), std::vector<Draw::Panel>(drawn.panels.size())};
  for (std::size_t relay = 0; relay < drawn.panels.size(); ++relay) {
    common.panels[relay].fill(Draw::kNobody);
    std::ranges::copy(drawn.panels[relay], common.panels[relay].begin());
  }
  common.strangers.reserve(rule5::kRings * drawn.strangers.size());
  for (std::size_t ring = 0; ring < rule5::kRings; ++ring) {
    for (std::uint32_t relay = 0; relay < drawn.strangers.size(); ++relay) {
      if (const std::uint32_t next = drawn.strangers[relay][ring]; next != Draw::kNobody)
        common.strangers.push_back({relay, next});
    }
  }
  return common;
}

Explain explain_by(const rule5::Weights& weights, std::shared_ptr<const rule5::Notes> notes) {
  return [&weights, notes = std::move(notes)](const AuditParameters& parameters, std::vector<Auditee> auditees,
                                              const Draw& drawn, const Measurements& measurements, Epoch epoch) {
    std::vector<rule5::Subject> subjects = rule5::subjects_of(std::exchange(auditees, {}));
    rule5::Draw own = rule5::draw_of(drawn, subjects);
    return rule5::explain(parameters.model, weights, std::move(subjects), std::move(own), measurements, epoch,
                          notes.get());
  };
}

}  // namespace

std::vector<rule5::Subject> rule5::subjects_of(std::span<const Auditee> auditees) {
  std::vector<Auditee> unheard;
  for (const Auditee& each : auditees) {
    if (!FifthMemory::is_in(each.standing.memory)) unheard.push_back({each.claim, each.families, each.standing});
  }
  const std::vector<Subject> heirs = inherited(driftway::subjects_of(unheard));
  const std::uint32_t last = last_hearing(auditees);
  std::vector<Subject> subjects;
  subjects.reserve(auditees.size());
  for (auto heir = heirs.begin(); const Auditee& each : auditees) {
    const KeptStanding& kept = each.standing;
    Standing standing = FifthMemory::is_in(kept.memory) ? decode<FifthMemory>(kept.memory).standing : heir++->standing;
    if (FifthMemory::hearing_in(kept.memory) != last) standing = after_absence(standing);
    if (kept.moved) standing = standing.at_new_address();
    standing.record.witness = kept.witness;
    standing.repute.verified_since = kept.verified_since;
    Subject& subject = subjects.emplace_back(Subject{each.claim, each.families, standing});
    subject.is_expected = each.is_expected;
    subject.is_dormant = each.is_dormant;
    subject.is_unlisted = each.is_unlisted;
  }
  return subjects;
}

rule5::Draw rule5::draw_of(const driftway::Draw& drawn, std::span<const Subject> subjects) {
  Draw own{.schedule = drawn.schedule, .towns = Towns::of(subjects)};
  own.panels.resize(subjects.size());
  own.strangers.resize(subjects.size());
  for (std::size_t relay = 0; relay < subjects.size(); ++relay) {
    own.panels[relay].fill(Draw::kNobody);
    own.strangers[relay].fill(Draw::kNobody);
    if (relay < drawn.panels.size()) std::copy_n(drawn.panels[relay].begin(), kSlots, own.panels[relay].begin());
  }
  const auto seat = [](std::span<std::uint32_t> side, std::uint32_t stranger) {
    if (const auto free = std::ranges::find(side, Draw::kNobody); free != side.end()) *free = stranger;
  };
  for (const auto [relay, next] : drawn.strangers) {
    seat(std::span(own.strangers.at(relay)).first(kRings), next);
    seat(std::span(own.strangers.at(next)).last(kRings), relay);
  }
  return own;
}

Rules fifth_rules(const rule5::Weights& weights, const Digest& name) {
  return {
      .draw_schedule =
          [](const AuditParameters& /*parameters*/, std::span<const Auditee> auditees, const Digest& beacon) {
            return in_common_form(rule5::draw(rule5::subjects_of(auditees), beacon));
          },
      .judge =
          [&weights](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& drawn,
                     const Measurements& measurements, Epoch epoch) {
            const std::vector<rule5::Subject> subjects = rule5::subjects_of(auditees);
            rule5::Judgement judgement =
                rule5::judge(parameters.model, weights, subjects, rule5::draw_of(drawn, subjects), measurements, epoch);
            Assessment assessment{judgement.complete, std::move(judgement.findings), {}, std::move(judgement.vouched)};
            const std::uint32_t hearing = last_hearing(auditees) + 1;
            assessment.standings.reserve(subjects.size());
            for (const rule5::Standing& standing : judgement.standings)
              assessment.standings.push_back(kept_after(hearing, standing));
            assessment.explain_again = explain_by(weights, std::move(judgement.notes));
            return assessment;
          },
      .explain = explain_by(weights, nullptr),
      .ignores_replaced_relays = true,
      .weights = name};
}

}  // namespace driftway
