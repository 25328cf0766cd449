// Lists of countries as users write them, in which "@eu" stands for a group.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "geo/claim.h"

namespace driftway::client {

class Groups {
 public:
  Groups();  // The built-in ones.

  // Adds those of a CSV file with the columns `group` and `countries`. Throws Error, with the line, if a row is wrong
  // or repeats a name.
  void read(const std::filesystem::path& path);

  // Of one code or group or more, with commas between them. Throws Invalid.
  std::vector<Country> countries_in(std::string_view list) const;

 private:
  bool names_members(std::string_view text) const;

  std::map<std::string, std::vector<Country>> members_;  // By name, in lower case and with its '@'.
};

}  // namespace driftway::client
