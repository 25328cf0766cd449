#pragma once

#include "protocol/peers/neighbours.h"

namespace driftway {

// Gathers all the reasons for which the node wants a link, and dials those that it lacks.
class LinkPlan {
 public:
  using Claim = std::function<bool(const Progress&)>;
  using Search = std::shared_ptr<const std::vector<Contact>>;

  LinkPlan(const Overlay& overlay, const PeerTable& peers, Neighbours& neighbours, Dialler& dialler)
      : overlay_(overlay), peers_(peers), neighbours_(neighbours), dialler_(dialler) {}

  void enter();  // A new epoch.

  // As their namesakes in Peers.
  void link_to_members(Random& random);
  void leave_members() { member_shortcuts_.clear(); }
  Search seek(std::vector<Contact> contacts);
  void canvass(Claim claim) { canvassed_ = std::move(claim); }

  std::set<Endpoint> choose_endpoints();
  void dial(const std::set<Endpoint>& wanted);
  const std::set<Endpoint>& overlay_endpoints() const {
    return overlay_endpoints_;
  }  // Those last chosen to carry reports.

 private:
  const Overlay& overlay_;
  const PeerTable& peers_;
  Neighbours& neighbours_;
  Dialler& dialler_;
  std::set<Endpoint> overlay_endpoints_;
  std::vector<Search::weak_type> searches_;
  std::vector<Contact> member_shortcuts_;
  Claim canvassed_;
};

}  // namespace driftway
