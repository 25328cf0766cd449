#include "client/blocks.h"

#include <cmath>
#include <numeric>
#include <queue>

namespace driftway::client {
namespace {

constexpr std::size_t kIpv4BlockBytes = 3;
constexpr std::size_t kIpv6BlockBytes = 6;

// The leading 1 keeps the families apart.
AddressBlock block_of(ByteView prefix) {
  return std::accumulate(prefix.begin(), prefix.end(), AddressBlock{1},
                         [](AddressBlock block, std::uint8_t byte) { return block << 8 | byte; });
}

double fraction_from(Random& random) {  // Above 0, and at most 1.
  constexpr std::uint64_t kSteps = std::uint64_t{1} << 53;
  return static_cast<double>(random.below(kSteps) + 1) / kSteps;
}

struct Share {
  std::size_t first = 0;  // Of its members, in a list that is sorted by block.
  std::size_t end = 0;
  std::size_t waiting = 0;
  double left = 1;

  double each() const { return left / static_cast<double>(waiting); }
};

}  // namespace

AddressBlocks blocks_of(const Addresses& addresses) {
  const auto& [ipv4, ipv6] = addresses;
  const AddressBlock second = ipv6 ? block_of(ByteView(ipv6->bytes).first(kIpv6BlockBytes)) : 0;
  const AddressBlock first = ipv4 ? block_of(ByteView(ipv4->bytes).first(kIpv4BlockBytes)) : second;
  return {first, ipv6 ? second : first};
}

// The block that can give its members least goes first. What it leaves of their other blocks goes to the rest of those.
std::vector<double> weights_of(std::span<const AddressBlocks> members) {
  std::vector<std::pair<AddressBlock, std::size_t>> by_block;
  for (std::size_t member = 0; member < members.size(); ++member) {
    by_block.emplace_back(members[member][0], member);
    if (members[member][1] != members[member][0]) by_block.emplace_back(members[member][1], member);
  }
  std::ranges::sort(by_block);
  std::vector<Share> shares;
  std::vector<std::size_t> both_shares(members.size());  // The sum of their places, so that either gives the other.
  for (std::size_t place = 0; place < by_block.size(); ++place) {
    if (place == 0 || by_block[place].first != by_block[place - 1].first) shares.push_back({place});
    shares.back().end = place + 1;
    ++shares.back().waiting;
    both_shares[by_block[place].second] += shares.size() - 1;
  }

  using Offer = std::pair<double, std::size_t>;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> tightest;
  for (std::size_t share = 0; share < shares.size(); ++share) {
    if (shares[share].waiting > 1) tightest.emplace(shares[share].each(), share);
  }
  std::vector<double> weights(members.size(), 1);  // Those that have their blocks to themselves keep this.
  std::vector<bool> is_served(members.size());
  while (!tightest.empty()) {
    const auto [weight, index] = tightest.top();
    tightest.pop();
    Share& share = shares[index];
    if (share.waiting == 0 || share.each() != weight) continue;  // It has made another offer since.
    share.waiting = 0;
    for (std::size_t place = share.first; place < share.end; ++place) {
      const std::size_t member = by_block[place].second;
      if (is_served[member]) continue;
      is_served[member] = true;
      weights[member] = weight;
      if (members[member][0] == members[member][1]) continue;
      const std::size_t other = both_shares[member] - index;
      shares[other].left -= weight;
      if (--shares[other].waiting != 0) tightest.emplace(shares[other].each(), other);
    }
  }
  return weights;
}

std::size_t pick_by(std::span<const double> weights, Random& random) {
  std::vector<double> sums(weights.size());
  std::partial_sum(weights.begin(), weights.end(), sums.begin());
  return std::ranges::lower_bound(sums, fraction_from(random) * sums.back()) - sums.begin();
}

// A race of exponential times.
std::vector<std::size_t> weighted_order(std::span<const double> weights, Random& random) {
  std::vector<double> times;
  times.reserve(weights.size());
  for (const double weight : weights) times.push_back(-std::log(fraction_from(random)) / weight);
  std::vector<std::size_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t each) { return times[each]; });
  return order;
}

}  // namespace driftway::client
