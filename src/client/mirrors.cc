#include "client/mirrors.h"

#include <map>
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

// Either address may be an unproven second one, so a mirror counts in the more crowded of its blocks.
std::map<Bytes, std::vector<MirrorAddress>> by_block(std::span<const MirrorAddress> mirrors) {
  std::map<Bytes, std::size_t> crowds;
  for (const MirrorAddress& mirror : mirrors) {
    for (const Bytes& block : blocks_of(mirror.addresses)) ++crowds[block];
  }
  std::map<Bytes, std::vector<MirrorAddress>> members;
  for (const MirrorAddress& mirror : mirrors) {
    const std::vector<Bytes> blocks = blocks_of(mirror.addresses);
    const bool by_second = crowds.at(blocks.at(0)) < crowds.at(blocks.back());
    members[by_second ? blocks.back() : blocks.front()].push_back(mirror);
  }
  return members;
}

std::vector<MirrorAddress> named_among(std::vector<MirrorAddress> all) {
  std::erase_if(all, [](const MirrorAddress& each) { return each.port == 0 || each.addresses.families() == 0; });
  const std::set distinct(all.begin(), all.end());
  return {distinct.begin(), distinct.end()};
}

std::vector<std::string> draw(std::span<const MirrorAddress> mirrors, std::size_t most, Random& random) {
  std::vector<std::vector<MirrorAddress>> blocks;
  for (auto& [block, members] : by_block(mirrors)) {
    random.shuffle(members);
    blocks.push_back(std::move(members));
  }
  random.shuffle(blocks);

  std::vector<std::string> drawn;
  std::vector<std::string> second_addresses;
  for (std::size_t turn = 0; drawn.size() < std::min(mirrors.size(), most); ++turn) {
    std::vector<MirrorAddress>& left = blocks[turn % blocks.size()];
    if (left.empty()) continue;
    std::vector<IpAddress> ips = left.back().addresses.all();
    random.shuffle(ips);  // This machine may lack either family.
    drawn.push_back(to_string(Endpoint{ips.front(), left.back().port}));
    if (ips.size() > 1) second_addresses.push_back(to_string(Endpoint{ips.back(), left.back().port}));
    left.pop_back();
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
