#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace driftway::lab {

// Loopback addresses that no other run on this machine is using, for as long as this object lives.
class LoopbackBlock {
 public:
  static constexpr std::size_t kMostAddresses = 1023;

  LoopbackBlock();  // Throws Error if none is free.
  LoopbackBlock(const LoopbackBlock&) = delete;
  LoopbackBlock& operator=(const LoopbackBlock&) = delete;
  ~LoopbackBlock();

  std::vector<std::string> addresses(std::size_t count) const;

 private:
  int lock_;  // A socket that is bound to the address before the block's first.
  std::uint32_t base_ = 0;
};

}  // namespace driftway::lab
