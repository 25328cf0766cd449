// Sizes to plan by. No limit rests on them.
#pragma once

#include <cstddef>

namespace driftway {

inline constexpr std::size_t kUsualReportBytes = 240;
inline constexpr std::size_t kUsualStateBytesPerRelay = 320;
inline constexpr std::size_t kLeastStateBytesPerRelay = 110;  // Without the memory that version 3 of the rule has.

}  // namespace driftway
