#include "client/filter.h"

#include <fmt/ranges.h>

#include <bitset>
#include <numeric>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/quoted_text.h"
#include "client/blocks.h"
#include "client/failure.h"
#include "geo/zone_map.h"

#include "base/number_text.h"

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
  return {std::min(finding.basis, Basis::kOtherPlaces),
          -(nowhere_else ? kNearEnoughKm : std::max(finding.within_km, kNearEnoughKm))};
}

// Some countries, with their territories.
class Jurisdiction {
 public:
  explicit Jurisdiction(const std::vector<Country>& countries) {
    for (const Country country : countries) named_.set(index_of(country));
    covered_ = named_;
    for (const Country place : all_countries()) {
      if (names(state_of(place))) covered_.set(index_of(place));
    }
  }
  bool names(Country country) const { return named_[index_of(country)]; }
  bool covers(Country place) const { return covered_[index_of(place)]; }

 private:
  static std::uint16_t index_of(Country country) { return std::bit_cast<std::uint16_t>(country); }

  std::bitset<1 << 16> named_;
  std::bitset<1 << 16> covered_;
};

// Few relays are proven, and all clients make the same choice. So the best unproven relay sets the bar, and the proven
// hide the others who reach it only if they are half of them. That at most doubles a relay's share of the users.
void keep_strongest(const Verdict& verdict, Country country, std::vector<std::size_t>& rows) {
  const auto is_unproven = [&](std::size_t row) { return verdict.findings[row].basis != Basis::kProven; };
  const auto strength = [&](std::size_t row) { return strength_of(verdict.findings[row], country); };
  std::pair<bool, Strength> bar;
  for (const std::size_t row : rows) bar = std::max(bar, {is_unproven(row), strength(row)});
  std::erase_if(rows, [&](std::size_t row) { return strength(row) < bar.second; });
  if (2 * std::ranges::count_if(rows, is_unproven) <= std::ssize(rows)) std::erase_if(rows, is_unproven);
}

// By row: whether it is among the strongest of `rows` for a country that is named, which may be its own or its state.
std::vector<bool> strongest_among(const Verdict& verdict, const std::vector<std::size_t>& rows,
                                  const Jurisdiction& claimed) {
  std::map<Country, std::vector<std::size_t>> by_country;
  for (const std::size_t row : rows) {
    const Country own = verdict.relays[row].claim.country;
    if (claimed.names(own)) by_country[own].push_back(row);
    if (const Country state = state_of(own); state != own && claimed.names(state)) by_country[state].push_back(row);
  }
  std::vector<bool> is_strongest(verdict.relays.size());
  for (auto& [country, competitors] : by_country) {
    keep_strongest(verdict, country, competitors);
    for (const std::size_t row : competitors) is_strongest[row] = true;
  }
  return is_strongest;
}

// By the enum's own order and names, so that a stronger basis needs nothing here.
Basis basis_named(std::string_view text) {
  std::vector<std::string_view> names;
  for (std::uint8_t basis = 0; basis <= std::to_underlying(Basis::kLast); ++basis) {
    if (names.emplace_back(to_string(Basis{basis})) == text) return Basis{basis};
  }
  throw Invalid("{} is not one of {}", quoted_text(text), fmt::join(names, ", "));
}

}  // namespace

std::uint32_t number_value(std::string_view text, std::uint32_t least, std::uint32_t most) {
  if (const auto number = parse_number<std::uint32_t>(text); number && *number >= least && *number <= most)
    return *number;
  throw Invalid("{} is not a whole number from {} to {}", quoted_text(text), least, most);
}

bool flag_value(std::string_view text) {
  if (text != "0" && text != "1") throw Invalid("{} is not 0 or 1", quoted_text(text));
  return text == "1";
}

std::chrono::hours grace_value(std::string_view text) {
  constexpr std::uint32_t kLongestGraceHours = 24;
  return std::chrono::hours{number_value(text, 0, kLongestGraceHours)};
}

void Filter::set(std::string_view name, std::string_view text, const Groups& groups) {
  if (name == "country") {
    claimed.add(groups.list_of(text));
  } else if (name == "not_in") {
    for (const Country country : groups.countries_in(text)) {
      if (std::ranges::count(excluded, country) == 0) excluded.push_back(country);
    }
  } else if (name == "least_basis") {
    least_basis = std::max(least_basis, basis_named(text));
  } else if (name == "least_margin") {
    least_margin = std::max<std::uint16_t>(least_margin, number_value(text, 0, UINT16_MAX));
  } else if (name == "least_count") {
    least_count = std::max(least_count, number_value(text, 1, UINT32_MAX));
  } else if (name == "any_evidence" || name == "all") {
    if (flag_value(text)) breadth = std::max(breadth, name == "all" ? Breadth::kAll : Breadth::kAllVerified);
  } else {
    throw Invalid("there is no such filter");
  }
}

std::string spelled(std::string_view setting, Spelling spelling) {
  if (spelling == Spelling::kSetting) return std::string(setting);
  std::string option = fmt::format("--{}", setting);
  std::ranges::replace(option, '_', '-');
  return option;
}

Choice::Choice(const Verdict& verdict, const Filter& filter, Spelling spelling)
    : verdict_(&verdict), least_count_(filter.least_count), spelling_(spelling), rows_(verdict.relays.size()) {
  std::iota(rows_.begin(), rows_.end(), 0);
  const auto claim = [&](std::size_t row) -> const Claim& { return verdict.relays[row].claim; };
  const auto finding = [&](std::size_t row) -> const Finding& { return verdict.findings.at(row); };
  const bool has_country = !filter.claimed.empty();
  const Jurisdiction claimed(filter.claimed.named());
  const std::string country = spelled("country", spelling);

  if (has_country) keep_if("country", "", [&](std::size_t row) { return filter.claimed.covers(claim(row)); });
  if (filter.breadth != Breadth::kAll) {
    remove_unless(has_country ? country : "the verdict", "as not verified",
                  [&](std::size_t row) { return finding(row).status == Status::kVerified; });
  }
  if (has_country && filter.breadth == Breadth::kStrongestEvidence) {
    const std::vector<bool> is_strongest = strongest_among(verdict, rows_, claimed);
    remove_unless(
        country, fmt::format("as weaker than their country's best ({} keeps those)", spelled("any_evidence", spelling)),
        [&](std::size_t row) { return is_strongest[row]; });
  }
  keep_if("least_basis", "", [&](std::size_t row) { return finding(row).basis >= filter.least_basis; });
  keep_if("least_margin", "", [&](std::size_t row) { return finding(row).margin >= filter.least_margin; });
  if (filter.excluded.empty()) return;

  const Jurisdiction excluded(filter.excluded);
  std::unordered_map<std::uint32_t, bool> is_inside;  // By point: many relays claim each, and the map is slow to ask.
  keep_if("not_in", " for their claim", [&](std::size_t row) { return !excluded.covers(claim(row).country); });
  keep_if("not_in", " as the evidence leaves such a country possible", [&](std::size_t row) {
    const std::vector<Country>& possible = finding(row).countries;
    if (possible.empty() || std::ranges::any_of(possible, [&](Country each) { return excluded.covers(each); })) {
      return false;
    }
    const Position point = claim(row).position;
    const auto [known, is_new] = is_inside.try_emplace(std::bit_cast<std::uint32_t>(point));
    if (is_new)
      known->second = std::ranges::any_of(filter.excluded, [&](Country each) { return in_country({each, point}); });
    return !known->second;
  });
}

void Choice::keep_if(std::string_view setting, std::string_view how, const std::function<bool(std::size_t)>& passes) {
  const std::string name = spelled(setting, spelling_);
  remove_unless(name, fmt::format("by {}{}", name, how), passes);
}

void Choice::remove_unless(std::string blamed, std::string words, const std::function<bool(std::size_t)>& passes) {
  Removal removal{std::move(blamed), std::move(words)};
  for (const std::size_t row : std::exchange(rows_, {})) (passes(row) ? rows_ : removal.rows).push_back(row);
  if (!removal.rows.empty()) removals_.push_back(std::move(removal));
}

std::vector<double> Choice::weights() const {
  std::vector<AddressBlocks> blocks;
  blocks.reserve(rows_.size());
  for (const std::size_t row : rows_) blocks.push_back(blocks_of(verdict_->relays[row].addresses));
  return weights_of(blocks);
}

Verdict Choice::chosen() const {
  Verdict chosen = *verdict_;
  chosen.relays.clear();
  chosen.findings.clear();
  for (const std::size_t row : rows_) {
    chosen.relays.push_back(verdict_->relays[row]);
    chosen.findings.push_back(verdict_->findings[row]);
  }
  return chosen;
}

std::string Choice::account(std::optional<Country> claiming) const {
  std::vector<std::string> parts;
  for (const Removal& removal : removals_) {
    const auto count = std::ranges::count_if(removal.rows, [&](std::size_t row) {
      return !claiming || counts_under(verdict_->relays[row].claim.country, *claiming);
    });
    if (count != 0) parts.push_back(fmt::format("{} {}", count, removal.words));
  }
  return parts.empty() ? "" : fmt::format("removed {}", fmt::join(parts, ", "));
}

void Choice::require_enough() const {
  if (rows_.size() >= least_count_) return;
  const std::size_t all = verdict_->relays.size();
  // Of an empty choice, the one to mend is the condition that took the last relay.
  const std::size_t needed = rows_.empty() ? 1 : least_count_;
  std::string_view blamed = "the verdict";
  std::size_t left = all;
  for (const Removal& removal : removals_) {
    if (left >= needed) blamed = removal.blamed;
    left -= removal.rows.size();
  }
  const std::string shortfall = rows_.empty()
                                    ? "no relay"
                                    : fmt::format("too few relays: {} asks for {}, and there are {}",
                                                  spelled("least_count", spelling_), least_count_, rows_.size());
  throw Failure(Cause::kTooFewRelays, "{} leaves {}. Of the {} in epoch {}, the filters {}", blamed, shortfall, all,
                verdict_->epoch.value, removals_.empty() ? "removed none" : account());
}

Assurance assurance_of(const Verdict& verdict, Country country) {
  Assurance assurance;
  std::set<Country> others;
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    const Finding& finding = verdict.findings.at(row);
    if (finding.status != Status::kVerified || !counts_under(verdict.relays[row].claim.country, country)) continue;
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
