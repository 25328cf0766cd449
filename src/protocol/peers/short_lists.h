// Sending lists without the bytes that they have in common.
//
// A list grows with each missing report and each waiting change, and every member sends its own to every other. But a
// receiver nearly always has a list with the same holding: its own. So a long list is sent short, and whoever lacks the
// holding asks a few of its senders for the whole list.
#pragma once

#include "protocol/peers/gossip.h"
#include "protocol/peers/piece_fetch.h"

namespace driftway {

Signature signature_of(const Part& list);
bool is_worth_shortening(const std::vector<Part>& lists);
ShortLists shortened(Epoch epoch, const std::vector<Part>& lists);
// All the lists of a block, for a node that has none. Empty if they are too long even so.
std::optional<Message> lists_of(const Block& block, const Context& open);
// Empty if no valid block has so many, or such long ones. Throws Invalid.
std::vector<Part> expanded(const ShortLists& of_a_block, std::size_t seats, std::size_t most_bytes_of_one);
std::vector<Part> expanded(const BlockLists& of_a_block, std::size_t seats, std::size_t most_bytes_of_one);

// Turns an outline into that of a ShortOutline, and back.
Outline toggled_by(const Part& list, Outline outline);
Message shortest_form_of(const Outline& outline, Seat leader, const Pool& pool);
// Empty unless the message is such a form, and the pool has its leader's list.
std::optional<Outline> outline_in(const Message& message, const Pool& pool);

// Short lists that wait for their holdings.
class ListExpander {
 public:
  ListExpander(Outbox& outbox, const Peers& peers, const Pool& pool, Gossip& gossip)
      : outbox_(outbox), peers_(peers), pool_(pool), gossip_(gossip) {}

  // Both return the lists that have become whole, which nobody has checked.
  std::vector<Part> on_short_lists(LinkId link, const ShortLists& message);
  std::vector<Part> on_pooled(const Part& list);

 private:
  Outbox& outbox_;
  const Peers& peers_;
  const Pool& pool_;
  Gossip& gossip_;
  std::map<Digest, Seat> pooled_;  // A list with each holding.
  std::multimap<Digest, ShortLists::Short> waiting_;
  Bitmap heard_;  // One short list is taken from each seat.
};

}  // namespace driftway
