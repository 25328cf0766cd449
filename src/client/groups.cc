#include "client/groups.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/quoted_text.h"
#include "geo/country_codes.h"

namespace driftway::client {
namespace {

constexpr std::array<std::pair<const char*, const char*>, 5> kBuiltInGroups{{
    {"@eu", "AT,BE,BG,CY,CZ,DE,DK,EE,ES,FI,FR,GR,HR,HU,IE,IT,LT,LU,LV,MT,NL,PL,PT,RO,SE,SI,SK"},
    {"@eea", "@eu,IS,LI,NO"},
    {"@five-eyes", "AU,CA,GB,NZ,US"},
    {"@nine-eyes", "@five-eyes,DK,FR,NL,NO"},
    {"@fourteen-eyes", "@nine-eyes,BE,DE,ES,IT,SE"},
}};

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n\v\f";
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kBlanks)));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

}  // namespace

std::string group_name(std::string_view text) {
  std::string name = text.starts_with('@') ? "" : "@";
  for (const char letter : text)
    name += letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  return name;
}

Groups::Groups() {
  for (const auto& [name, list] : kBuiltInGroups) add(name, list);
}

std::vector<Country> Groups::countries_in(std::string_view list) const {
  require(!list.empty(), "the list of countries is empty");
  std::vector<Country> countries;
  for (const auto part : std::views::split(list, ',')) {
    const std::string_view item = trimmed({part.begin(), part.end()});
    const auto group = members_.find(group_name(item));
    if (!item.starts_with('@')) {
      try {
        countries.push_back(parse_country(item));
      } catch (const Invalid& cause) {
        throw Invalid("{}{}", cause.what(), group == members_.end() ? "" : "; the group is " + group->first);
      }
    } else if (group != members_.end()) {
      std::ranges::copy(group->second, std::back_inserter(countries));
    } else {
      throw Invalid("there is no group {}; there are {}", quoted_text(item),
                    fmt::join(std::views::keys(members_), ", "));
    }
  }
  return countries;
}

}  // namespace driftway::client
