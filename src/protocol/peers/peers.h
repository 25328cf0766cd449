#pragma once

#include "protocol/peers/allowance.h"
#include "protocol/peers/dialler.h"
#include "protocol/peers/overlay.h"
#include "protocol/peers/roll_call.h"

namespace driftway {

// What a peer's conduct is charged to, since it keeps this when it reconnects.
using PeerName = std::variant<Endpoint, PublicKey>;

struct Peer {
  bool dialled = false;
  IpAddress provider;  // The block of addresses from which it dialled.
  // Who is at the far end. Only handshake.cc decides these two.
  Bitmap seats;
  std::set<Endpoint> endpoints;  // At which it is known to listen.

  std::optional<std::size_t> place;  // 0 between members, or as Overlay draws. Without one, it dialled as a guest.
  bool overlay = false;              // This node wants reports to flow over the link.
  std::optional<Progress> progress;  // Empty until the handshake ends. `member` is set only if it has a seat,
  // or is taken for a go-between.
  bool says_member = false;
  bool is_relay = false;  // It dialled with a key that the log or the directory has.

  bool is_guest() const { return !dialled && !place; }
  std::optional<PeerName> name() const { return endpoints.empty() ? key : std::optional<PeerName>(*endpoints.begin()); }

  std::optional<Endpoint> via;  // What was dialled: by this node, or by the peer once it has said so.
  Digest challenge;
  Digest their_challenge;
  std::optional<std::uint64_t> session;
  bool proves_keys = false;      // See Hello::kProvesKeys.
  std::optional<PublicKey> key;  // By which it claims a place, on a link that it dialled.
  std::optional<std::size_t> drawn_place;
  std::optional<ProveKeys> proof;          // Its last.
  std::set<PublicKey> keys;                // All that have been checked.
  std::optional<PublicKey> identified_as;  // This node, on a link that it dialled.
  std::optional<std::vector<const SecretKey*>> told_keys;
  SteadyTime heard_at;
  SteadyTime progress_at;
  SteadyTime wanted_at;
  std::optional<Progress> told;
  SteadyTime told_at;
  Allowance allowance;
};

// Keeps up the links that the overlay calls for, and tells each how far this node has come.
//
// Links, keys and ports cost an operator nothing, so none of them is ever counted. Where the neighbours' word matters,
// each node weighs as much as the beacon drew its relays, which gives an operator its share of the roster and no more.
class Peers {
 public:
  static constexpr std::size_t kNeighbours = 8;  // All eight are colluders for one node in four million.

  Peers(Outbox& outbox, const NodeSettings& settings, std::shared_ptr<const Context> context);

  void set_directory(std::shared_ptr<const Directory> directory) { directory_ = std::move(directory); }

  void enter(std::shared_ptr<const Context> context);  // A new epoch.
  void link_to_members();                              // For this epoch: the overlay is not carrying our reports.
  // Asks for links outside the overlay, in place of those last asked for on behalf of that log.
  void seek(std::vector<Endpoint> endpoints, Generation log = 0);

  void on_opened(const LinkOpened& opened);
  void on_dial_failed(const Endpoint& endpoint) { dialler_.on_lost(endpoint); }
  void on_closed(LinkId link);
  void close(LinkId link);

  // It claimed to have something, and did not deliver in time. That sticks to its name for the epoch, so that it
  // cannot shed the mark by reconnecting.
  void on_let_down(const std::optional<PeerName>& by) {
    if (by) let_us_down_.insert(*by);
  }
  bool has_let_us_down(const Peer& peer) const { return peer.name() && let_us_down_.contains(*peer.name()); }

  // Whether the link is open. Throws Invalid if the message comes out of turn or is a wrong greeting.
  bool on_message(LinkId link, const Message& message);

  void advance(const Progress& own);

  const Overlay& overlay() const { return overlay_; }
  const Progress& own() const { return own_; }
  bool is_probing() const;  // Then a full line would spoil this node's times.
  const std::map<LinkId, Peer>& all() const { return peers_; }
  template <typename Predicate>
  std::vector<LinkId> where(Predicate holds_for_progress) const {
    std::vector<LinkId> links;
    for (const auto& [link, peer] : peers_) {
      if (peer.progress && holds_for_progress(*peer.progress)) links.push_back(link);
    }
    return links;
  }
  std::vector<LinkId> that_reached(Epoch epoch, Stage stage) const {
    if (!furthest_.has_reached(epoch, stage)) return {};  // Every step asks, and a member has hundreds of links.
    return where([&](const Progress& progress) { return progress.has_reached(epoch, stage); });
  }

  std::optional<LinkId> link_to(Seat seat) const;  // The newest that is past its handshake.
  bool has_lost(Seat seat) const { return ever_linked_.has(seat.value) && !link_to(seat); }  // In this epoch.

  // Whether it holds for what a quorum has said since `since`. The caller answers for this node's own seats.
  bool quorum_says(const std::function<bool(const Progress&)>& holds, SteadyTime since = {}) const;
  void call_roll() { roll_call_.call(); }  // In every step in which the node waits for a quorum's word.

  // See go_betweens.cc. The first is for every step, and says whether it has begun in this one.
  bool begin_to_use_go_betweens(Stage own);
  bool uses_go_betweens() const { return uses_go_betweens_; }

  // Each link may be served so much a second, and much less while all of them together take too much.
  bool may_serve(LinkId link) const { return peers_.at(link).allowance.available(outbox_.now.steady); }
  void charge(LinkId link, std::size_t bytes);

  // Whether it holds for a working link to at least half of the neighbours that have one, by weight.
  bool most_neighbours(const std::function<bool(LinkId)>& holds) const;

  // Whether enough peers have said, since `since`, that they are no further than this node's epoch.
  bool confirm_epoch(SteadyTime since, std::size_t seats_in_quarantine = 0) const {
    return quorum_confirms(since, seats_in_quarantine) || neighbours_confirm(since);
  }
  Epoch newest_heard() const;

 private:
  // For counting nodes: the session that answered at an endpoint, or else the endpoint. A liar can only make fewer of
  // the honest ones.
  using PeerNode = std::variant<Endpoint, std::uint64_t>;
  struct Neighbour {
    std::size_t weight = 0;
    std::optional<LinkId> link;  // Past its handshake.
    bool counts = false;         // Unless it cannot be reached, or knows no better than this node where the network is.
  };

  struct Answer {  // The greeting of whoever answered at an endpoint.
    std::uint64_t session = 0;
    std::optional<PublicKey> identity;
  };

  void greet(LinkId link, Peer& peer);
  void on_hello(LinkId link, Peer& peer, const Hello& hello);
  void identify(LinkId link, Peer& peer);
  void prove_keys(LinkId link, Peer& peer);
  void on_identify(Peer& peer, const Identify& identify);
  void on_keys(LinkId link, Peer& peer, const ProveKeys& message);
  bool check_keys(Peer& peer) const;
  bool speaks_for(const Peer& peer, const Endpoint& endpoint) const;
  void recognise(Peer& peer);
  bool knows_us(const Peer& peer) const;

  void note_membership(Peer& peer) const;
  bool needs_go_betweens() const;

  void on_progress(LinkId link, Peer& peer, const Progress& progress);
  void assign_places();
  void make_room();
  std::vector<LinkId> most_crowded(std::span<const LinkId> links) const;
  void maintain();
  void choose_families();
  void dial(const std::set<Endpoint>& wanted);
  PeerNode node_at(const Endpoint& endpoint) const;
  std::map<Endpoint, Neighbour> neighbours() const;
  bool is_ahead(const Progress& progress) const;
  Bitmap others_that_say(const std::function<bool(const Progress&)>& holds, SteadyTime since) const;
  bool quorum_confirms(SteadyTime since, std::size_t seats_in_quarantine) const;
  bool neighbours_confirm(SteadyTime since) const;
  void close_duplicates();
  std::vector<LinkId> inbound_where(bool (*holds)(const Peer&)) const;
  void tell(LinkId link, Peer& peer);

  Outbox& outbox_;
  const NodeSettings& settings_;
  std::uint64_t session_;
  Overlay overlay_;
  std::shared_ptr<const Directory> directory_ = std::make_shared<const Directory>();
  Dialler dialler_;
  std::map<LinkId, Peer> peers_;
  std::map<Endpoint, Answer> answers_;   // While some link has that session.
  Bitmap ever_linked_;                   // Seats, in this epoch.
  std::optional<SteadyTime> closed_at_;  // Likewise.
  bool uses_go_betweens_ = false;
  RollCall roll_call_{outbox_, *this};
  std::set<Endpoint> overlay_endpoints_;  // As last chosen.
  std::set<PeerName> let_us_down_;
  std::map<Generation, std::vector<Endpoint>> sought_;
  std::vector<Endpoint> member_shortcuts_;
  Allowance everyone_;
  Progress own_;
  Progress furthest_;   // That any peer has ever claimed.
  Epoch heard_before_;  // From the last epoch's neighbours.
  SteadyTime entered_at_;
  SteadyTime maintain_at_;
  std::optional<SteadyTime> unanswered_since_;  // In the families that it dials now.
};

}  // namespace driftway
