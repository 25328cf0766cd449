// The lab's vocabulary. A world and a plot are each a few named choices, which a seed draws and a user may set.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace driftway {

using Settings = std::map<std::string, std::string, std::less<>>;

struct Choice {
  std::string_view name;
  std::string_view meaning;
  std::string_view values;  // Those that a search tries, between spaces. For a word, they are all that it may be.
  double least = 0;         // Of a number. If both are zero, it is a word.
  double most = 0;
};

std::span<const Choice> vocabulary();
std::vector<std::string> split(std::string_view text, char separator);  // Leaves out empty parts.

Settings parse_settings(std::span<const std::string> assignments);  // From NAME=VALUE. Throws Error.
std::string to_string(const Settings& settings);                    // The same, between spaces.

// Each name has dice of its own, so setting one choice leaves the others as they were.
class Choices {
 public:
  Choices(std::uint64_t key, Settings settings) : key_(key), settings_(std::move(settings)) {}

  // Each draws evenly from the setting, which may list values as in 1/2/3, or else from the options.
  std::string word(std::string_view name, std::span<const std::string> options);
  std::string word(std::string_view name, std::string_view options) { return word(name, split(options, ' ')); }
  double number(std::string_view name, std::string_view options) { return std::stod(word(name, options)); }
  double between(std::string_view name, double least, double most);

  std::optional<double> if_set(std::string_view name);
  const Settings& made() const { return made_; }

 private:
  std::uint64_t key_;
  Settings settings_;
  Settings made_;
};

}  // namespace driftway
