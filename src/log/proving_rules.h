// What the versions that admit by a proof, 5 and later, need around them to be called by the log. Version 5 is
// released, so a change here must leave its bytes alone: tests/log/released_rules_test.cc holds them.
#pragma once

#include "base/parallel.h"
#include "log/rules.h"

namespace driftway {

// `Version` has the rule's types and functions, its `kNumber`, and `heirs`, which carries an older rule's standing
// over.
template <typename Version>
class ProvingRules {
 public:
  using Subject = Version::Subject;
  using OwnDraw = Version::Draw;
  using Weights = Version::Weights;

  // Standing that an older rule left is carried over when it is first read, so it may wait through incomplete epochs,
  // among the former relays or in a genesis.
  static std::vector<Subject> subjects_of(std::span<const Auditee> auditees) {
    std::vector<Auditee> unheard;
    for (const Auditee& each : auditees) {
      if (!Memory::is_in(each.standing.memory)) unheard.push_back({each.claim, each.families, each.standing});
    }
    const std::vector<Subject> heirs = Version::heirs(unheard);
    const std::uint32_t last = last_hearing(auditees);
    std::vector<Subject> subjects;
    subjects.reserve(auditees.size());
    for (auto heir = heirs.begin(); const Auditee& each : auditees) {
      const KeptStanding& kept = each.standing;
      Standing standing = Memory::is_in(kept.memory) ? decode<Memory>(kept.memory).standing : heir++->standing;
      if (Memory::hearing_in(kept.memory) != last) standing = after_absence(standing);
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

  // The rule's own form of what Rules::draw_schedule gave for these subjects, or of any other pairs among them.
  static OwnDraw draw_of(const Draw& drawn, std::span<const Subject> subjects) {
    OwnDraw own{.schedule = drawn.schedule, .towns = Version::Towns::of(subjects)};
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
      seat(std::span(own.strangers.at(relay)).first(Version::kRings), next);
      seat(std::span(own.strangers.at(next)).last(Version::kRings), relay);
    }
    return own;
  }

  // The weights must outlive the result. States record `name`: see Rules::weights.
  static Rules with(const Weights& weights, const Digest& name) {
    return {.draw_schedule =
                [](const AuditParameters& /*parameters*/, std::span<const Auditee> auditees, const Digest& beacon) {
                  return in_common_form(Version::draw(subjects_of(auditees), beacon));
                },
            .judge =
                [&weights](const AuditParameters& parameters, std::span<const Auditee> auditees, const Draw& drawn,
                           const Measurements& measurements, Epoch epoch) {
                  JudgeAgain judge = judge_of(parameters, weights, auditees, drawn, epoch);
                  Assessment assessment = judge(measurements);
                  assessment.judge_again = std::move(judge);
                  return assessment;
                },
            .explain = explain_by(weights, nullptr),
            .ignores_replaced_relays = true,
            .weights = name};
  }

 private:
  using Standing = decltype(Subject::standing);
  static constexpr std::size_t kSlots = std::tuple_size_v<typename OwnDraw::Panel>;

  struct Memory {
    std::uint8_t version = Version::kNumber;
    std::uint32_t hearing = 0;  // Counts the complete epochs under this rule, up to the last one that judged the relay.
    Standing standing;

    // Versions 1 and 2 left at most three bytes, and later ones start with their number, or 0.
    static bool is_in(const Bytes& bytes) {
      return bytes.size() > sizeof(hearing) && bytes.front() == Version::kNumber;
    }
    static std::uint32_t hearing_in(const Bytes& bytes) {
      return is_in(bytes) ? Reader(ByteView(bytes).subspan(1)).get<std::uint32_t>() : 0;
    }
  };

  static std::uint32_t last_hearing(std::span<const Auditee> auditees) {
    std::uint32_t last = 0;
    for (const Auditee& each : auditees) last = std::max(last, Memory::hearing_in(each.standing.memory));
    return last;
  }

  static JudgeAgain judge_of(const AuditParameters& parameters, const Weights& weights,
                             std::span<const Auditee> auditees, const Draw& drawn, Epoch epoch) {
    std::vector<Subject> subjects = subjects_of(auditees);
    OwnDraw own = draw_of(drawn, subjects);
    const auto judge = std::make_shared<const typename Version::Judge>(parameters.model, weights, std::move(subjects),
                                                                       std::move(own), epoch);
    return [&weights, judge, hearing = last_hearing(auditees) + 1](const Measurements& measurements) {
      auto judgement = (*judge)(measurements);
      return Assessment{
          judgement.complete, std::move(judgement.findings),
          map_indices(judgement.standings.size(),
                      [&](std::uint32_t relay) { return kept_after(hearing, judgement.standings[relay]); }),
          std::move(judgement.vouched), explain_by(weights, std::move(judgement.notes))};
    };
  }

  static KeptStanding kept_after(std::uint32_t hearing, Standing standing) {
    KeptStanding kept{std::exchange(standing.record.witness, false), std::exchange(standing.repute.verified_since, {})};
    kept.memory = encode(Memory{.hearing = hearing, .standing = standing});
    kept.memory.shrink_to_fit();
    require(kept.memory.size() <= kMostMemoryBytes, "the rule remembers too much of a relay");
    return kept;
  }

  // Its proofs are old, and its tag may since have gone to another relay. It keeps its panel, or a mover could shed its
  // past by an hour away. A slot whose tag has changed hands only gives one pair a wrong past, until it is redrawn.
  static Standing after_absence(const Standing& before) {
    Standing standing = before.at_new_address();
    standing.tag = 0;
    return standing;
  }

  static Draw in_common_form(OwnDraw drawn) {
    static_assert(kSlots <= std::tuple_size_v<Draw::Panel> && OwnDraw::kNobody == Draw::kNobody);
    Draw common{std::move(drawn.schedule), std::vector<Draw::Panel>(drawn.panels.size())};
    for (std::size_t relay = 0; relay < drawn.panels.size(); ++relay) {
      common.panels[relay].fill(Draw::kNobody);
      std::ranges::copy(drawn.panels[relay], common.panels[relay].begin());
    }
    common.strangers.reserve(Version::kRings * drawn.strangers.size());
    for (std::size_t ring = 0; ring < Version::kRings; ++ring) {
      for (std::uint32_t relay = 0; relay < drawn.strangers.size(); ++relay) {
        if (const std::uint32_t next = drawn.strangers[relay][ring]; next != Draw::kNobody)
          common.strangers.push_back({relay, next});
      }
    }
    return common;
  }

  static Explain explain_by(const Weights& weights, std::shared_ptr<const typename Version::Notes> notes) {
    return [&weights, notes = std::move(notes)](const AuditParameters& parameters, std::vector<Auditee> auditees,
                                                const Draw& drawn, const Measurements& measurements, Epoch epoch) {
      std::vector<Subject> subjects = subjects_of(std::exchange(auditees, {}));
      OwnDraw own = draw_of(drawn, subjects);
      return Version::explain(parameters.model, weights, std::move(subjects), std::move(own), measurements, epoch,
                              notes.get());
    };
  }
};

}  // namespace driftway
