#include "roster/former.h"

#include <map>

namespace driftway {
namespace {

auto find_former(const FormerRelays& former, const Description& relay, const PublicKey& key) {
  return std::ranges::find_if(former, [&](const FormerRelay& each) {
    return each.key == key && each.id == relay.id && each.claim == relay.claim;
  });
}

// A witness's standing goes last, since in a remote place it cannot be earned again.
void trim_each_id(FormerRelays& former) {
  std::map<std::string, std::size_t> kept;
  for (const FormerRelay& each : former) ++kept[each.id];
  for (const bool witness : {false, true}) {
    std::erase_if(former, [&](const FormerRelay& each) {
      std::size_t& count = kept.at(each.id);
      if (count <= kMostFormerRelaysOfAnId || each.standing.witness != witness) return false;
      --count;
      return true;
    });
  }
}

}  // namespace

void remember(FormerRelays& former, const Relay& relay) {
  if (relay.standing == KeptStanding{}) return;
  const Description& description = relay.entry.description;
  former.push_back({relay.id(), relay.entry.key, description.addresses, description.claim, relay.standing});
}

std::optional<KeptStanding> remembered(const FormerRelays& former, const Description& relay, const PublicKey& key) {
  const auto found = find_former(former, relay, key);
  if (found == former.end()) return std::nullopt;
  return found->addresses == relay.addresses ? found->standing : found->standing.at_new_address();
}

std::optional<KeptStanding> reclaim(FormerRelays& former, const Description& relay, const PublicKey& key) {
  std::optional<KeptStanding> standing = remembered(former, relay, key);
  if (standing) former.erase(find_former(former, relay, key));
  return standing;
}

void pass_on(FormerRelays& former, const std::string& id, const PublicKey& from, const PublicKey& to) {
  if (from == to) return;
  FormerRelays of_id;
  std::ranges::copy_if(former, std::back_inserter(of_id), [&](const FormerRelay& each) { return each.id == id; });
  std::erase_if(former, [&](const FormerRelay& each) {
    if (each.id != id) return false;
    const Description claimed{.id = id, .claim = each.claim};
    const std::optional<KeptStanding> own = remembered(of_id, claimed, to);
    return own && remembered(of_id, claimed, from) && each.key == (own->witness ? from : to);
  });
  for (FormerRelay& each : former) {
    if (each.id == id && each.key == from) each.key = to;
  }
}

void age(FormerRelays& former) {
  for (FormerRelay& each : former) {
    ++each.epochs_away;
    each.standing.verified_since.reset();
  }
  std::erase_if(former, [](const FormerRelay& each) { return each.epochs_away > kEpochsStandingIsKept; });
  trim_each_id(former);
  if (former.size() > kMostFormerRelays) former.erase(former.begin(), former.end() - kMostFormerRelays);
}

}  // namespace driftway
