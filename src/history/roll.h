// The little of a verdict that is remembered for good.
#pragma once

#include "log/verdict.h"

namespace driftway::history {

// What one epoch said of one relay.
struct Mark {
  Claim claim;
  Status status{};
  Reason reason{};
  Basis basis{};

  bool operator==(const Mark&) const = default;
  bool is_verified() const { return status == Status::kVerified; }
};

struct Marked {
  std::string id;
  Mark mark;

  bool operator==(const Marked&) const = default;
};

// One complete epoch's relays, sorted by id, and so in step with its roster.
using Roll = std::vector<Marked>;

Roll roll_of(const Verdict& verdict);

// By relay of `roll`: its place in `other`, if it has one.
std::vector<std::optional<RelayIndex>> places_in(const Roll& other, const Roll& roll);

// The first of these that applies.
enum class ChangeKind : std::uint8_t { kJoined, kLeft, kNewClaim, kLost, kGained, kNewReason, kNewBasis };
std::string_view to_string(ChangeKind kind);

struct RelayChange {
  ChangeKind kind{};
  std::string id;
  std::optional<Mark> before;
  std::optional<Mark> after;
};

// By kind, and then by id.
std::vector<RelayChange> changes_between(const Roll& before, const Roll& after);

}  // namespace driftway::history
