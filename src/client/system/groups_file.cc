#include "client/system/groups_file.h"

#include <boost/algorithm/string.hpp>

#include "base/error.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/csv_reader.h"

namespace driftway::client {
namespace {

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

bool names_members(const Groups& groups, std::string_view text) try {
  return !groups.countries_in(with_commas(text)).empty();
} catch (const Invalid&) {
  return false;
}

}  // namespace

// A group has one row. If rows added up, one with a mistyped name would silently drop out of its group.
void read_groups(const std::filesystem::path& path, Groups& groups) {
  read_csv(path, {.required = {"group", "countries"}}, [&](const CsvRow& row) {
    const std::string name = group_name(row.text("group"));
    if (groups.has(name)) throw Invalid("there already is a group {}", quoted_text(name));
    // With a column for notes, "DE,FR" without quotes is a whole row, and its group would lack France.
    const auto is_stray_member = [&](const std::string& other) {
      if (has_lower_case(other) && !other.contains('@') && !has_lower_case(row.text("countries")))
        return false;  // A "no".
      return group_name(other) != name && other != row.text("countries") && names_members(groups, other);
    };
    const std::vector<std::string> cells = row.cells();
    if (const auto stray = std::ranges::find_if(cells, is_stray_member, visible_part); stray != cells.end()) {
      throw Invalid("{} is outside the column countries; put spaces between a group's members", quoted_text(*stray));
    }
    groups.add(name, with_commas(row.text("countries")));
  });
}

}  // namespace driftway::client
