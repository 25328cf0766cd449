#include "files/finding_csv.h"

#include "audit/shown_estimate.h"
#include "files/csv_writer.h"

namespace driftway {

std::array<std::string, kFindingColumns.size()> finding_cells(const Finding& finding, bool has_score) {
  const std::optional<Estimate> estimate = shown_estimate(finding);
  const bool proven = finding.basis != Basis::kNone;
  std::string countries;
  for (const Country& country : finding.countries) countries.append(countries.empty() ? 0 : 1, ' ') += country.text();
  return {std::string(to_string(finding.status)),
          std::string(to_string(finding.reason)),
          has_score ? decimal_text(finding.score_percent, 2) : "",
          estimate ? decimal_text(estimate->position.latitude_tenths, 1) : "",
          estimate ? decimal_text(estimate->position.longitude_tenths, 1) : "",
          estimate ? std::to_string(estimate->radius_km) : "",
          std::move(countries),
          finding.since ? std::to_string(finding.since->value) : "",
          std::to_string(finding.margin),
          proven ? std::to_string(finding.within_km) : "",
          proven ? std::string(to_string(finding.basis)) : ""};
}

}  // namespace driftway
