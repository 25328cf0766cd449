#include "client/groups.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/quoted_text.h"
#include "geo/country_codes.h"
#include "geo/zone_map.h"

namespace driftway::client {
namespace {

constexpr std::array<std::tuple<const char*, const char*, bool>, 5> kBuiltInGroups{{
    {"@eu", "AT,BE,BG,CY,CZ,DE,DK,EE,ES,FI,FR,GR,HR,HU,IE,IT,LT,LU,LV,MT,NL,PL,PT,RO,SE,SI,SK", true},
    {"@eea", "@eu,IS,LI,NO", true},
    {"@five-eyes", "AU,CA,GB,NZ,US", false},
    {"@nine-eyes", "@five-eyes,DK,FR,NL,NO", false},
    {"@fourteen-eyes", "@nine-eyes,BE,DE,ES,IT,SE", false},
}};

// Those in which the Union's treaties apply: Åland and the outermost regions.
constexpr std::array<std::string_view, 7> kTerritoriesInUnion{"AX", "GF", "GP", "MF", "MQ", "RE", "YT"};

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n\v\f";
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kBlanks)));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

}  // namespace

CountryList::CountryList(const std::vector<Country>& countries) {
  for (const Country country : countries) {
    if (places_.insert(country).second) named_.push_back(country);
  }
  for (const Country place : all_countries()) {
    if (places_.contains(state_of(place))) places_.insert(place);
  }
}

void CountryList::add(const CountryList& more) {
  for (const Country country : more.named_) {
    if (std::ranges::count(named_, country) == 0) named_.push_back(country);
  }
  places_.insert(more.places_.begin(), more.places_.end());
  left_out_.insert(more.left_out_.begin(), more.left_out_.end());
  std::erase_if(left_out_, [&](Country territory) { return places_.contains(territory); });
}

CountryList CountryList::within_union() const {
  CountryList inside = *this;
  for (const Country place : places_) {
    if (state_of(place) == place || std::ranges::count(kTerritoriesInUnion, place.text()) != 0) continue;
    inside.places_.erase(place);
    inside.left_out_.insert(place);
  }
  return inside;
}

bool CountryList::covers(const Claim& claim) const {
  return places_.contains(claim.country) && std::ranges::none_of(left_out_, [&](Country territory) {
           return state_of(territory) == claim.country && in_country({territory, claim.position});
         });
}

std::string CountryList::text() const {
  const bool lacks_svalbard = left_out_.contains({'S', 'J'}) || left_out_.contains({'B', 'V'});
  const std::string group = left_out_.empty() ? "" : lacks_svalbard ? "@eea" : "@eu";
  CountryList said = group.empty() ? CountryList() : Groups::built_in().list_of(group);
  std::vector<std::string> items(group.empty() ? 0 : 1, group);
  for (const bool are_states : {true, false}) {
    for (const Country place : places_) {
      const auto is_its_own = [&](Country territory) { return state_of(territory) == place; };
      if ((state_of(place) == place) != are_states || std::ranges::any_of(left_out_, is_its_own)) continue;
      if (said.places_.contains(place) && std::ranges::none_of(said.left_out_, is_its_own)) continue;
      said.add({place});
      items.emplace_back(place.text());
    }
  }
  return fmt::to_string(fmt::join(items, ","));
}

std::string group_name(std::string_view text) {
  std::string name = text.starts_with('@') ? "" : "@";
  for (const char letter : text)
    name += letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  return name;
}

const Groups& Groups::built_in() {
  // Never destroyed: a caller's thread may choose during the exit.
  static const Groups& groups = *new Groups;
  return groups;
}

Groups::Groups() {
  for (const auto& [name, list, is_of_union] : kBuiltInGroups) {
    members_[name] = is_of_union ? list_of(list).within_union() : list_of(list);
  }
}

CountryList Groups::list_of(std::string_view list) const {
  require(!list.empty(), "the list of countries is empty");
  CountryList countries;
  for (const auto part : std::views::split(list, ',')) {
    const std::string_view item = trimmed({part.begin(), part.end()});
    const auto group = members_.find(group_name(item));
    if (!item.starts_with('@')) {
      try {
        countries.add({parse_country(item)});
      } catch (const Invalid& cause) {
        throw Invalid("{}{}", cause.what(), group == members_.end() ? "" : "; the group is " + group->first);
      }
    } else if (group != members_.end()) {
      countries.add(group->second);
    } else {
      throw Invalid("there is no group {}; there are {}", quoted_text(item),
                    fmt::join(std::views::keys(members_), ", "));
    }
  }
  return countries;
}

}  // namespace driftway::client
