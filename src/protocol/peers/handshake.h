// Greets a link and learns who is at its far end: which keys that node holds, and so which seats and endpoints are its
// own. Nothing else decides this.
//
// A node holds a key only if it has proven so on the link. Any relay can list any endpoint, so an endpoint is a node's
// only if it was dialled there, or if whoever answers there names one of its keys.
#pragma once

#include "protocol/peers/overlay.h"
#include "protocol/peers/peer.h"

namespace driftway {

// Each `on_` method throws Invalid if the peer is at fault.
class Handshake {
 public:
  Handshake(Outbox& outbox, const NodeSettings& settings, const Overlay& overlay, PeerTable& peers)
      : outbox_(outbox), settings_(settings), overlay_(overlay), peers_(peers), session_(outbox.random.next()) {}

  void enter();  // A new epoch, whose seats may be others.

  void greet(LinkId link, Peer& peer);
  bool on_hello(LinkId link, Peer& peer, const Hello& hello);             // False if this node has dialled itself.
  std::vector<LinkId> on_identify(Peer& peer, const Identify& identify);  // Returns the links that this one replaces.
  void on_keys(LinkId link, Peer& peer, const ProveKeys& message);

  std::vector<LinkId> duplicates() const;  // Links that this node dialled, and that others make needless.
  void forget_the_gone();

  bool has_met(Seat seat) const { return met_.has(seat.value); }  // In this epoch.

  // For counting nodes: the session that answered at an endpoint, or else the endpoint. A liar can only make fewer of
  // the honest ones.
  using PeerNode = std::variant<Endpoint, std::uint64_t>;
  PeerNode node_at(const Endpoint& endpoint) const;

 private:
  struct Answer {  // The greeting of whoever answered at an endpoint.
    std::uint64_t session = 0;
    std::optional<PublicKey> identity;
  };

  void identify(LinkId link, const Peer& peer);
  void prove_keys(LinkId link, Peer& peer);
  bool check_keys(Peer& peer) const;
  void recognise(Peer& peer);
  bool is_listed(const PublicKey& key);

  Outbox& outbox_;
  const NodeSettings& settings_;
  const Overlay& overlay_;
  PeerTable& peers_;
  const std::uint64_t session_;
  std::map<Endpoint, Answer> answers_;  // While some link has that session.
  Bitmap met_;
  std::weak_ptr<const Directory> sorted_from_;
  std::vector<PublicKey> listed_keys_;  // Sorted, or each stranger's link would cost a pass over the directory.
};

}  // namespace driftway
