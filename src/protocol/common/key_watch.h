// Notices that another node runs one of this node's keys, so that the operator can be told, and the ticket renewed.
//
// The sign is a report or nonce in the slot of a hosted relay that this node did not make. No node signs a report in
// the long form, so that is an outside prober's, and no cause for alarm.
#pragma once

#include <set>

#include "log/block.h"
#include "protocol/common/roles.h"

namespace driftway {

class KeyWatch {
 public:
  enum class Other : std::uint8_t { kNobody, kProber, kNode };

  // The store may lack what this key signed before the start, as after a lost disk. So its signatures show nothing
  // until after the epoch in which the node catches up.
  void excuse(const PublicKey& key) { excused_.insert(key); }
  void on_caught_up(Epoch open) { caught_up_in_ = caught_up_in_.value_or(open); }

  // Of a report or nonce of the context's epoch, with a good signature, that the node has no record of.
  void on_unknown_part(const Context& context, const Roles& roles, Section section, const Part& part);

  void on_twin(const std::string& id, Epoch open) {
    last_signs_[id] = last_uses_[id] = open;
  }  // It has answered a call.

  // The blocks between the two epochs may have been skipped, but the roster shows who reported in them.
  void on_new_epoch(Epoch left, const Context& entered, const Roles& roles);

  // By relay id: the last epoch with a sign, unless that is so long ago that the other node has stopped.
  std::map<std::string, Epoch> signed_elsewhere(Epoch open) const;
  Other has_just_signed_for(const std::string& id, Epoch open) const;

 private:
  void note(const Relay& relay, Epoch epoch, bool may_be_a_node);

  std::set<PublicKey> excused_;
  std::optional<Epoch> caught_up_in_;
  std::map<std::string, Epoch> last_signs_;
  std::map<std::string, Epoch> last_uses_;
};

}  // namespace driftway
