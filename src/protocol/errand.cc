#include "protocol/errand.h"

namespace driftway {
namespace {

constexpr Milliseconds kAfterRefusal{20};
constexpr int kMostLengthenings = 14;

constexpr int kFavouriteRank = 0;
constexpr int kNeighbourRank = 1;
constexpr int kPlacedRank = 2;
constexpr int kGuestRank = 4;
constexpr int kRanksLostByFailing = 3;

}  // namespace

void Errand::give_up_on(LinkId link) {
  if (!is_with(link)) return;
  link_.reset();
  until_ = outbox_.now.steady + kAfterRefusal * std::min(attempts_, 4 * kMostLengthenings);
}

void Errand::restart() {
  link_.reset();
  tries_.clear();
  guest_tries_ = 0;
  until_ = {};
  attempts_ = 0;
}

int Errand::rank(LinkId link, const std::optional<Endpoint>& favourite) const {
  const Peer& peer = peers_.all().at(link);
  const auto tried = tries_.find(link);
  const int failures = (peers_.has_let_us_down(peer) ? 1 : 0) + (tried != tries_.end() ? tried->second : 0);
  int place = peer.overlay ? kNeighbourRank : kPlacedRank;
  if (peer.is_guest() && !peer.overlay) place = kGuestRank + kRanksLostByFailing * guest_tries_;
  if (favourite && peer.endpoint == favourite) place = kFavouriteRank;
  return place + kRanksLostByFailing * failures;
}

std::optional<LinkId> Errand::next(const std::vector<LinkId>& candidates, const std::optional<Endpoint>& favourite) {
  if (link_ && (!peers_.all().contains(*link_) || outbox_.due(until_))) {
    peers_.on_let_down(endpoint_);
    give_up_on(*link_);
  }
  const bool is_idle = outbox_.due(until_);

  std::map<int, std::vector<LinkId>> by_rank;
  for (const LinkId link : candidates) by_rank[rank(link, favourite)].push_back(link);
  if (by_rank.empty()) return std::nullopt;
  const auto& [best_rank, best] = *by_rank.begin();
  if (!is_idle && best_rank + kRanksLostByFailing > rank_) return std::nullopt;

  link_ = best[outbox_.random.below(best.size())];
  endpoint_ = peers_.all().at(*link_).endpoint;
  rank_ = best_rank;
  std::erase_if(tries_, [this](const auto& entry) { return !peers_.all().contains(entry.first); });
  ++tries_[*link_];
  if (peers_.all().at(*link_).is_guest()) ++guest_tries_;
  until_ = outbox_.now.steady + outbox_.pace.request * (2 + std::min(attempts_++, kMostLengthenings)) / 2;
  outbox_.due(until_);
  return link_;
}

}  // namespace driftway
