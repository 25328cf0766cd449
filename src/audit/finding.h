#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/numbers.h"
#include "geo/claim.h"

namespace driftway {

enum class Status : std::uint8_t { kVerified, kRejected, kUnverified, kLast = kUnverified };

enum class Reason : std::uint8_t {
  kSupported,        // Verified.
  kContradicted,     // Rejected: the witnesses who can tell agree that it is too slow for its claim.
  kOutsideCountry,   // Rejected: the claimed point is not in or at the border of the claimed country.
  kOffline,          // It answered nobody.
  kTooFewWitnesses,  // Nobody who is believed is placed to tell the claim from some far place.
  kInconclusive,     // The witnesses leave a far place possible.
  kContested,        // Two sides contradict each other, and the evidence cannot separate them.
  kOtherCountry,     // The place may be near the claim, but the times rule out the claimed country.
  kCarriedOver,      // Verified: this epoch is inconclusive, but many before it were not.
  kUnlisted,  // It would be verified, but Driftway's directory no longer lists it. The log says so, not the rule.
  kLast = kUnlisted
};

// Who vouches for a verified claim, from the weakest to the strongest.
enum class Basis : std::uint8_t {
  kNone,         // Its own witnesses did not prove it. If it is verified, that is with its cohort or on its record.
  kOwnTown,      // Only relays that claim the same neighbourhood.
  kOtherPlaces,  // Witnesses elsewhere prove it, or the group that it belongs to.
  kProven,       // Beyond what the colluders can forge: see proofs.h.
  kLast = kProven
};

struct Estimate {
  Position position;
  std::uint16_t radius_km = 0;
  bool operator==(const Estimate&) const = default;
};

// The verdict on one relay. docs/verdict.md defines the fields.
struct Finding {
  Status status = Status::kUnverified;
  Reason reason = Reason::kOffline;
  std::uint8_t score_percent = 0;
  std::optional<Estimate> estimate;
  std::vector<Country> countries;  // Sorted. An empty list rules out no country.
  std::optional<Epoch> since;
  std::uint16_t margin = 0;
  std::uint16_t within_km = 0;  // No place beyond is possible: 250, 500, 1,000 or kFarthest. 0 unless verified.
  Basis basis = Basis::kNone;
  bool operator==(const Finding&) const = default;
};

Status status_of(Reason reason);

std::string_view to_string(Status status);
std::string_view to_string(Reason reason);
std::string_view to_string(Basis basis);

}  // namespace driftway
