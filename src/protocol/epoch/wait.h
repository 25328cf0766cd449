// Why a closed epoch is not decided, as far as one node can tell, and what can end that.
#pragma once

#include "roster/committee.h"

namespace driftway {

struct Wait {
  enum class Cause : std::uint8_t { kUnknown, kLostTickets, kTooFewPledges, kSilentSeats };

  Thresholds thresholds;
  std::size_t without_tickets = 0;
  bool has_some_of_those = false;
  std::optional<std::size_t> heard;              // The other seats that have listed, if this node would hear of them.
  std::optional<std::uint32_t> too_few_pledged;  // In percent.
  bool allows_restart = false;

  // What the operator would have to vouch for, if this node lacks tickets. See common/signing_rights.h.
  struct Word {
    Epoch stalled;
    WallTime lost_before;  // No list of that epoch was signed earlier.
  };
  std::optional<Word> word;

  Cause cause() const;
  std::string words() const;  // Empty if the cause is unknown, and there is no word to give.
};

}  // namespace driftway
