// Since when each relay that is not verified has had its status. A verified relay's finding says that itself.
#pragma once

#include <map>

#include "log/archive.h"

namespace driftway {

// A run of epochs in which a relay had one status. An incomplete epoch does not break it.
struct Spell {
  enum class Before : std::uint8_t {
    kOtherStatus,
    kNotEnrolled,
    kFirstVerdict,  // It goes back to the network's first.
    kNotKept,       // The node lacks the verdict before, so the run may be longer.
  };

  Status status{};
  Epoch since;
  Before before = Before::kNotKept;
};

struct Spells {
  Epoch epoch;                         // Each of them lasts until this one at least.
  std::map<std::string, Spell> by_id;  // Of the relays that are not verified in it.
};

// Reads back from `verdict` until each spell's start is found. It does not read again what `known` has covered.
Spells spells_of(const Verdict& verdict, const Archive& archive, const Spells& known = {});

}  // namespace driftway
