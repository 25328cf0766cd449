#include "lab/cluster/loopback_block.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/random.h"

namespace driftway::lab {
namespace {

constexpr std::uint32_t kFirstBase = 0x7f400000;  // 127.64.0.0, clear of the addresses that systems use.
constexpr std::uint32_t kBlocks = 4096;
constexpr std::uint16_t kLockPort = 6999;

}  // namespace

LoopbackBlock::LoopbackBlock() : lock_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
  // In random order, so that a run does not inherit the closing connections of the one before.
  for (const std::uint32_t block : Random(system_entropy(), "loopback").permutation(kBlocks)) {
    base_ = kFirstBase + block * (kMostAddresses + 1);
    const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kLockPort), .sin_addr = {htonl(base_)}};
    if (bind(lock_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return;
  }
  const std::string cause = std::generic_category().message(errno);
  close(lock_);
  throw Error("cannot take a block of loopback addresses: {}", cause);
}

LoopbackBlock::~LoopbackBlock() { close(lock_); }

std::vector<std::string> LoopbackBlock::addresses(std::size_t count) const {
  std::vector<std::string> all;
  for (std::uint32_t ip = base_ + 1; all.size() < count; ++ip) {
    all.push_back(fmt::format("127.{}.{}.{}", (ip >> 16) & 0xff, (ip >> 8) & 0xff, ip & 0xff));
  }
  return all;
}

}  // namespace driftway::lab
