// For each place far from a claim, witnesses vote on "it answered too fast to be there".
//
// A witness weighs by how well it can tell the claim from that place, and k witnesses in one town weigh sqrt(k).
// A relay is judged only by what others measured, and silence counts as slow.
#pragma once

#include <vector>

#include "audit/audit.h"
#include "audit/towns.h"

namespace driftway {

struct Tally {
  // Of the far place that is least ruled out:
  std::uint8_t support_percent = 0;  // The share of the vote against that place.
  bool has_witnesses = false;        // Whether the weight cast there could have verified the claim.
  std::uint16_t margin = 0;          // The fewest witnesses whose changed votes would leave that place standing.

  bool refuted = false;  // For some far place, the witnesses who can tell agree that it is too slow for its claim.
};

class Vote {
 public:
  // `heard` is incoming() of the measurements. The arguments must outlive the vote.
  Vote(const AuditParameters& parameters, const Towns& towns, const Schedule& schedule, const Measurements& heard);

  std::vector<Tally> count(const std::vector<bool>& believed) const;  // Both by relay.

 private:
  struct Ballot;

  std::vector<Ballot> ballots_on(std::uint32_t relay, const std::vector<bool>& believed) const;
  std::vector<std::int16_t> floors_from(std::uint32_t town, const std::vector<std::uint32_t>& rivals) const;
  Tally tally(const std::vector<Ballot>& ballots, std::size_t rivals) const;

  const AuditParameters& parameters_;
  const Towns& towns_;
  const Schedule& schedule_;
  const Measurements& heard_;
  std::vector<Point> places_;
  std::vector<std::int16_t> typical_by_km_;
  std::vector<std::int16_t> floors_;  // By town, then place: the fastest credible answer, scaled.
};

}  // namespace driftway
