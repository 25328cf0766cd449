#pragma once

#include <cstddef>

namespace driftway {

// Starts to bring all of `value` into the cache, and does not wait for it.
template <typename T>
void prefetch(const T& value) {
  constexpr std::size_t kCacheLineBytes = 64;
  const auto* bytes = reinterpret_cast<const char*>(&value);
  for (std::size_t at = 0; at < sizeof(T); at += kCacheLineBytes) __builtin_prefetch(bytes + at);
  __builtin_prefetch(bytes + sizeof(T) - 1);
}

}  // namespace driftway
