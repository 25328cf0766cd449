// Holds `preview` against what becomes of relays that then join.
#pragma once

#include "lab/world/families.h"
#include "preview/survey.h"

namespace driftway::arena {

// Who joins.
enum class Joiners : std::uint8_t {
  kUsual,    // As the world's relays are: most are in the data centres of busy towns.
  kAnywhere  // At any site, with any line of up to 20 ms.
};

// How they ask.
struct Asking {
  std::size_t sample = Survey::kUsualSample;
  bool pings = false;  // The witnesses that a first preview names, and then asks again.
};

struct JoinCounts {
  std::size_t joins = 0;
  std::size_t verified = 0;  // In the epoch in which they joined, as is the next.
  std::size_t offered = 0;
  std::size_t same_status = 0;  // As the preview of the epoch before, as are the next three.
  std::size_t same_basis = 0;
  std::size_t same_offer = 0;
  std::size_t same_in_all = 0;
  std::size_t refusals_foreseen = 0;
  std::size_t safe = 0;  // Previewed as verified, with 6 ms or more to spare.
  std::size_t safe_and_verified = 0;
  // The same machines are also made to join in the previewed epoch itself, which shows how much of a status is luck.
  std::size_t tried = 0;
  std::size_t same_as_tried = 0;
  // Those that get another status in a world where only their providers' routes differ. The log so far, the place and
  // the line are the same, so any preview is wrong in one of the two.
  std::size_t decided_by_provider = 0;

  void add(const JoinCounts& other);
};

// Plays the case's world until it has settled. Then some relays join in each epoch, until `joins` have.
JoinCounts compare_joins(const Case& which, Joiners joiners, std::size_t joins, Asking asking = {});

}  // namespace driftway::arena
