#include "history/turnover.h"

#include <algorithm>
#include <map>

namespace driftway::history {
namespace {

using Entries = std::vector<Epoch>;  // Ascending.

std::int64_t entries_since(const Entries& entries, Epoch start) {
  return entries.end() - std::ranges::lower_bound(entries, start);
}

// The earliest epoch since which the country has far more new relays than the churn elsewhere would give it: half of
// those that should be older are not.
std::optional<Epoch> start_of_turnover(const Entries& country, const Entries& network) {
  const std::int64_t size = std::ssize(country);
  const std::int64_t others = std::ssize(network) - size;
  for (const Epoch start : others == 0 ? Entries{} : country) {
    const std::int64_t fresh = entries_since(country, start);
    const std::int64_t by_churn = size * (entries_since(network, start) - fresh) / others;
    if (fresh - by_churn >= std::max(kLeastNewBeyondChurn, (size - by_churn + 1) / 2)) return start;
  }
  return std::nullopt;
}

}  // namespace

std::vector<bool> in_new_majority(const Roll& roll, std::span<const Epoch> entered) {
  Entries network(entered.begin(), entered.end());
  std::ranges::sort(network);
  std::map<Country, Entries> countries;
  for (std::size_t row = 0; row < entered.size(); ++row)
    countries[roll[row].mark.claim.country].push_back(entered[row]);
  std::map<Country, std::optional<Epoch>> starts;
  for (auto& [country, entries] : countries) {
    std::ranges::sort(entries);
    starts[country] = start_of_turnover(entries, network);
  }
  std::vector<bool> fresh(roll.size());
  for (std::size_t row = 0; row < entered.size(); ++row) {
    const std::optional<Epoch> start = starts.at(roll[row].mark.claim.country);
    fresh[row] = start && entered[row] >= *start;
  }
  return fresh;
}

}  // namespace driftway::history
