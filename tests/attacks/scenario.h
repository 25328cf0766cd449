// Every scenario in this folder is compiled once for each version of the rule, and states what any rule should do.
// Version 4's failures are marked in place. Those of version 6 depend on its weights, so version6/ lists them.
#pragma once

#include "tests/attacks/network.h"
#include "tests/support/known_bug.h"

#if RULE_VERSION == 4

#include "tests/attacks/version4.h"

#define IN_VERSION4(...) __VA_ARGS__
#define VERSION4_KNOWN_BUG(name, ...) \
  do {                                \
    UNDER_KNOWN_BUG(name);            \
    __VA_ARGS__;                      \
  } while (false)

namespace driftway::attacks {
using Version = Version4;
}

#else

#include "tests/attacks/version6.h"

#define IN_VERSION4(...)
#define VERSION4_KNOWN_BUG(name, ...) __VA_ARGS__

namespace driftway::attacks {
using Version = Version6;
}

#endif

namespace driftway::attacks {
using Network = NetworkOf<Version>;
}
