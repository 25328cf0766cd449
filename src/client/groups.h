// Lists of countries as users write them, in which "@eu" stands for a group.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "geo/claim.h"

namespace driftway::client {

// What a list stands for, in every command, route and library. A state brings its territories. The exception is a state
// that only @eu or @eea names, since most of theirs are outside the Union.
class CountryList {
 public:
  CountryList() = default;
  CountryList(std::initializer_list<Country> countries) : CountryList(std::vector(countries)) {}
  CountryList(const std::vector<Country>& countries);  // NOLINT(google-explicit-constructor): it is one.

  void add(const CountryList& more);
  CountryList within_union() const;

  bool empty() const { return named_.empty(); }
  const std::vector<Country>& named() const { return named_; }     // Each once, in the order given.
  const std::set<Country>& places() const { return places_; }      // With their territories.
  const std::set<Country>& left_out() const { return left_out_; }  // The other territories of the named states.
  bool covers(const Claim& claim) const;  // Also by its point, since a relay in Nuuk may claim Denmark.
  std::string text() const;               // Groups reads it back. It is the same however the list was spelled.

 private:
  std::vector<Country> named_;
  std::set<Country> places_;
  std::set<Country> left_out_;
};

std::string group_name(std::string_view text);  // In lower case, and with its '@'.

class Groups {
 public:
  Groups();                         // The built-in ones.
  static const Groups& built_in();  // The same, made once.

  bool has(const std::string& name) const { return members_.contains(name); }
  void add(const std::string& name, std::string_view list) { members_.emplace(name, list_of(list)); }

  // Of one code or group or more, with commas between them. Throws Invalid.
  CountryList list_of(std::string_view list) const;
  std::vector<Country> countries_in(std::string_view list) const { return list_of(list).named(); }

 private:
  std::map<std::string, CountryList> members_;  // By group_name.
};

}  // namespace driftway::client
