// How long ago real clients last refreshed.
#pragma once

#include <array>
#include <cstdint>

namespace driftway {

struct Absence {
  const char* name;
  std::uint32_t epochs;  // 0: the client is new.
  std::uint32_t percent;
};

inline constexpr std::array<Absence, 9> kGaps{{{"1 hour", 1, 40},
                                               {"2 hours", 2, 7},
                                               {"3 hours", 3, 7},
                                               {"4 hours", 4, 7},
                                               {"5 hours", 5, 7},
                                               {"6 hours", 6, 7},
                                               {"a day", 24, 20},
                                               {"a week", 168, 4},
                                               {"new", 0, 1}}};

}  // namespace driftway
