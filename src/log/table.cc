#include "log/table.h"

#include <algorithm>
#include <bit>

#include "frozen/format2/table.h"

namespace driftway {
namespace {

constexpr RuleVersion kFirstWithDoubts{3};
constexpr Country kAnyCountry{};  // Stands for an epoch that ruled out none. It sorts first.

void keep_repeated_doubts(Finding& verified, const RecentFindings& doubts) {
  auto margins = doubts.margins;
  std::ranges::nth_element(margins, margins.begin() + 1);
  if (margins[1] != RecentFindings::kNoMargin) verified.margin = std::min<std::uint16_t>(verified.margin, margins[1]);

  std::vector<Country>& possible = verified.countries;
  unsigned anywhere = 0;
  for (const auto& [country, epochs] : doubts.countries) {
    if (country == kAnyCountry) anywhere = epochs;
    if (possible.empty() || std::popcount(anywhere) > 1) return possible.clear();
    if (std::popcount(epochs | anywhere) < 2) continue;
    const auto place = std::ranges::lower_bound(possible, country);
    if (place == possible.end() || *place != country) possible.insert(place, country);
  }
}

// The epoch takes the place of the one kEpochsOfDoubt before it.
void remember_doubts(RecentFindings& doubts, const Finding* verified, Epoch epoch) {
  const std::uint32_t slot = epoch.value % kEpochsOfDoubt;
  const auto note = [&](Country country) {
    auto place = std::ranges::lower_bound(doubts.countries, country, {}, &RecentFindings::Possible::country);
    if (place == doubts.countries.end() || place->country != country) place = doubts.countries.insert(place, {country});
    place->epochs |= 1U << slot;
  };
  doubts.margins.at(slot) = RecentFindings::kNoMargin;
  for (RecentFindings::Possible& each : doubts.countries) each.epochs &= ~(1U << slot);
  if (verified != nullptr) {
    doubts.margins.at(slot) = std::min<std::uint16_t>(verified->margin, RecentFindings::kNoMargin);
    if (verified->countries.empty()) note(kAnyCountry);
    std::ranges::for_each(verified->countries, note);
  }
  std::erase_if(doubts.countries, [](const RecentFindings::Possible& each) { return each.epochs == 0; });
}

}  // namespace

Verdict table_of(Verdict verdict, const Roster& roster, RuleVersion rules) {
  require(!verdict.complete || verdict.findings.size() == roster.size(), "the verdict is not that of the roster");
  verdict.has_diagnostics = false;
  for (std::size_t row = 0; verdict.complete && row < roster.size(); ++row) {
    Finding& finding = verdict.findings[row];
    finding.score_percent = 0;
    finding.estimate.reset();
    if (finding.status != Status::kVerified) {
      finding.countries.clear();
    } else if (rules < kFirstWithDoubts) {
      rule2::steady(finding, roster[row], verdict.epoch, rules);
    } else if (const auto* doubts = std::get_if<RecentFindings>(&roster[row].stated)) {
      keep_repeated_doubts(finding, *doubts);
    }
  }
  return verdict;
}

void remember_findings(Roster& roster, const Verdict& verdict, RuleVersion rules) {
  for (std::size_t row = 0; row < roster.size(); ++row) {
    const bool is_verified = verdict.complete && verdict.findings[row].status == Status::kVerified;
    auto& stated = roster[row].stated;
    if (rules >= kFirstWithDoubts) {
      if (!std::holds_alternative<RecentFindings>(stated))
        stated.emplace<RecentFindings>().margins.fill(RecentFindings::kNoMargin);
      auto& doubts = std::get<RecentFindings>(stated);
      remember_doubts(doubts, is_verified ? &verdict.findings[row] : nullptr, verdict.epoch);
      if (doubts.countries.empty()) stated = {};
    } else if (is_verified) {
      rule2::remember_finding(roster[row], verdict.findings[row], verdict.epoch, rules);
    }
  }
}

void expire_stated(Roster& roster, const Roster& before, Epoch /*epoch*/) {
  for (auto earlier = before.begin(); Relay & relay : roster) {
    if (std::holds_alternative<std::monostate>(relay.stated)) continue;
    earlier = std::ranges::find(earlier, before.end(), relay.id(), &Relay::id);
    require(earlier != before.end(), "a relay that is new to the roster has findings");
    const Entry& was = earlier->entry;
    if (was.key != relay.entry.key || was.description.claim != relay.entry.description.claim) relay.stated = {};
  }
}

}  // namespace driftway
