#pragma once

#include "protocol/peers/peer_request.h"
#include "protocol/sync/checked_pages.h"

namespace driftway {

// Asks for a state's pages, of the peer that `request` has chosen.
//
// A page is never wasted for being late, or asked for while it is on its way. The peer that has come furthest is always
// asked for more, and a page ahead, so that its line does not idle for a round trip. Pages keep `request` from
// trying another peer while they come in time. Those of an old form cannot be checked one by one, so all peers together
// get that time only for as many as a likely state has.
class StateDownload {
 public:
  StateDownload(Outbox& outbox, PeerRequest& request) : outbox_(outbox), request_(request) {}

  void expect(const Header& header);
  void ask() { ask(request_.link()); }

  // A peer that is probing serves at half of a thin line's rate. So a few of `others` are asked for a large state's
  // pages from the end. Nothing waits for them: the chosen peer is asked for whatever is still missing when it gets
  // there.
  void ask_for_help(std::vector<LinkId> others);

  bool on_message(LinkId link, const Message& message);  // Whether the state has become whole. Throws Invalid.

  // When a page last came that earned its sender more time.
  SteadyTime gained_at() const { return gained_at_; }

  const Bytes& bytes() const { return checked_ ? checked_->bytes() : pages_.bytes(); }

 private:
  struct Awaited {
    SteadyTime since;             // When it was asked, or sent its last page.
    std::uint32_t next_page = 0;  // The first that it has not been asked for.
  };

  struct Helper {
    std::uint32_t page = 0;                  // That it was last asked for.
    std::optional<SteadyTime> ask_again_at;  // If it refused: to read a large state uses up an allowance.
  };

  void ask(LinkId link, std::uint32_t pages = 1);
  std::uint32_t next_page(LinkId link) const { return checked_ ? checked_->next_page() : pages_.request(link).page; }

  void ask_helper(LinkId link);
  bool take_from_helper(LinkId link, const StatePage& page);

  Outbox& outbox_;
  PeerRequest& request_;
  std::optional<CheckedPages> checked_;
  StatePages pages_;               // In its place, for a state of the old form.
  std::size_t trusted_bytes_ = 0;  // Of that, from all peers together.
  SteadyTime gained_at_;
  std::optional<LinkId> last_sender_;
  std::optional<Epoch> epoch_;
  std::size_t usual_bytes_ = 0;
  std::map<LinkId, Awaited> awaited_;
  std::map<LinkId, Helper> helpers_;
  std::uint32_t pages_left_to_helpers_ = 0;
};

}  // namespace driftway
