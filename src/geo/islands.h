// Small islands with people on them that the pinned map lacks.
#pragma once

#include <span>

#include "geo/claim.h"

namespace driftway {

// Each under the country that administers it. They are part of rule version 2: to change them takes a new version.
std::span<const Claim> unmapped_islands();

}  // namespace driftway
