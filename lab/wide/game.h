// The wide generator, on which the rule's weights are fitted. A seed draws a terrain, its Internet, the honest relays,
// their troubles and a plot, each over far wider ranges than the arena's families. It knows no rule: the caller brings
// each epoch's schedule, and gets the reports and the truth.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "audit/schedule.h"
#include "lab/world/routes.h"

namespace driftway::wide {

struct Case {
  std::uint64_t seed = 1;
  std::optional<std::uint32_t> relays;  // At least 16. By default the seed draws from 150 to 9,000.
  std::uint32_t least_epochs = 1;       // A plot that would end sooner goes on.
  std::uint32_t most_epochs = 30;
  std::shared_ptr<const Routes> mesh;  // With one, most seeds give a world on its routes.
  std::string plot;                    // One of `plot_names`. By default the seed draws it.
  bool has_turnover = false;           // The honest are replaced, most of all in small towns, and settle new places.
  bool has_slow_routes = false;        // The routes between some pairs of towns become a little slower.
};

std::vector<std::string> plot_names();

// Uncounted are relays that are unlisted, down or cut off, lies of up to 1,000 km, and truthful colluders.
enum class Label : std::uint8_t { kUncounted, kHonest, kFalse };

struct Truth {
  Claim claim;
  std::uint32_t generation = 0;  // It changes with the key or the claim, and the relay is then a newcomer.
  bool listed = false;
  bool founder = false;  // It was trusted at the launch, under this key and claim.
  bool colludes = false;
  Label label = Label::kUncounted;
  float lie_km = 0;  // From its claim to its nearest machine.
  float line_ms = 0;
};

class Game {
 public:
  explicit Game(const Case& which);  // Throws Error if there is no such plot.
  Game(Game&&) noexcept;
  Game& operator=(Game&&) noexcept;
  ~Game();

  std::uint32_t epochs() const;
  std::span<const std::string_view> kinds() const;  // Names what was drawn. The plot comes first.

  // Begins the next epoch. Both are by relay of a cast whose size is fixed, and the roster is its listed relays, in
  // order. Liars take new keys when they were refused, or at random if the last verdict is left empty.
  std::span<const Truth> advance(const std::vector<bool>& verified = {});

  // This epoch's reports, for a schedule of the roster. A relay that files none has asked nobody, and some skip a few.
  Measurements measure(const Schedule& schedule) const;

  // The least that an honest relay could measure to a colluder, at both ends of each such pair. Others are not asked.
  Measurements floors(const Schedule& schedule) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace driftway::wide
