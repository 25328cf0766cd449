// The query that narrows a verdict's text to some of its relays.
#pragma once

#include <set>

#include "api/route.h"
#include "client/groups.h"

namespace driftway {

class EpochAccounts;

client::CountryList countries_asked(const Call& call);  // The parameter `country`, if it is given. Throws HttpError.
inline bool is_among(const client::CountryList& asked, Country country) {
  return asked.empty() || asked.places().contains(country);
}
inline bool is_among(const client::CountryList& asked, const Claim& claim) {
  return asked.empty() || asked.covers(claim);
}

std::vector<RelayIndex> relays_asked(const Call& call, const EpochAccounts& accounts);  // Likewise for `relay`.

class VerdictFilter {
 public:
  static std::vector<std::string_view> parameters() { return {"country", "status", "basis"}; }

  explicit VerdictFilter(const Call& call);  // Throws HttpError.

  std::string query() const;  // With its "?", and the same however the filter was spelled. Empty if all pass.
  Verdict applied_to(Verdict verdict) const;

 private:
  // Each lets all pass if it is empty.
  client::CountryList countries_;
  std::set<Status> statuses_;
  std::set<Basis> bases_;
};

}  // namespace driftway
