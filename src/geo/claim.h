#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>

namespace driftway {

// An ISO 3166-1 alpha-2 code in capitals.
struct Country {
  std::array<char, 2> code{};

  auto operator<=>(const Country&) const = default;
  std::string_view text() const { return {code.data(), code.size()}; }
};

// A point on the Earth, in tenths of a degree: the log is public, and some relays are in people's homes.
struct Position {
  std::int16_t latitude_tenths = 0;
  std::int16_t longitude_tenths = 0;

  auto operator<=>(const Position&) const = default;
  bool on_earth() const {
    return latitude_tenths >= -900 && latitude_tenths <= 900 && longitude_tenths >= -1800 && longitude_tenths <= 1800;
  }
};

// Where a relay says that it is.
struct Claim {
  Country country;
  Position position;

  auto operator<=>(const Claim&) const = default;
};

}  // namespace driftway
