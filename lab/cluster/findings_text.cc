#include "lab/cluster/findings_text.h"

#include <limits>
#include <numeric>
#include <set>

#include "audit/shown_estimate.h"
#include "explain/account.h"
#include "geo/zone_map.h"
#include "lab/world/accuracy.h"

namespace driftway::lab {
namespace {

constexpr std::size_t kMostNamed = 5;

std::string_view country_at(Position position) { return country_name(nearest_town(point_at(position)).country); }

std::string relay_line(const Audited& relay, const Finding& finding, const Actor& actor) {
  std::string probably = "the times do not place it";
  if (const std::optional<Estimate> estimate = shown_estimate(finding)) {
    probably = fmt::format("the times say {} (within {} km)", country_at(estimate->position), estimate->radius_km);
  }
  const std::string off = actor.lie_km() > kFalseClaimKm ? fmt::format(", {:.0f} km off", actor.lie_km()) : "";
  return fmt::format("    {} claims {}; {}; truth: {}{}\n", relay.id, country_name(relay.claim.country), probably,
                     country_at(actor.body.position), off);
}

// An estimate that is far from the claim tells as much as a narrower one that is near it.
double vagueness(const Claim& claim, const Finding& finding) {
  if (!finding.estimate) return std::numeric_limits<double>::infinity();
  return finding.estimate->radius_km / (kFalseClaimKm + distance(finding.estimate->position, claim.position).value);
}

// Names those whom the times place best, each of another country: several with the status `deserved`, and one of each
// other.
template <typename Belongs>
std::string group_text(const Scenario& scenario, const Verdict& verdict, Belongs belongs, Status deserved) {
  std::vector<std::uint32_t> relays(verdict.findings.size());
  std::iota(relays.begin(), relays.end(), 0);
  std::ranges::sort(relays, {}, [&](std::uint32_t relay) {
    return std::pair(vagueness(verdict.relays[relay].claim, verdict.findings[relay]), relay);
  });
  std::string text;
  for (const Status status : {Status::kRejected, Status::kUnverified, Status::kVerified}) {
    std::size_t count = 0;
    std::set<Country> named;
    std::string lines;
    for (const std::uint32_t relay : relays) {
      if (!belongs(relay) || verdict.findings[relay].status != status) continue;
      ++count;
      if (named.size() < (status == deserved ? kMostNamed : 1) &&
          named.insert(verdict.relays[relay].claim.country).second) {
        lines += relay_line(verdict.relays[relay], verdict.findings[relay], scenario.cast[relay]);
      }
    }
    text += fmt::format("  {} {}\n{}", count, to_string(status), lines);
  }
  return text;
}

}  // namespace

std::string findings_text(const Scenario& scenario, const Verdict& verdict) {
  const auto is_honest = [&](std::uint32_t relay) { return counts_as_honest(scenario, relay, verdict.epoch); };
  const auto lies = [&](std::uint32_t relay) { return scenario.claims_falsely(relay); };
  return fmt::format(
      "\nThe verdict of epoch {}, naming relays that the times place best. Clients use only verified ones.\n"
      "False claims, over {:g} km off\n{}Honest relays\n{}\n",
      verdict.epoch.value, kFalseClaimKm, group_text(scenario, verdict, lies, Status::kRejected),
      group_text(scenario, verdict, is_honest, Status::kVerified));
}

}  // namespace driftway::lab
