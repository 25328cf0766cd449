#pragma once

#include <string>

#include "base/hash.h"
#include "base/numbers.h"

namespace driftway {

// An operator's word on who served in a recent epoch, which the keys of older committees cannot overrule.
struct TrustedCommittee {
  Epoch epoch;
  Digest hash;                           // Its committee_hash.
  std::optional<WallTime> in_office_at;  // Needed only where stalls have put the count of epochs behind the calendar.

  void check(const Digest& found) const;  // Throws Error, which stops a node, if it is another committee's hash.
  bool operator==(const TrustedCommittee&) const = default;
};

std::string to_string(const TrustedCommittee& trusted);           // EPOCH:HASH, and any date after a space.
TrustedCommittee parse_trusted_committee(std::string_view text);  // Without the date. Throws Invalid.

}  // namespace driftway
