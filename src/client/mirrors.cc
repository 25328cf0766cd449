#include "client/mirrors.h"

#include <map>
#include <set>

#include "client/blocks.h"

namespace driftway::client {
namespace {

constexpr std::size_t kMostDrawn = 48;  // Were three in four useless, one client in a million would draw no other.
constexpr std::size_t kMostFormerDrawn = 16;

std::vector<MirrorAddress> named_among(std::vector<MirrorAddress> all) {
  std::erase_if(all, [](const MirrorAddress& each) { return each.port == 0 || each.addresses.families() == 0; });
  const std::set distinct(all.begin(), all.end());
  return {distinct.begin(), distinct.end()};
}

std::vector<std::string> draw(std::span<const MirrorAddress> mirrors, std::size_t most, Random& random) {
  std::vector<AddressBlocks> blocks;
  for (const MirrorAddress& mirror : mirrors) blocks.push_back(blocks_of(mirror.addresses));
  std::vector<std::size_t> left = weighted_order(weights_of(blocks), random);

  std::vector<std::string> drawn;
  std::vector<std::string> second_addresses;
  while (!left.empty() && drawn.size() < most) {
    std::set<AddressBlock> had_turn;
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
