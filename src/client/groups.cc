#include "client/groups.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/csv_reader.h"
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

std::string group_name(std::string_view text) {
  return (text.starts_with('@') ? "" : "@") + boost::to_lower_copy(std::string(text), std::locale::classic());
}

}  // namespace

Groups::Groups() {
  for (const auto& [name, list] : kBuiltInGroups) members_.emplace(name, countries_in(list));
}

void Groups::read(const std::filesystem::path& path) {
  std::set<std::string> used;
  read_csv(path, {.required = {"group", "countries"}}, [&](const CsvRow& row) {
    const std::string name = group_name(row.text("group"));
    if (std::ranges::count(std::views::keys(kBuiltInGroups), name) != 0) throw Invalid("{} is built in", name);
    if (used.contains(name)) throw Invalid("{} grows after an earlier row has used it", quoted_text(name));
    std::vector<std::string> items;
    boost::split(items, row.text("countries"), boost::is_any_of(" ,;\r\n\t"));
    for (const std::string& item : items) {
      const std::string visible = visible_part(item);
      if (visible.empty()) continue;
      if (visible.starts_with('@')) used.insert(group_name(visible));
      const std::vector<Country> more = countries_in(visible);
      std::ranges::copy(more, std::back_inserter(members_[name]));
    }
  });
}

std::vector<Country> Groups::countries_in(std::string_view list) const {
  require(!list.empty(), "the list of countries is empty");
  std::vector<Country> countries;
  for (const auto part : std::views::split(list, ',')) {
    const std::string_view item(part.begin(), part.end());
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
