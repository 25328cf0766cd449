#pragma once

#include "protocol/peers/peers.h"

namespace driftway {

// One request at a time, to one peer after another until it is answered. Later attempts get longer, so a slow link
// gets through in the end.
//
// Anyone can claim to have the answer, so peers are ranked by how hard their place is to come by, and by how they have
// served. Guests are ranked as one, since new ones cost nothing, and a clearly better peer cuts an attempt short.
class PeerRequest {
 public:
  PeerRequest(Outbox& outbox, Peers& peers) : outbox_(outbox), peers_(peers) {}

  // Whether there is a peer to ask now, out of those that claim to have the answer. `favourite` is known to have it, if
  // honest.
  bool choose(const std::vector<LinkId>& candidates, std::optional<LinkId> favourite = {});

  // Sends it to the chosen peer.
  template <typename Request>
  void ask(const Request& request, std::size_t answer_bytes = 0) {
    asked_about_ = request.epoch;
    overdue_at_ = outbox_.now.steady + outbox_.timeouts.hedge + Timeouts::usual_for(answer_bytes);
    outbox_.due(overdue_at_);
    outbox_.send(link_.value(), request);
  }

  // Both are false while no peer is asked.
  bool is_overdue() const { return link_ && outbox_.due(overdue_at_); }
  bool is_expected() const { return link_ && !is_overdue(); }

  void on_message(LinkId link, const Message& message);  // Gives up on a peer that says that it has no answer.

  LinkId link() const { return link_.value(); }  // Once one is chosen.
  bool is_with(LinkId link) const { return link_ == link; }
  bool has_asked(LinkId link) const { return ever_asked_.contains(link); }  // Its answer may yet come.
  void give_up_on(LinkId link);
  void renew(Milliseconds extra = {});  // Part of the answer came, so the attempt's time begins again.
  void restart();                       // An answer came, and there is more to ask.
  int attempts() const { return attempts_; }

 private:
  int tries_of(const Peer& peer) const;
  int rank(LinkId link, std::optional<LinkId> favourite) const;  // Lower is better.

  Outbox& outbox_;
  Peers& peers_;
  std::optional<LinkId> link_;
  std::set<LinkId> ever_asked_;
  Epoch asked_about_;
  std::optional<PeerName> name_;                  // Of the last peer asked,
  int rank_ = 0;                                  // and its rank at the time.
  std::map<std::optional<PeerName>, int> tries_;  // By name, since a new link costs nothing. Guests have none.
  int most_tries_ = 0;
  SteadyTime overdue_at_;
  SteadyTime until_;
  int attempts_ = 0;
};

}  // namespace driftway
