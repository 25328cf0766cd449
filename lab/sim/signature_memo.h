// Checking signatures took two fifths of a simulation's time. While a memo exists, a signature that this thread made is
// recognised by looking it up, with its key and message; every other goes to libsodium. The answers are the same.
// The linker diverts those calls here, so that the node's code knows nothing of it.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_set>

namespace driftway::sim {

struct SignatureMemo {
  SignatureMemo();
  SignatureMemo(const SignatureMemo&) = delete;
  SignatureMemo& operator=(const SignatureMemo&) = delete;
  ~SignatureMemo();

  std::unordered_set<std::string> genuine;
  static inline thread_local std::int64_t recalled = 0;  // Checks that this thread was spared.
};

}  // namespace driftway::sim
