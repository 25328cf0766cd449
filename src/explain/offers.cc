#include "explain/offers.h"

#include "client/filter.h"
#include "log/table.h"

namespace driftway {

Offers::Offers(Verdict verdict, const State& of_its_epoch, const std::set<Country>& only)
    : Offers(table_of(std::move(verdict), of_its_epoch.roster, of_its_epoch.rules), only) {}

Offers::Offers(const Verdict& table, const std::set<Country>& only) : is_offered_(table.relays.size()) {
  for (const Audited& relay : table.relays) {
    claimed_.push_back(relay.claim.country);
    if (only.empty() || only.contains(relay.claim.country)) by_country_.try_emplace(relay.claim.country);
  }
  for (auto& [country, offer] : by_country_) {
    const client::Choice choice(table, {.claimed = {country}});
    for (const std::size_t row : choice.rows()) {
      const Finding& finding = table.findings[row];
      offer.basis = offer.relays++ == 0 ? finding.basis : std::min(offer.basis, finding.basis);
      offer.within_km = std::max(offer.within_km, finding.within_km);
      if (claimed_[row] == country) is_offered_[row] = true;  // The others are in its territories.
    }
  }
}

Offer Offers::of(std::size_t row) const {
  Offer offer = by_country_.at(claimed_.at(row));
  offer.is_made = is_offered_[row];
  return offer;
}

}  // namespace driftway
