// The named kinds of case: what the operator is after, and how the Internet behaves.
#pragma once

#include <memory>

#include "lab/world/choices.h"
#include "lab/world/routes.h"

namespace driftway {

struct Family {
  std::string_view name;
  std::string_view meaning;
  std::string_view aims;  // The options of three choices.
  std::string_view starts = "founders";
  std::string_view shares = "1 1 1 0.6";
  std::string_view settings;
  std::string_view group;  // A name for several families at once. `families` fills it in.
};

inline constexpr std::string_view kUsualGroup = "usual";

std::span<const Family> families();

// One value of a choice that stands for several settings, such as world=wild.
struct Preset {
  std::string_view choice;
  std::string_view value;
  std::string_view settings;
};

std::span<const Preset> presets();

// All that defines a world and a plot.
struct Case {
  std::string family = "spread";
  std::uint64_t seed = 1;
  std::uint32_t relays = 9000;
  std::optional<double> colluding_share;  // By default the choice `colluding`, or none if the operator has no aim.
  Settings settings;
  std::shared_ptr<const Routes> mesh;
  bool fixed_roster = false;  // The seed draws no churn and no outages.

  std::uint64_t key() const { return Dice{seed, key_of_name(family)}.next(); }
};

// So many cases, from the seed of `first` on, of each family that is named or whose group is.
std::vector<Case> cases_of(const Case& first, std::span<const std::string> names, std::uint32_t seeds);

const Family& family_of(const Case& which);  // Throws Error if there is none.

// The case's own settings come first, then its family's, and then those of the presets that either names.
Settings settings_of(const Case& which);

}  // namespace driftway
