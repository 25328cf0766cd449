#pragma once

#include <cstdint>

namespace driftway {

// The most that a node asks. A window too short for these rates leaves some partners "not asked".
struct Pacing {
  std::uint32_t relay_questions_per_second = 400;       // 0.25 Mbit/s.
  std::uint32_t machine_questions_per_second = 12'000;  // 7.5 Mbit/s.
};

}  // namespace driftway
