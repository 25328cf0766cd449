// Step 6: what the rule makes of each relay, once it knows which cohorts to believe.
#pragma once

#include "frozen/rule2/charges.h"
#include "frozen/rule2/locate.h"

namespace driftway::rule2 {

// The vote on one relay. Bad routes to far places can drown the voice of a few neighbours, so that also counts alone.
struct Vote {
  Tally all;
  std::optional<Tally> near;  // Empty if most believed witnesses of other towns find the relay late.

  bool rules_out(std::size_t circle, std::int64_t bar) const {
    return all.least_share(circle) >= bar || (near && near->least_share(circle) >= kHighBar);
  }
  // The tally that comes nearest to proving the claim, and the share that it needs.
  std::pair<const Tally&, std::int64_t> best(std::int64_t bar) const {
    if (all.proof() < bar && near && near->proof() * bar > all.proof() * kHighBar) return {*near, kHighBar};
    return {all, bar};
  }
  bool proves(std::int64_t bar) const { return all.proof() >= bar || (near && near->proof() >= kHighBar); }
};

// The arguments must outlive it.
class Hearing {
 public:
  Hearing(const LatencyModel& model, std::span<const Subject> subjects, const Schedule& schedule,
          const Measurements& measurements);
  Hearing(const Hearing&) = delete;
  Hearing& operator=(const Hearing&) = delete;

  const Evidence evidence;
  Cohorts cohorts;
  Dissent dissent;
  const Charges charges;
  const Rivals rivals;
  const std::vector<bool> vetoed;      // By relay: neither its cohort nor its own vote speaks for it.
  const std::vector<bool> believed;    // By relay: it vouches, its cohort is accepted, and it is not vetoed.
  const std::vector<Families> common;  // By town: a newcomer needs one of these.

  // The vote on one relay, and the share that it needs if it has no cohort to stand with.
  Vote vote_on(std::uint32_t relay) const;
  std::uint16_t voice_of(std::uint32_t witness) const;
  Ticks testimony(std::uint32_t relay, const Timing& timing) const;
  std::int64_t bar_for(std::uint32_t relay) const;
  bool is_marginal(std::uint32_t relay) const;  // It would lose that vote if its times were kLuck longer.

  bool has_only_rare_families(std::uint32_t relay) const;  // It has no voice yet, and none of `common`.

  // Whether its claim lies among the believed witnesses who found it too quick to be kFalse farther off, and not
  // beyond them all.
  bool is_surrounded(std::uint32_t relay) const;

  // All but `since`, from this epoch alone.
  Finding finding_of(std::uint32_t relay, Location location) const;

  // The addresses of a verified relay that its witnesses timed. A pair times every family that both ends have.
  Families vouched_families(std::uint32_t relay) const;

 private:
  Vote count(std::uint32_t relay, std::size_t first_circle, const auto& time_of, const auto& takes_part) const;
  Reason reason_of(std::uint32_t relay, const Vote& vote) const;
  bool is_unreachable(std::uint32_t relay) const;
  Reason reason_against(std::uint32_t relay) const;
  Basis basis_of(std::uint32_t relay) const;
  std::int64_t backers_of(std::uint32_t relay) const;
  std::uint16_t margin_of(std::uint32_t relay) const;
};

}  // namespace driftway::rule2
