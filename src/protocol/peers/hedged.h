#pragma once

#include <deque>

#include "protocol/peers/peer_request.h"

namespace driftway {

// A hedged request: when every peer that has been asked is overdue, one more is asked, and the others may still answer.
// A silent peer then costs a round trip or two, and a slow one is not cut off. `Request` is a PeerRequest, or extends
// one.
template <typename Request = PeerRequest>
class Hedged {
 public:
  Hedged(Outbox& outbox, Peers& peers) : outbox_(outbox), peers_(peers) {}

  // Calls `ask` with each request that has just chosen a peer. The other arguments are those of PeerRequest::choose.
  template <typename Ask>
  void advance(const std::vector<LinkId>& candidates, std::optional<LinkId> favourite, Ask ask) {
    for (std::size_t turn = 0; turn < kMostAtOnce; ++turn) {
      if (turn == requests_.size()) {
        if (candidates.empty() || !std::ranges::all_of(requests_, &Request::is_overdue)) return;
        requests_.emplace_back(outbox_, peers_);
      }
      Request& request = requests_[turn];
      const auto is_expected = [&](Request& other) { return &other != &request && other.is_expected(); };
      std::vector<LinkId> unasked;
      if (std::ranges::none_of(requests_, is_expected)) unasked = candidates;
      std::erase_if(unasked, [this](LinkId link) { return with(link) != nullptr; });
      if (request.choose(unasked, favourite)) ask(request);
    }
  }

  void on_message(LinkId link, const Message& message) {
    if (Request* request = with(link)) request->on_message(link, message);
  }

  Request* with(LinkId link) {
    const auto found = std::ranges::find_if(requests_, [&](const Request& request) { return request.is_with(link); });
    return found == requests_.end() ? nullptr : &*found;
  }

  int attempts() const {
    int sum = 0;
    for (const Request& request : requests_) sum += request.attempts();
    return sum;
  }
  bool has_begun() const { return !requests_.empty(); }
  void restart() { requests_.clear(); }

 private:
  static constexpr std::size_t kMostAtOnce = 4;  // All four are colluders for one request in 2,000.

  Outbox& outbox_;
  Peers& peers_;
  std::deque<Request> requests_;
};

}  // namespace driftway
