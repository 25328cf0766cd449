#include "lab/sim/quick_rules.h"

#include "audit/pairs.h"
#include "base/random.h"

namespace driftway::sim {
namespace {

constexpr std::size_t kPartnersEachWay = 3;

Draw draw_ring(const AuditParameters& /*parameters*/, std::span<const Auditee> subjects, const Digest& beacon) {
  const std::vector<std::uint32_t> ring = Random(beacon, "ring").permutation(subjects.size());
  std::vector<Pair> pairs;
  for (std::size_t at = 0; at < ring.size(); ++at) {
    for (std::size_t step = 1; step <= kPartnersEachWay; ++step) {
      const Pair pair{ring[at], ring[(at + step) % ring.size()]};
      if ((subjects[pair.a].families & subjects[pair.b].families) != 0) pairs.push_back(pair);
    }
  }
  return {schedule_of(subjects.size(), pairs)};
}

Assessment judge_by_answers(std::uint16_t version, const AuditParameters& parameters, std::span<const Auditee> subjects,
                            const Schedule& schedule, const Measurements& measurements) {
  const auto asked = static_cast<std::size_t>(std::ranges::count_if(measurements, &RoundTrip::asked));
  Assessment judgement{.complete = 100 * asked >= parameters.least_asked_percent * measurements.size()};
  for (const Auditee& subject : subjects) judgement.standings.push_back(subject.standing);
  if (!judgement.complete) return judgement;
  const Measurements heard = incoming(schedule, measurements);
  for (std::uint32_t relay = 0; relay < subjects.size(); ++relay) {
    Finding finding{.margin = version};
    for (std::uint32_t entry = schedule.first[relay]; entry < schedule.first[relay + 1]; ++entry) {
      finding.margin = static_cast<std::uint16_t>(31 * finding.margin + heard[entry].units);
      if (heard[entry].answered()) finding.status = Status::kVerified;
    }
    judgement.vouched.push_back(finding.status == Status::kVerified ? subjects[relay].families : 0);
    judgement.findings.push_back(std::move(finding));
  }
  return judgement;
}

}  // namespace

RuleBook quick_rules(std::uint16_t versions) {
  RuleBook book = RuleBook::released();
  book.versions.resize(versions, Rules(book.versions.back()));
  for (std::uint16_t version = kOldestRules.value; version <= versions; ++version) {
    Rules& rules = book.versions[version - 1];
    rules.draw_schedule = draw_ring;
    rules.judge = [version](const AuditParameters& parameters, std::span<const Auditee> subjects, const Draw& draw,
                            const Measurements& measurements, Epoch) {
      return judge_by_answers(version, parameters, subjects, draw.schedule, measurements);
    };
    rules.explain = {};
  }
  return book;
}

}  // namespace driftway::sim
