// What the log and `status` both say of pledges and stalls.
#pragma once

#include "roster/electorate.h"

namespace driftway {

inline constexpr std::uint32_t kAmplePledgesPercent = 80;

// A restart takes as many regulars as the pledges do.
inline const char* what_ends_a_stall(bool lacks_pledges) {
  return lacks_pledges
             ? "If the others have endorsed a restart that did not come about, the maintainers can end that with "
               "`driftway-audit restart`. If they have lost their disks, their operators can with --lost-before-close. "
               "If they are gone for good, it takes a new launch"
             : "If too many seats are gone for good, the maintainers can end that with `driftway-audit restart`";
}

inline std::string few_pledges_words(std::uint32_t percent) {
  return fmt::format(
      "only {}% of the network's regular relays pledged in the last epoch, and the log can stop below {}%. Its "
      "maintainers should unlist those that are gone",
      percent, kQuorumPercent);
}

}  // namespace driftway
