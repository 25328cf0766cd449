#include "protocol/peers/peer_request.h"

namespace driftway {
namespace {

constexpr Milliseconds kAfterRefusal{20};
constexpr int kMostLengthenings = 14;

constexpr int kFavouriteRank = 0;
constexpr int kNeighbourRank = 1;
constexpr int kPlacedRank = 2;
constexpr int kGuestRank = 4;
constexpr int kRanksLostByFailing = 3;

// Empty for a guest.
std::optional<PeerName> account_of(const Peer& peer) {
  return peer.is_guest() && !peer.overlay ? std::nullopt : peer.name();
}

}  // namespace

void PeerRequest::on_message(LinkId link, const Message& message) {
  const auto* unavailable = std::get_if<Unavailable>(&message);
  if (unavailable != nullptr && unavailable->epoch == asked_about_) give_up_on(link);
}

void PeerRequest::give_up_on(LinkId link) {
  if (!is_with(link)) return;
  link_.reset();
  until_ = outbox_.now.steady + kAfterRefusal * std::min(attempts_, 4 * kMostLengthenings);
}

void PeerRequest::renew(Milliseconds extra) {
  if (!link_) return;
  until_ = outbox_.now.steady + extra + outbox_.timeouts.request * (2 + std::min(attempts_ - 1, kMostLengthenings)) / 2;
  outbox_.due(until_);
}

void PeerRequest::restart() {
  link_.reset();
  tries_.clear();
  most_tries_ = 0;
  until_ = {};
  attempts_ = 0;
}

// A doubtful peer that comes late joins the present round. Otherwise, after this node's own line was bad, it would get
// as many turns in a row as the honest peers have had.
int PeerRequest::tries_of(const Peer& peer) const {
  const std::optional<PeerName> account = account_of(peer);
  const int tries = tries_.contains(account) ? tries_.at(account) : 0;
  return !account || peers_.has_let_us_down(peer) ? std::max(tries, most_tries_ - 1) : tries;
}

int PeerRequest::rank(LinkId link, std::optional<LinkId> favourite) const {
  const Peer& peer = peers_.all().at(link);
  const int failures = (peers_.has_let_us_down(peer) ? 1 : 0) + tries_of(peer);
  int place = peer.overlay ? kNeighbourRank : kPlacedRank;
  if (!account_of(peer)) place = kGuestRank;
  if (link == favourite) place = kFavouriteRank;
  return place + kRanksLostByFailing * failures;
}

bool PeerRequest::choose(const std::vector<LinkId>& candidates, std::optional<LinkId> favourite) {
  if (link_ && (!peers_.all().contains(*link_) || outbox_.due(until_))) {
    peers_.on_let_down(name_);
    give_up_on(*link_);
  }
  const bool is_idle = outbox_.due(until_);

  std::map<int, std::vector<LinkId>> by_rank;
  for (const LinkId link : candidates) by_rank[rank(link, favourite)].push_back(link);
  if (by_rank.empty()) return false;
  const auto& [best_rank, best] = *by_rank.begin();
  if (!is_idle && best_rank + kRanksLostByFailing > rank_) return false;

  link_ = best[outbox_.random.below(best.size())];
  const Peer& peer = peers_.all().at(*link_);
  name_ = peer.name();
  rank_ = best_rank;
  const int tries = tries_of(peer) + 1;
  tries_[account_of(peer)] = tries;
  most_tries_ = std::max(most_tries_, tries);
  std::erase_if(ever_asked_, [this](LinkId link) { return !peers_.all().contains(link); });
  ever_asked_.insert(*link_);
  ++attempts_;
  renew();
  return true;
}

}  // namespace driftway
