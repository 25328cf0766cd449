#include "client/groups.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <ranges>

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

std::string with_commas(std::string_view members) {
  const std::string cell = boost::replace_all_copy(std::string(members), "\u00a0", " ");
  std::vector<std::string> items;
  boost::split(items, cell, [](char letter) { return std::string_view(" ,;\t\r\n").contains(letter); });
  std::erase(items, "");
  return boost::join(items, ",");
}

bool has_lower_case(std::string_view text) {
  return std::ranges::any_of(text, boost::is_lower(std::locale::classic()));
}

}  // namespace

Groups::Groups() {
  for (const auto& [name, list] : kBuiltInGroups) members_.emplace(name, countries_in(list));
}

// A group has one row. If rows added up, one with a mistyped name would silently drop out of its group.
void Groups::read(const std::filesystem::path& path) {
  read_csv(path, {.required = {"group", "countries"}}, [&](const CsvRow& row) {
    const std::string name = group_name(row.text("group"));
    if (members_.contains(name)) throw Invalid("there already is a group {}", quoted_text(name));
    // With a column for notes, "DE,FR" without quotes is a whole row, and its group would lack France.
    const auto is_stray_member = [&](const std::string& other) {
      if (has_lower_case(other) && !other.contains('@') && !has_lower_case(row.text("countries")))
        return false;  // A "no".
      return group_name(other) != name && other != row.text("countries") && names_members(other);
    };
    const std::vector<std::string> cells = row.cells();
    if (const auto stray = std::ranges::find_if(cells, is_stray_member, visible_part); stray != cells.end()) {
      throw Invalid("{} is outside the column countries; put spaces between a group's members", quoted_text(*stray));
    }
    members_.emplace(name, countries_in(with_commas(row.text("countries"))));
  });
}

bool Groups::names_members(std::string_view text) const try {
  return !countries_in(with_commas(text)).empty();
} catch (const Invalid&) {
  return false;
}

std::vector<Country> Groups::countries_in(std::string_view list) const {
  require(!list.empty(), "the list of countries is empty");
  std::vector<Country> countries;
  for (const auto part : std::views::split(list, ',')) {
    const std::string item = boost::trim_copy(std::string(part.begin(), part.end()), std::locale::classic());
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
