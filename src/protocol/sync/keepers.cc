#include "protocol/sync/keepers.h"

#include <sodium.h>

#include <set>

#include "protocol/common/usual_sizes.h"

namespace driftway {
namespace {

// Each epoch goes to this many nodes, counted by their relays so that colluders cannot dilute it with many nodes,
constexpr std::size_t kKeepers = 300;
// as far as that fits a volunteer's 20 GB beside the recent epochs and all the certificates.
constexpr std::size_t kVolunteersBytes = 16'000'000'000;
// Larger nodes keep more, so that an epoch has this many keepers however the relays are spread.
constexpr std::size_t kLeastKeepers = 30;

constexpr std::size_t kKeepersTried = 4;

std::uint32_t lots_in(std::size_t part, std::size_t whole) {
  return part >= whole ? Share::kAll : static_cast<std::uint32_t>((Share::kAll * part + whole - 1) / whole);
}

}  // namespace

std::size_t usual_block_bytes(const Context& context) {
  return context.state.roster.size() * kUsualReportBytes +
         context.sharing.threshold * context.keys.size() * sizeof(EncodedPoint);
}

std::size_t usual_log_bytes(const Context& context) {
  // Nodes work out each other's shares, so those that share a network must agree on this.
  return context.epoch().value * (usual_block_bytes(context) + context.state.roster.size() * kUsualStateBytesPerRelay);
}

bool Share::has(Epoch epoch) const {
  std::array<std::uint8_t, crypto_shorthash_KEYBYTES> key{};
  std::array<std::uint8_t, sizeof(epoch.value)> number{};
  for (std::size_t byte = 0; byte < sizeof(seed); ++byte) key[byte] = seed >> (8 * byte);
  for (std::size_t byte = 0; byte < number.size(); ++byte) number[byte] = epoch.value >> (8 * byte);
  std::array<std::uint8_t, crypto_shorthash_BYTES> lot{};
  crypto_shorthash(lot.data(), number.data(), number.size(), key.data());
  return (lot[0] + 256U * lot[1]) % kAll < lots;
}

// The seed is a relay's id, which the directory fixes: an operator could try ports or keys until it drew some epoch.
Keepers::Keepers(const Roster& roster, std::size_t log_bytes, std::size_t replaced_relays)
    : relays_(roster.size() - replaced_relays), log_bytes_(log_bytes) {
  for (const Relay& relay : roster) {
    const Description& description = relay.entry.description;
    const std::size_t site =
        site_by_endpoint_.try_emplace(*description.peer_endpoint(kIpv4 | kIpv6), sites_.size()).first->second;
    if (site == sites_.size()) {
      const auto seed = Reader(hash_of("keeper", description.id).bytes).get<std::uint64_t>();
      sites_.push_back({0, {seed}, description.addresses, description.peer_port});
    }
    ++sites_[site].relays;
    for (const Families family : {kIpv4, kIpv6}) {
      if (const auto endpoint = description.peer_endpoint(family)) site_by_endpoint_.try_emplace(*endpoint, site);
    }
  }
  for (Site& site : sites_) site.share.lots = lots_for(site.relays);
}

std::uint32_t Keepers::lots_for(std::size_t hosted) const {
  const std::uint32_t wanted = std::max(lots_in(kKeepers * hosted, relays_), lots_in(kKeepers, sites_.size()));
  return std::clamp(lots_in(kVolunteersBytes, log_bytes_), lots_in(kLeastKeepers * hosted, relays_), wanted);
}

// To others, a node with many addresses is many nodes. It keeps no more than if it had one.
std::vector<Share> Keepers::shares_of(std::span<const Description> relays) const {
  if (sites_.size() < kConfirmations) return {{.lots = Share::kAll}};
  std::set<const Site*> own;
  for (const Description& relay : relays) own.insert(site_at(*relay.peer_endpoint(kIpv4 | kIpv6)));
  own.erase(nullptr);
  std::size_t hosted = 0;
  for (const Site* site : own) hosted += site->relays;
  const std::uint32_t lots = lots_for(hosted);
  std::vector<Share> shares;
  for (const Site* site : own) {
    if (lots == Share::kAll) return {{.lots = lots}};
    shares.push_back({site->share.seed, lots_in(lots * site->relays, Share::kAll * hosted)});
  }
  return shares;
}

const Keepers::Site* Keepers::site_at(const Endpoint& endpoint) const {
  const auto found = site_by_endpoint_.find(endpoint);
  return found == site_by_endpoint_.end() ? nullptr : &sites_[found->second];
}

const Share* Keepers::share_at(const Endpoint& endpoint) const {
  const Site* site = site_at(endpoint);
  return site == nullptr ? nullptr : &site->share;
}

std::vector<std::vector<Endpoint>> Keepers::some(Epoch epoch, Random& random) const {
  std::vector<std::vector<Endpoint>> keepers;
  for (const Site& site : sites_) {
    if (!site.share.has(epoch)) continue;
    std::vector<Endpoint>& endpoints = keepers.emplace_back();
    for (const IpAddress& ip : site.addresses.all()) endpoints.push_back({ip, site.port});
  }
  random.shuffle(keepers);
  keepers.resize(std::min(keepers.size(), kKeepersTried));
  return keepers;
}

}  // namespace driftway
