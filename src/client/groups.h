// Lists of countries as users write them, in which "@eu" stands for a group.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "geo/claim.h"

namespace driftway::client {

std::string group_name(std::string_view text);  // In lower case, and with its '@'.

class Groups {
 public:
  Groups();  // The built-in ones.

  bool has(const std::string& name) const { return members_.contains(name); }
  void add(const std::string& name, std::string_view list) { members_.emplace(name, countries_in(list)); }

  // Of one code or group or more, with commas between them. Throws Invalid.
  std::vector<Country> countries_in(std::string_view list) const;

 private:
  std::map<std::string, std::vector<Country>> members_;  // By group_name.
};

}  // namespace driftway::client
