// Chooses the form in which a list is sent. Every member sends its own to every other at the close, so a byte of a list
// costs each line some hundreds, and a request for one costs a round trip on the way to the verdict.
//
// - A list with many tags is *packed*: see catalogue.h.
// - One that receivers are likely to have the like of is *short*: see short_lists.h.
// - Any other goes whole. So does one that is asked for, which is what the other forms fall back on.
#pragma once

#include <deque>

#include "protocol/peers/catalogue.h"
#include "protocol/peers/peers.h"

namespace driftway {

class ListForms {
 public:
  ListForms(const Outbox& outbox, const Peers& peers, Epoch epoch) : outbox_(outbox), peers_(peers), epoch_(epoch) {}

  void on_new_item(Topic topic);

  // Empty if they should go whole. They are alike but for their signatures.
  std::optional<Message> to_push(const std::vector<Part>& own_lists);

  std::size_t packed_size(const Part& list);  // Without the tags that the node's directory explains.

  const Catalogue& own_catalogue();  // It follows the directory until the node has packed its own list.

 private:
  std::optional<Message> packed(const std::vector<Part>& lists);

  const Outbox& outbox_;
  const Peers& peers_;
  Epoch epoch_;
  std::optional<Catalogue> own_;
  std::weak_ptr<const Directory> catalogued_;
  bool has_pushed_packed_ = false;
  std::deque<SteadyTime> last_arrivals_;  // Of what a list names.
};

}  // namespace driftway
