#pragma once

#include "protocol/peers/peer_request.h"
#include "protocol/sync/state_pages.h"

namespace driftway {

// Asks for a state's pages, of the peer that `request` has chosen.
//
// A page is never wasted for being late, or asked for while it is on its way. The peer that has come furthest is always
// asked for more, and a page ahead, so that its line does not idle for a round trip. Pages cannot be checked one by
// one, so they keep `request` from trying another peer only while they come in time, and add up to a likely state.
class StateDownload {
 public:
  StateDownload(Outbox& outbox, PeerRequest& request) : outbox_(outbox), request_(request) {}

  void expect(const Header& header, Generation generation = 0);
  void ask() { ask(request_.link()); }
  bool on_message(LinkId link, const Message& message);  // Whether the state has become whole.

  const Bytes& bytes() const { return pages_.bytes(); }

 private:
  struct Awaited {
    SteadyTime since;             // When it was asked, or sent its last page.
    std::uint32_t next_page = 0;  // The first that it has not been asked for.
  };

  void ask(LinkId link, std::uint32_t pages = 1);

  Outbox& outbox_;
  PeerRequest& request_;
  StatePages pages_;
  std::optional<Epoch> filed_;
  std::size_t usual_bytes_ = 0;
  std::map<LinkId, Awaited> awaited_;
};

}  // namespace driftway
