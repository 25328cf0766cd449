// The cases that the weights are fitted on: the wide generator's, and the arena's but for ten families.
#pragma once

#include "lab/wide/game.h"

namespace driftway::train {

// As wide::Game.
class Lesson {
 public:
  virtual ~Lesson() = default;

  virtual std::string name() const = 0;
  virtual std::uint32_t epochs() const = 0;
  virtual std::span<const wide::Truth> advance() = 0;
  virtual Measurements measure(const Schedule& schedule) = 0;
  virtual Measurements floors(const Schedule& schedule) const = 0;
};

struct Syllabus {
  std::shared_ptr<const Routes> mesh;
  std::uint32_t most_relays = 9000;  // With fewer, a core meets more lessons in an hour.
};

std::unique_ptr<Lesson> lesson_of(std::uint64_t seed, const Syllabus& syllabus);

}  // namespace driftway::train
