#include "client/mirrors.h"

#include <cmath>
#include <map>
#include <numeric>
#include <set>

namespace driftway::client {
namespace {

constexpr std::size_t kMostDrawn = 48;  // Were three in four useless, one client in a million would draw no other.
constexpr std::size_t kMostFormerDrawn = 16;
constexpr std::size_t kIpv4BlockBytes = 3;
constexpr std::size_t kIpv6BlockBytes = 6;

std::vector<Bytes> blocks_of(const Addresses& addresses) {
  std::vector<Bytes> blocks;
  if (const auto& ipv4 = addresses.ipv4)
    blocks.emplace_back(ipv4->bytes.begin(), ipv4->bytes.begin() + kIpv4BlockBytes);
  if (const auto& ipv6 = addresses.ipv6)
    blocks.emplace_back(ipv6->bytes.begin(), ipv6->bytes.begin() + kIpv6BlockBytes);
  return blocks;
}

// Each block has one share of the clients, and its mirrors divide that as evenly as their other blocks let them
// (max-min fairness). A mirror draws on both its blocks, since either address may be an unproven second one. So no
// block ever has over one share, and a mirror that names another's block takes from it no more than its own weight.
std::vector<double> weights_of(const std::vector<std::vector<Bytes>>& blocks_by_mirror) {
  struct Share {
    double left = 1;
    std::set<std::size_t> waiting;
    double each() const { return left / static_cast<double>(waiting.size()); }
  };
  std::map<Bytes, Share> shares;
  for (std::size_t mirror = 0; mirror < blocks_by_mirror.size(); ++mirror) {
    for (const Bytes& block : blocks_by_mirror[mirror]) shares[block].waiting.insert(mirror);
  }
  std::set<std::pair<double, Share*>> tightest_first;
  for (auto& [block, share] : shares) tightest_first.emplace(share.each(), &share);

  std::vector<double> weights(blocks_by_mirror.size());
  while (!tightest_first.empty()) {
    const auto [weight, tightest] = *tightest_first.begin();
    const std::size_t mirror = *tightest->waiting.begin();
    weights[mirror] = weight;
    for (const Bytes& block : blocks_by_mirror[mirror]) {
      Share& share = shares.at(block);
      tightest_first.erase({share.each(), &share});
      share.left -= weight;
      share.waiting.erase(mirror);
      if (!share.waiting.empty()) tightest_first.emplace(share.each(), &share);
    }
  }
  return weights;
}

// A race of exponential times, so that each is first with a chance in proportion to its weight.
std::vector<std::size_t> weighted_order(const std::vector<double>& weights, Random& random) {
  constexpr std::uint64_t kSteps = std::uint64_t{1} << 53;
  std::vector<double> times;
  times.reserve(weights.size());
  for (const double weight : weights) {
    times.push_back(-std::log(static_cast<double>(random.below(kSteps) + 1) / kSteps) / weight);
  }
  std::vector<std::size_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t each) { return times[each]; });
  return order;
}

std::vector<MirrorAddress> named_among(std::vector<MirrorAddress> all) {
  std::erase_if(all, [](const MirrorAddress& each) { return each.port == 0 || each.addresses.families() == 0; });
  const std::set distinct(all.begin(), all.end());
  return {distinct.begin(), distinct.end()};
}

std::vector<std::string> draw(std::span<const MirrorAddress> mirrors, std::size_t most, Random& random) {
  std::vector<std::vector<Bytes>> blocks;
  for (const MirrorAddress& mirror : mirrors) blocks.push_back(blocks_of(mirror.addresses));
  std::vector<std::size_t> left = weighted_order(weights_of(blocks), random);

  std::vector<std::string> drawn;
  std::vector<std::string> second_addresses;
  while (!left.empty() && drawn.size() < most) {
    std::set<Bytes> had_turn;
    for (const std::size_t next : std::exchange(left, {})) {
      if (drawn.size() == most) break;
      if (had_turn.contains(blocks[next].front()) || had_turn.contains(blocks[next].back())) {
        left.push_back(next);
        continue;
      }
      had_turn.insert(blocks[next].begin(), blocks[next].end());
      std::vector<IpAddress> ips = mirrors[next].addresses.all();
      random.shuffle(ips);  // This machine may lack either family.
      drawn.push_back(to_string(Endpoint{ips.front(), mirrors[next].port}));
      if (ips.size() > 1) second_addresses.push_back(to_string(Endpoint{ips.back(), mirrors[next].port}));
    }
  }
  std::ranges::move(second_addresses, std::back_inserter(drawn));
  return drawn;
}

}  // namespace

std::vector<MirrorAddress> mirrors_of(const Verdict& verdict) {
  std::vector<MirrorAddress> all;
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    const Audited& relay = verdict.relays[row];
    if (verdict.findings[row].status == Status::kVerified) all.push_back({relay.addresses, relay.mirror_port});
  }
  return named_among(std::move(all));
}

std::vector<MirrorAddress> mirrors_of(const Roster& founders) {
  std::vector<MirrorAddress> all(founders.size());
  std::ranges::transform(founders, all.begin(), [](const Relay& founder) {
    return MirrorAddress{founder.entry.description.addresses, founder.entry.description.mirror_port};
  });
  return named_among(std::move(all));
}

std::vector<MirrorAddress> with_second_addresses(std::vector<MirrorAddress> named,
                                                 std::span<const MirrorAddress> known) {
  std::map<MirrorAddress, MirrorAddress> whole_by_half;
  for (const MirrorAddress& mirror : known) {
    if (mirror.addresses.families() != (kIpv4 | kIpv6)) continue;
    for (const Families family : {kIpv4, kIpv6}) {
      whole_by_half.try_emplace({mirror.addresses.only(family), mirror.port}, mirror);
    }
  }
  for (MirrorAddress& mirror : named) {
    if (const auto found = whole_by_half.find(mirror); found != whole_by_half.end()) mirror = found->second;
  }
  return named_among(std::move(named));
}

std::vector<MirrorAddress> mirrors_to_hand_on(const Verdict& verdict, std::span<const MirrorAddress> known) {
  std::vector<MirrorAddress> enrolled(verdict.relays.size());
  std::ranges::transform(verdict.relays, enrolled.begin(),
                         [](const Audited& relay) { return MirrorAddress{relay.addresses, relay.mirror_port}; });
  const std::set was_known(known.begin(), known.end());
  std::vector<MirrorAddress> kept = with_second_addresses(mirrors_of(verdict), known);
  for (const MirrorAddress& mirror : with_second_addresses(std::move(enrolled), known)) {
    if (mirror.addresses.families() == (kIpv4 | kIpv6) && was_known.contains(mirror)) kept.push_back(mirror);
  }
  return named_among(std::move(kept));
}

std::vector<std::string> draw_mirrors(std::span<const MirrorAddress> mirrors, Random& random,
                                      std::span<const MirrorAddress> former) {
  std::vector<std::string> drawn = draw(mirrors, kMostDrawn, random);
  std::ranges::move(draw(former, kMostFormerDrawn, random), std::back_inserter(drawn));
  return drawn;
}

}  // namespace driftway::client
