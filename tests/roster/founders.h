#pragma once

#include "log/genesis.h"

namespace driftway::testing {

inline SecretKey key_of(std::uint32_t number) { return SecretKey(KeySeed{hash_of("test-key", number).bytes}); }

inline Description description_of(std::uint32_t number) {
  const Addresses addresses{
      Ipv4{{127, 0, static_cast<std::uint8_t>(number / 250), static_cast<std::uint8_t>(1 + number % 250)}}};
  return {fmt::format("relay-{}{:05}", number < 100'000 ? "" : "x", number),
          addresses,
          7001,
          7000,
          {{{'D', 'E'}}, {501, 87}}};
}

inline Roster founders(std::uint32_t count) {
  Roster roster;
  for (std::uint32_t number = 0; number < count; ++number) {
    const SecretKey key = key_of(number);
    roster.push_back({{description_of(number), key.public_key(), sharing_key_of(key)}, KeptStanding::of_founder()});
  }
  return roster;
}

inline Genesis small_genesis(std::uint32_t relays, std::uint32_t seats, RuleVersion rules = kNewestRules) {
  return {.format = genesis_format(rules),
          .name = "test",
          .first_close = WallTime{std::chrono::hours{500'000}},
          .seats = seats,
          .term_epochs = 2,
          .most_changes = 2,
          .upgrade_notice_epochs = 1,
          .founders = founders(relays)};
}

}  // namespace driftway::testing
