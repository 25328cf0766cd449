#include "client/filter.h"

#include <set>
#include <utility>

#include "geo/zone_map.h"

namespace driftway::client {
namespace {

// Any proof this near is as good as another, so that one relay with a lucky route does not hide the rest.
constexpr std::uint16_t kNearEnoughKm = 250;

// Of the evidence that a relay is in a country. The greater is the stronger.
struct Strength {
  Basis basis = Basis::kNone;
  std::int32_t nearness = 0;  // Minus the distance within which it is proven.
  auto operator<=>(const Strength&) const = default;
};

// It never depends on how many relays share it, since claims are free and liars can outnumber any country.
Strength strength_of(const Finding& finding, Country country) {
  if (finding.basis == Basis::kNone) return {};
  const bool nowhere_else = !finding.countries.empty() && std::ranges::all_of(finding.countries, [&](Country possible) {
    return counts_under(possible, country);
  });
  return {finding.basis, -(nowhere_else ? kNearEnoughKm : std::max(finding.within_km, kNearEnoughKm))};
}

// The rows of the relays that claim the country and are verified, or with `any_status` that claim it at all.
std::vector<std::size_t> rows_of(const Verdict& verdict, Country country, bool any_status = false) {
  std::vector<std::size_t> rows;
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    if (!counts_under(verdict.relays[row].claim.country, country)) continue;
    if (any_status || verdict.findings.at(row).status == Status::kVerified) rows.push_back(row);
  }
  return rows;
}

std::vector<std::size_t> offered_rows(const Verdict& verdict, Country country, Breadth breadth) {
  std::vector<std::size_t> rows = rows_of(verdict, country, breadth == Breadth::kAll);
  if (breadth != Breadth::kStrongestEvidence || rows.empty()) return rows;
  const auto strength = [&](std::size_t row) { return strength_of(verdict.findings[row], country); };
  const Strength strongest = strength(std::ranges::max(rows, {}, strength));
  std::erase_if(rows, [&](std::size_t row) { return strength(row) < strongest; });
  return rows;
}

bool may_be_in(const Claim& claim, const Finding& finding, Country country) {
  return finding.countries.empty() || counts_under(claim.country, country) || in_country({country, claim.position}) ||
         std::ranges::any_of(finding.countries, [&](Country possible) { return counts_under(possible, country); });
}

bool meets_conditions(const Claim& claim, const Finding& finding, const Filter& filter) {
  return (finding.status == Status::kVerified || filter.breadth == Breadth::kAll) &&
         finding.margin >= filter.least_margin &&
         std::ranges::none_of(filter.excluded, [&](Country country) { return may_be_in(claim, finding, country); });
}

}  // namespace

Verdict filtered(Verdict verdict, const Filter& filter) {
  std::vector<bool> offered(verdict.relays.size(), filter.claimed.empty());
  for (const Country country : filter.claimed) {
    for (const std::size_t row : offered_rows(verdict, country, filter.breadth)) offered[row] = true;
  }
  std::vector<Audited> relays = std::exchange(verdict.relays, {});
  std::vector<Finding> findings = std::exchange(verdict.findings, {});
  for (std::size_t row = 0; row < relays.size(); ++row) {
    if (!offered[row] || !meets_conditions(relays[row].claim, findings.at(row), filter)) continue;
    verdict.relays.push_back(std::move(relays[row]));
    verdict.findings.push_back(std::move(findings[row]));
  }
  return verdict;
}

Assurance assurance_of(const Verdict& verdict, Country country) {
  Assurance assurance;
  std::set<Country> others;
  for (const std::size_t row : rows_of(verdict, country)) {
    const Finding& finding = verdict.findings[row];
    assurance.basis = assurance.relays++ == 0 ? finding.basis : std::min(assurance.basis, finding.basis);
    assurance.within_km = std::max(assurance.within_km, finding.within_km);
    assurance.anywhere = assurance.anywhere || finding.countries.empty();
    for (const Country possible : finding.countries) {
      if (!counts_under(possible, country)) others.insert(possible);
    }
  }
  assurance.others.assign(others.begin(), others.end());
  return assurance;
}

}  // namespace driftway::client
