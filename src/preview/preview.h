// What the audit would make of a relay that does not exist yet.
//
// Made-up newcomers are added to a survey of a sealed epoch. The rule itself draws their partners and judges it again,
// and the client's own filter chooses among the result. So nothing here knows how either decides. Only the newcomers'
// round trips are guessed: see likely_times.h.
#pragma once

#include "preview/likely_times.h"
#include "preview/prospect.h"

namespace driftway {

struct Preview {
  struct Trial {
    Finding finding;
    bool offered = false;  // To a client that asks for its country, with no other option.
  };
  struct Witness {
    RelayIndex relay;  // In the survey.
    Kilometres distance;
    Microseconds likely_time{};
  };

  std::vector<Trial> trials;     // Each with other partners and routes. The first has the likeliest outcome.
  std::vector<Witness> nearest;  // Some verified witnesses, the nearest first.
  std::vector<std::pair<Kilometres, std::size_t>> witnesses_within;  // All verified ones.
  Milliseconds spare{};  // With so much more on every round trip, it was still verified.

  const Finding& likeliest() const { return trials.front().finding; }
  std::size_t verified_trials() const {
    return std::ranges::count(trials, Status::kVerified, [](const Trial& trial) { return trial.finding.status; });
  }
  std::size_t offered_trials() const { return std::ranges::count_if(trials, &Trial::offered); }
  bool is_likely_offered() const { return 2 * offered_trials() > trials.size(); }
};

// The same question always has the same answer.
Preview preview_of(const Survey& survey, const Prospect& prospect, const Pings& pings = {});

// Whether a client that asks for the claim's country would get this relay, were it added to the verdict.
bool would_be_offered(const Verdict& verdict, const Claim& claim, const Finding& finding);

}  // namespace driftway
