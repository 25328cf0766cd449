#pragma once

#include <malloc.h>

#include <cstddef>

// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming,cert-dcl*): the sanitizers have a heap of their own.
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace driftway::testing {

inline std::size_t heap_bytes() {  // In use by this process.
  if (__sanitizer_get_current_allocated_bytes != nullptr) return __sanitizer_get_current_allocated_bytes();
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace driftway::testing
