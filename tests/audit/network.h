// The made-up network of tests/attacks, for tests that look inside version 4.
#pragma once

#include "tests/attacks/network.h"
#include "tests/attacks/version4.h"

namespace driftway::rule4 {

using namespace attacks;
using Network = NetworkOf<Version4>;

}  // namespace driftway::rule4
