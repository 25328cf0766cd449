// Chooses a node's neighbours among its draws, and weighs their word on where the network is.
//
// Links, keys and ports cost an operator nothing, so none of them is ever counted. Each node weighs as much as the
// beacon drew its relays, which gives an operator its share of the roster and no more.
#pragma once

#include "protocol/peers/handshake.h"

namespace driftway {

// The part of the roster that a sample stands for.
enum class Among : std::uint8_t { kOwnFamilies, kAllRelays };

class Neighbours {
 public:
  Neighbours(const NodeSettings& settings, const Overlay& overlay, const PeerTable& peers, const Dialler& dialler,
             const Handshake& handshake);

  void leave_epoch();  // Before the overlay is drawn anew.

  std::vector<const Contact*> chosen() const;
  std::set<Contact> in_use() const;  // Without those that cannot be reached, or know no better than this node.

  // Whether it holds for a working link to at least half of the neighbours that have one, by weight.
  bool most(const std::function<bool(LinkId)>& holds) const;

  Epoch newest_heard() const;

  // Whether it holds for about half of those relays or more. The draws are a fair sample of them, and one that has no
  // link counts against. They are gone through in order until the ayes lead by eight, and if that never happens half of
  // all will do. If it holds for a quarter of the roster, one node in 6,000 is misled; for a third, one in 140.
  bool sample_says(const std::function<bool(const Peer&)>& holds, Among among) const;
  // Whom to link to for that, if those that have yet to answer will all say aye.
  std::vector<const Contact*> sample(const std::function<bool(const Peer&)>& holds) const;

 private:
  using Working = std::map<Endpoint, LinkId>;
  struct Neighbour {
    const Contact* contact = nullptr;
    std::size_t weight = 0;
    std::optional<LinkId> link;  // Past its handshake.
    bool counts = false;         // Unless it cannot be reached, or knows no better than this node where the network is.
  };

  Working working_links(bool only_in_overlay) const;
  std::vector<Neighbour> weigh() const;
  std::vector<const Contact*> draws_and_seeds(Among among) const;

  const Overlay& overlay_;
  const PeerTable& peers_;
  const Dialler& dialler_;
  const Handshake& handshake_;
  std::vector<Contact> seeds_;
  Epoch heard_before_;  // From the last epoch's neighbours.
};

}  // namespace driftway
