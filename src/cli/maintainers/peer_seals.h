// As newest_seals.h, but by the nodes' peer ports. Every node of the roster has one, and not every one has a mirror.
#pragma once

#include "cli/common/newest_seals.h"

namespace driftway {

std::vector<NewestSeal> newest_seals_of_peers(std::span<const Endpoint> peers, const Term& trusted);

}  // namespace driftway
