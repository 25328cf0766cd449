#pragma once

#include "protocol/peers/peers.h"

namespace driftway {

// A node without a seat asks two peers in advance for the open epoch's decision and seal, which saves it a round trip
// for each. It is only a short cut: the node still asks whoever else claims to have them.
class Subscriptions {
 public:
  static constexpr std::size_t kMostBlocksAhead = 2;

  Subscriptions(Outbox& outbox, Peers& peers, Epoch epoch) : outbox_(outbox), peers_(peers), epoch_(epoch) {}

  void subscribe();  // Replaces the sources whose links have closed.
  void on_outline(LinkId link) { has_had_an_outline_ |= is_source(link); }
  bool is_source(LinkId link) const { return sources_.contains(link); }
  bool takes_seal_from(LinkId link) { return is_source(link) && sent_seal_.insert(link).second; }  // Once each.

  void add_subscriber(LinkId link);
  void publish(const Message& message) { send(subscribers_, message); }
  void publish_ahead(const Block& proposed, const Digest& hash);  // So that they can fetch it while the votes travel.
  void publish(const Decision& decision, const Block& block);

 private:
  void replace_silent_sources();
  void publish_outline(const Block& block, const Digest& hash);
  void send(const std::set<LinkId>& to, const Message& message);  // Within their allowances.

  Outbox& outbox_;
  Peers& peers_;
  Epoch epoch_;
  std::set<LinkId> sources_;
  std::set<LinkId> sent_seal_;
  std::set<LinkId> subscribers_;
  std::set<LinkId> lacking_outline_;
  Digest outlined_;
  std::size_t blocks_outlined_ = 0;
  bool has_had_an_outline_ = false;
  std::optional<SteadyTime> replace_at_;
};

}  // namespace driftway
