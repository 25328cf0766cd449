#include "roster/entry.h"

namespace driftway {

void Description::check() const {
  require(
      !id.empty() && id.size() <= kLongestId && std::ranges::all_of(id, [](char c) { return c >= ' ' && c <= '~'; }),
      "an id must be 1 to 64 printable ASCII characters");
  require(addresses.families() != 0, "a relay needs an address");
  std::ranges::for_each(addresses.all(), check_unicast);
  require(probe_port != 0 && peer_port != 0, "a port must not be 0");
  require(mirror_port == 0 || may_be_mirror_port(mirror_port), "a mirror's port must be 80, or 1024 or above");
  require(std::ranges::all_of(claim.country.code, [](char c) { return c >= 'A' && c <= 'Z'; }),
          "a country must be two capital letters");
  require(claim.position.on_earth(), "the claimed position is not on the Earth");
}

std::vector<Endpoint> Description::probe_endpoints(Families theirs) const {
  std::vector<Endpoint> endpoints;
  for (const IpAddress& ip : addresses.only(theirs).all()) endpoints.push_back({ip, probe_port});
  return endpoints;
}

std::optional<Endpoint> Description::peer_endpoint(Families theirs) const {
  const std::optional<IpAddress> ip = addresses.reachable_from(theirs);
  return ip ? std::optional(Endpoint{*ip, peer_port}) : std::nullopt;
}

void Entry::check() const {
  description.check();
  require(has_prime_order(key), "the key is not one that Ed25519 makes");
}

Enrolment Enrolment::of(const SecretKey& key, Description description, const std::optional<Digest>& salt) {
  return {{std::move(description), key.public_key(), sharing_key_of(key)}, prove_possession(key, salt)};
}

void Enrolment::check() const {
  entry.check();
  require(verify_possession(entry.key, entry.sharing_key, possession), "the sharing key's proof is wrong");
}

std::optional<RelayIndex> find_relay(const Roster& roster, std::string_view id) {
  const auto found = std::ranges::lower_bound(roster, id, std::less<>{}, &Relay::id);
  if (found == roster.end() || found->id() != id) return std::nullopt;
  return RelayIndex{static_cast<std::uint32_t>(found - roster.begin())};
}

}  // namespace driftway
