// An epoch, shrunk to a few thousand relays so that it is cheap to keep and to judge again. A small one is not sampled.
//
// Busy places are sampled, and quiet ones kept. A relay that is left out hands some of its pairs to a *stand-in*: one
// that was kept, at its place, with its finding and a similar line. So every time is still one that was measured, and a
// town's disputes and bad routes stay in.
#pragma once

#include <map>

#include "geo/sphere.h"
#include "log/rules.h"
#include "log/verdict.h"

namespace driftway {

// What the rule was given for one complete epoch, and what it answered. The lists are in step with the roster.
struct JudgedEpoch {
  const Rules& rules;
  const AuditParameters& parameters;
  std::span<const Auditee> subjects;
  const Draw& draw;
  const Measurements& measurements;
  const Verdict& verdict;
};

struct Survey {
  static constexpr std::size_t kUsualSample = 3000;
  static constexpr std::uint32_t kMostNewcomers = 3;  // Every relay has room for so many more partners.

  explicit Survey(const JudgedEpoch& epoch, std::size_t sample = kUsualSample);

  std::size_t sample_size() const { return subjects.size(); }
  bool is_verified(std::uint32_t relay) const { return verdict.findings[relay].status == Status::kVerified; }

  Rules rules;
  AuditParameters parameters;
  std::vector<Auditee> subjects;
  Draw draw;
  Measurements measurements;
  Verdict verdict;
  std::vector<Point> points;                           // By relay, as is the next.
  std::vector<Microseconds> lines;                     // What its access line seems to add.
  std::map<Position, std::size_t> verified_witnesses;  // Of the whole epoch.
};

// Of a pair's two reports, so that no one liar makes a route look quick. Empty if neither has an answer.
std::optional<Microseconds> slower_answer(RoundTrip one, RoundTrip other);

}  // namespace driftway
