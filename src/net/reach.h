#pragma once

#include <set>

#include "base/address.h"

namespace driftway {

// Those of the endpoints that accept a TCP connection within a few seconds. Nothing is sent on it.
std::set<Endpoint> reachable(const std::set<Endpoint>& endpoints);

}  // namespace driftway
