// One address block, an IPv4 /24 or an IPv6 /48, counts once, however many relays or mirrors it has.
#pragma once

#include "base/address.h"
#include "base/random.h"

namespace driftway::client {

using AddressBlock = std::uint64_t;
using AddressBlocks = std::array<AddressBlock, 2>;  // With only one address, both are the same.

AddressBlocks blocks_of(const Addresses& addresses);

// Each block has one share, and its members divide that as evenly as their other blocks let them (max-min fairness).
// A member draws on both its blocks, since clients may use either. So no block ever has over one share, and a member
// that names another's block takes from it no more than its own weight. Every platform gives the same bits.
std::vector<double> weights_of(std::span<const AddressBlocks> members);

std::size_t pick_by(std::span<const double> weights, Random& random);  // There must be one.
// All of them, so that each is first with a chance in proportion to its weight.
std::vector<std::size_t> weighted_order(std::span<const double> weights, Random& random);

}  // namespace driftway::client
