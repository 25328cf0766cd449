#pragma once

#include "protocol/peers/go_betweens.h"
#include "protocol/peers/link_plan.h"
#include "protocol/peers/roll_call.h"
#include "protocol/peers/serving.h"

namespace driftway {

// Keeps up the links that the node needs, and tells each how far this node has come.
class Peers {
 public:
  Peers(Outbox& outbox, const NodeSettings& settings, std::shared_ptr<const Context> context);

  void set_directory(std::shared_ptr<const Directory> directory) { overlay_.set_directory(std::move(directory)); }

  void enter(std::shared_ptr<const Context> context);   // A new epoch.
  void link_to_members();                               // To a few new ones: the overlay is not carrying our reports.
  void leave_members() { link_plan_.leave_members(); }  // It has carried them.
  // Asks for links outside the overlay, for as long as the caller keeps the result.
  using Search = LinkPlan::Search;
  [[nodiscard]] Search seek(std::vector<Contact> contacts);

  void on_opened(const LinkOpened& opened);
  void on_dial_failed(const Endpoint& endpoint) { dialler_.on_lost(endpoint); }
  void on_closed(LinkId link);
  void close(LinkId link);

  // All work on what a link sent goes through here, however much later it is done. An objection_to it closes the link.
  void on_behalf_of(LinkId link, const std::function<void()>& work);
  // Likewise for work on what several have sent. If it returns false, the caller must throw that away.
  [[nodiscard]] bool on_behalf_of(const std::set<LinkId>& links, const std::function<void()>& work);

  // For a map or set by link, before it grows: links cost nothing, so what is kept for one must end with it.
  template <typename ByLink>
  void forget_closed(ByLink& kept) const {
    std::erase_if(kept, [this](const auto& entry) {
      if constexpr (requires { entry.first; }) {
        return !peers_.contains(entry.first);
      } else {
        return !peers_.contains(entry);
      }
    });
  }

  // It claimed to have something, and did not deliver in time. That sticks to its name for the epoch, so that it
  // cannot shed the mark by reconnecting.
  void on_let_down(const std::optional<PeerName>& by) {
    const auto* key = by ? std::get_if<PublicKey>(&*by) : nullptr;
    if (by && (key == nullptr || overlay_.knows(*key))) let_us_down_.insert(*by);  // Other keys are free to make.
  }
  bool has_let_us_down(const Peer& peer) const { return peer.name() && let_us_down_.contains(*peer.name()); }

  // Whether the link is open. Throws Invalid if the message comes out of turn or is a wrong greeting.
  bool on_message(LinkId link, const Message& message);

  void advance(const Progress& own);

  const Overlay& overlay() const { return overlay_; }
  const NodeSettings& settings() const { return settings_; }
  const Progress& own() const { return own_; }
  bool is_probing() const;  // Then a full line would spoil this node's times.
  // For what is served meanwhile. The rate suits the slowest line that is planned for, and shrinks with a thinner one.
  Allowance allowance_while_probing(std::size_t bytes_per_second, Seconds burst) const;
  const PeerTable& all() const { return peers_; }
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
  bool has_lost(Seat seat) const { return handshake_.has_met(seat) && !link_to(seat); }  // In this epoch.

  using Claim = LinkPlan::Claim;
  // The seats of other nodes whose last word bears the claim out, and is recent enough.
  Bitmap seats_that_say(const Claim& holds, const Lately& lately) const;
  // Whether they are a quorum with this node's own seats, for which the caller answers.
  bool quorum_says(const Claim& holds, SteadyTime since = {}) const;
  void call_roll() { roll_call_.call(); }  // In every step in which the node waits for the seats' word.
  RollCall& roll_call() { return roll_call_; }

  const Neighbours& neighbours() const { return neighbours_; }
  bool most_neighbours(const std::function<bool(LinkId)>& holds) const { return neighbours_.most(holds); }
  Epoch newest_heard() const { return std::max(own_.epoch, neighbours_.newest_heard()); }
  bool are_ahead() const { return newest_heard() > overlay_.context().epoch(); }  // Then this node is *behind*.
  // For this epoch, links to as many draws as Neighbours::sample_says needs for that claim.
  void canvass(Claim claim) { link_plan_.canvass(std::move(claim)); }

  bool begin_to_use_go_betweens(Stage own);  // For every step. Says whether it has begun in this one.
  bool uses_go_betweens() const { return go_betweens_.are_in_use(); }

  bool may_serve(LinkId link) const { return peers_.at(link).allowance.available(outbox_.now.steady); }
  void charge(LinkId link, std::size_t bytes) { serving_.charge(link, bytes, outbox_.now.steady); }

 private:
  void on_progress(LinkId link, Peer& peer, const Progress& progress);
  void close(const std::vector<LinkId>& links);
  void drop(LinkId link, const std::string& objection);
  std::string describe(const Peer& peer) const;
  PeerTable::node_type forget(LinkId link);
  void make_room();
  void look_further();
  void maintain();
  Progress progress_for(const Peer& peer) const;
  bool can_wait(const Peer& peer, const Progress& news) const;
  void tell(LinkId link, Peer& peer);  // Unless it can wait.
  void tell_some_that_wait();
  void send_progress(LinkId link, Peer& peer, Progress progress);

  Outbox& outbox_;
  const NodeSettings& settings_;
  PeerTable peers_;
  Overlay overlay_;
  Dialler dialler_{outbox_};
  Handshake handshake_{outbox_, settings_, overlay_, peers_};
  Neighbours neighbours_{settings_, overlay_, peers_, dialler_, handshake_};
  LinkPlan link_plan_{overlay_, peers_, neighbours_, dialler_};
  GoBetweens go_betweens_{outbox_, overlay_, peers_};
  Serving serving_{peers_};
  RollCall roll_call_{outbox_, *this};

  Digest lottery_ = outbox_.random.digest();  // For this epoch.
  std::set<PeerName> let_us_down_;
  Progress own_;
  Progress furthest_;  // That any peer has ever claimed.
  SteadyTime entered_at_;
  SteadyTime open_at_;  // When the epoch was last seen to be.
  SteadyTime maintain_at_;
  std::optional<SteadyTime> tell_more_at_;
  std::uint64_t defects_met_ = 0;
  Bitmap seats_named_;  // In this epoch's warnings.
  SteadyTime next_spares_at_;
};

}  // namespace driftway
