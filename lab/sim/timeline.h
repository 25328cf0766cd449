// The one true clock of a simulation, what is to happen on it, and the record of what has.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/numbers.h"
#include "lab/world/dice.h"

namespace driftway::sim {

using Time = Milliseconds;  // Since the simulation began.
inline constexpr WallTime kBeginning{Seconds{1'800'000'000}};

// A promise was broken. It is no Error, so that nothing in the node can catch it.
struct Violation : std::logic_error {
  using std::logic_error::logic_error;
};

template <typename... Arguments>
void demand(bool holds, fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) {
  if (!holds) throw Violation(fmt::format(otherwise, std::forward<Arguments>(arguments)...));
}

using Counts = std::map<std::string, std::uint64_t>;

class Timeline {
 public:
  explicit Timeline(std::uint64_t seed) : dice{seed, 't'} {}

  Time now() const { return now_; }
  Time draw(Time least, Time most) { return least + Time(dice.below((most - least).count() + 1)); }

  // Actions of one instant run in the order in which they were added.
  void at(Time time, std::function<void()> action);
  void after(Time delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }
  bool run_next(Time limit);  // If nothing is left before `limit`, moves the clock there and returns false.

  template <typename... Arguments>
  void note(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    record(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  std::string trace(std::size_t last_lines) const;

  Dice dice;
  Counts counts;  // How often each fault and each check occurred.

 private:
  struct Entry {
    Time time;
    std::uint64_t order = 0;
    std::function<void()> action;

    bool operator<(const Entry& other) const { return std::pair(time, order) > std::pair(other.time, other.order); }
  };

  void record(std::string_view line);

  Time now_{};
  std::uint64_t added_ = 0;
  std::uint64_t run_this_instant_ = 0;
  std::vector<Entry> heap_;
  std::deque<std::string> lines_;
};

}  // namespace driftway::sim
