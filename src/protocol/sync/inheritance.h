// Keeps the logs of the networks before this one as Retention keeps its own: by the shares of today's roster.
//
// They come into the network when operators copy them from their old folders (node/inherit.h). Every node then fetches
// what it takes to check their epochs: each log's genesis and last block, which the genesis after it names, and the
// handovers from there.
//
// A log of format 1 stays on the disks that have it. Only its genesis and last block are passed on.
#pragma once

#include <deque>

#include "protocol/sync/predecessor.h"
#include "protocol/sync/retention.h"

namespace driftway {

class Inheritance {
 public:
  Inheritance(const LocalState& local, Outbox& outbox, Peers& peers);

  std::uint32_t epochs() const;                          // Of all the earlier logs that it knows of.
  void enter(const Context& context);                    // A new epoch.
  void on_message(LinkId link, const Message& message);  // Throws Invalid if the peer is at fault.
  void advance();                                        // Only while the node has nothing more urgent to do.

  void forget_answers();  // So that each peer is asked again, as in a new epoch.

  bool is_about_earlier_log(const Message& message) const;    // Then its epoch is not this network's.
  const Holdings* holdings(Generation generation) const;      // Null if it does not know that log.
  bool withholds(Epoch filed, const Message& request) const;  // It asks for a part of a log of format 1.
  std::size_t epochs_to_hand_over() const;

 private:
  struct Log {
    Epoch last;
    Epoch term;  // The last whose committee is known,
    CommitteeKeys committee;
    Retention retention;
  };

  const Genesis& genesis() const { return peers_.overlay().context().genesis(); }
  Generation next_generation() const { return static_cast<Generation>(logs_.size() + format1_ends_.size() + 1); }
  void add(const Predecessor& predecessor);
  Log* lacking_handovers();
  void on_page(LinkId link, const StatePage& page);
  void on_handovers(LinkId link, Log& log, const std::vector<Handover>& handovers);

  const LocalState& local_;
  Outbox& outbox_;
  Peers& peers_;
  std::deque<Log> logs_;             // By generation, from 1.
  std::vector<Epoch> format1_ends_;  // Of the generations after those.
  std::optional<Digest> sought_;     // The last block of the next.
  PeerRequest request_{outbox_, peers_};
  StatePages pages_;
  bool checking_ = false;
  Lifetime lifetime_;
};

}  // namespace driftway
