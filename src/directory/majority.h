// A node may follow several maintainers, and then trusts none of them alone.
#pragma once

#include <memory>
#include <span>

#include "roster/directory.h"

namespace driftway {

// Of all that the settings name. To count only those that answer would let one decide while the others are down.
constexpr std::size_t majority_of(std::size_t maintainers) { return maintainers / 2 + 1; }

// The relays to which a majority give the same id, key and address. Each family of address is counted alone.
// `copies` has one for each maintainer, which is null if the node has never had its directory.
Directory listed_by_most(std::span<const std::shared_ptr<const Directory>> copies);

}  // namespace driftway
