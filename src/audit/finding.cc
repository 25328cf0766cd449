#include "audit/finding.h"

#include <utility>

namespace driftway {

Status status_of(Reason reason) {
  if (reason == Reason::kSupported || reason == Reason::kCarriedOver) return Status::kVerified;
  return reason == Reason::kContradicted || reason == Reason::kOutsideCountry ? Status::kRejected : Status::kUnverified;
}

std::string_view to_string(Status status) {
  constexpr std::array kNames = {"verified", "rejected", "unverified"};
  static_assert(kNames.size() == std::to_underlying(Status::kLast) + 1);
  return kNames.at(std::to_underlying(status));
}

std::string_view to_string(Reason reason) {
  constexpr std::array kNames = {"supported",    "contradicted", "outside-country", "offline",      "too-few-witnesses",
                                 "inconclusive", "contested",    "other-country",   "carried-over", "unlisted"};
  static_assert(kNames.size() == std::to_underlying(Reason::kLast) + 1);
  return kNames.at(std::to_underlying(reason));
}

std::string_view to_string(Basis basis) {
  constexpr std::array kNames = {"none", "own-town", "other-places", "proven"};
  static_assert(kNames.size() == std::to_underlying(Basis::kLast) + 1);
  return kNames.at(std::to_underlying(basis));
}

}  // namespace driftway
