#include "preview/preview_words.h"

#include <fmt/format.h>

namespace driftway {
namespace {

std::string likely_cause(const Finding& finding) {
  switch (finding.reason) {
    case Reason::kTooFewWitnesses:
      return "No witness is near enough to tell this place from one 1,000 km away. A better line would not help.";
    case Reason::kInconclusive:
      return "Its round trips would leave a place 1,000 km away possible. It needs a quicker line, or a place nearer "
             "to witnesses.";
    case Reason::kContested:
      return "Its round trips may be quick enough, but the rule would not believe it: the relays around it are in "
             "dispute, or liars look as it would.";
    case Reason::kOtherCountry:
      return "Its round trips would rule out the country that it claims.";
    default:
      return fmt::format("The reason would be {}.", to_string(finding.reason));
  }
}

std::string likely_basis(const Finding& finding) {
  if (finding.basis == Basis::kNone) return "It would have no proof of its own.";
  return fmt::format("{} would place it within {} km, so its basis would be {}.",
                     finding.basis == Basis::kOwnTown ? "Mainly its neighbours" : "Witnesses in other places",
                     finding.within_km, to_string(finding.basis));
}

}  // namespace

std::vector<std::string> summary_of(const Prospect& prospect, const Preview& preview) {
  const Finding& likely = preview.likeliest();
  const bool verified = likely.status == Status::kVerified;
  const std::string_view country = prospect.claim.country.text();
  std::vector<std::string> summary{
      fmt::format("Likely {}: it was verified in {} of {} trials.", to_string(likely.status), preview.verified_trials(),
                  preview.trials.size()),
      verified ? likely_basis(likely) : likely_cause(likely),
      fmt::format("`fetch --country {}` would likely {}offer it: it did in {} of the trials.", country,
                  preview.is_likely_offered() ? "" : "not ", preview.offered_trials())};
  if (verified && !preview.is_likely_offered()) {
    summary.back() += " Other relays there have stronger evidence, so only clients that give `--any-evidence` get it.";
  }
  if (verified) {
    const std::string spare =
        preview.spare > Milliseconds{} ? fmt::format("{} ms or more", preview.spare.count()) : "almost no time";
    summary.push_back(
        fmt::format("It has {} to spare on each round trip, for a provider that routes worse than expected.", spare));
  }
  summary.emplace_back(
      "The log cannot show how your provider routes, so without your own pings about one preview in ten is wrong.");
  return summary;
}

}  // namespace driftway
