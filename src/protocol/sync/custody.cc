#include "protocol/sync/custody.h"

namespace driftway {

bool Custody::is_to_keep(Epoch epoch) const {
  return std::ranges::any_of(shares, [&](const Share& share) { return share.has(epoch); });
}

void Custody::classify(Epoch epoch) {
  const bool held = holdings.held.has(epoch);
  if (held == is_to_keep(epoch)) return;
  if (!held) return holdings.lacking.add(epoch);
  const auto place = std::ranges::lower_bound(surplus, epoch, {}, &Surplus::epoch);
  if (place == surplus.end() || place->epoch != epoch) surplus.insert(place, {epoch});
}

void Custody::assign(std::vector<Share> new_shares) {
  if (new_shares == shares) return;
  shares = std::move(new_shares);
  holdings.lacking = {};
  std::erase_if(surplus, [this](const Surplus& each) { return is_to_keep(each.epoch); });
  for (Epoch epoch; epoch < end; epoch = epoch + 1) classify(epoch);
}

void Custody::append(bool held) {
  if (held) holdings.held.add(end);
  classify(std::exchange(end, end + 1));
}

void Custody::on_fetched(Epoch epoch) {
  holdings.held.add(epoch);
  holdings.lacking.remove(epoch);
  classify(epoch);
}

void Custody::hear(const Share& keeper, const Holdings& theirs, std::span<const Share> earlier) {
  for (Surplus& each : surplus) {
    if (each.is_confirmed()) continue;
    auto& [epoch, confirming, denying] = each;
    const bool confirms = theirs.held.has(epoch);
    if ((!confirms && !theirs.lacking.has(epoch)) || !keeper.has(epoch)) continue;
    if (std::ranges::any_of(earlier, [&](const Share& share) { return share.has(each.epoch); })) continue;
    std::erase(confirming, keeper.seed);
    std::erase(denying, keeper.seed);
    (confirms ? confirming : denying).push_back(keeper.seed);
    if (denying.size() < kDenials) continue;
    confirming.clear();
    denying.clear();
  }
}

std::vector<Epoch> Custody::release(Epoch before) {
  std::vector<Epoch> released;
  for (const Surplus& each : surplus) {
    if (each.epoch >= before || !each.is_confirmed()) continue;
    released.push_back(each.epoch);
    holdings.held.remove(each.epoch);
    holdings.lacking.remove(each.epoch);
  }
  std::erase_if(surplus, [this](const Surplus& each) { return !holdings.held.has(each.epoch); });
  return released;
}

}  // namespace driftway
