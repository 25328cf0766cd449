#pragma once

#include "protocol/desk.h"

namespace driftway {

// The block that an honest leader makes of its pool. Empty while it lacks a list, a dealing or a report that it needs.
std::optional<Block> block_from_pool(const Desk& desk, const Bitmap& valid_dealings);

}  // namespace driftway
