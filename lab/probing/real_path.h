#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/numbers.h"

namespace driftway {

// The least round trip from `machines[self]` to each machine, with nothing injected: what WireSettings::real_path
// wants. Empty for a machine that did not answer. All the machines must call this at about the same time.
std::vector<std::optional<Microseconds>> measure_real_paths(std::span<const Endpoint> machines, std::uint32_t self,
                                                            Milliseconds duration);

}  // namespace driftway
