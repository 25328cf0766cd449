#pragma once

#include "protocol/peers/gossip.h"

namespace driftway {

// Makes packed lists whole again, and trades the catalogues that this takes. A seat is heard only for itself, and can
// have the node keep one catalogue, and one list that waits for it.
class ListUnpacker {
 public:
  ListUnpacker(Outbox& outbox, Peers& peers, const Pool& pool, Gossip& gossip)
      : outbox_(outbox), peers_(peers), pool_(pool), gossip_(gossip) {}

  // Both return the lists that have become whole, which nobody has checked, and throw Invalid.
  std::vector<Part> on_packed(LinkId link, PackedLists packed);
  std::vector<Part> on_catalogue(LinkId link, const CatalogueNames& message);

  void on_request(LinkId link, const GetCatalogue& request);

 private:
  struct Sender {
    std::optional<Digest> catalogue;  // The first that it named, of those that this node lacked.
    PackedLists waiting;
    std::optional<LinkId> served_on;
  };

  Sender* sender_of(LinkId link, Epoch epoch);  // Null if it is not heard.
  void await_catalogue(LinkId link, Sender& sender, const PackedLists& packed);

  Outbox& outbox_;
  Peers& peers_;
  const Pool& pool_;
  Gossip& gossip_;
  std::map<Seat, Sender> senders_;  // By the first of its seats, so that a new link earns it no more.
  std::map<Digest, Catalogue> fetched_;
  Bitmap done_;  // Seats whose list is held, or has been unpacked once. Any other copy comes whole.
};

}  // namespace driftway
