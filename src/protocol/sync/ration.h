// Bounds what all peers together get of the stored log while that could do harm: as the node probes, since a full line
// spoils its times, and as it decides a block, since votes wait while the store is read. Requests wait their turn, so
// whoever asks most often gets no more for it.
//
// A node knows its line only by its operator's word, so even the ration may fill it. But a time is the quickest of
// many, so it is enough that the line is free for a few of them. A node that is much in demand therefore rests for a
// part of each epoch, and sends its peers elsewhere. There are two such parts, and about half of the nodes serve during
// each.
#pragma once

#include <deque>

#include "protocol/peers/peers.h"

namespace driftway {

class Ration {
 public:
  Ration(Outbox& outbox, const Peers& peers) : outbox_(outbox), peers_(peers) {}

  // `for_deciding`: the request is for the open epoch's block or certificates.
  bool applies(bool for_deciding = false) const;
  bool has_room() const { return waiting_.empty() && allowance_.available(outbox_.now.steady) && !is_resting(); }
  void spend(std::size_t bytes, std::size_t work_bytes = 0);  // Work fills no line, so it counts only while deciding.

  bool hold(LinkId link, const Message& request);    // False if there is no room for it.
  std::optional<std::pair<LinkId, Message>> next();  // One whose turn has come.

 private:
  static constexpr std::size_t kBytesPerSecond = 600'000;  // Half of a 10 Mbit/s line.
  static constexpr Seconds kBurst{20};                     // A few epochs, for a node that is catching up.
  static constexpr std::size_t kBytesPerSecondAtRest = 20'000;
  static constexpr Seconds kBurstAtRest{3200};  // As much as the links can queue.
  // Beyond that, for relays alone, so that a keyless crowd cannot keep one from catching up.
  static constexpr std::size_t kReservedBytesPerSecond = 7'500;

  bool is_turned_away(LinkId link) const;
  bool is_deciding() const;
  bool is_resting() const;

  Outbox& outbox_;
  const Peers& peers_;
  Allowance allowance_ = peers_.allowance_while_probing(kBytesPerSecond, kBurst);
  Allowance at_rest_{kBytesPerSecondAtRest, kBurstAtRest};
  Allowance reserved_{kReservedBytesPerSecond, kBurstAtRest};
  std::optional<Epoch> rest_drawn_in_;
  std::optional<WallTime> rests_from_;
  std::map<LinkId, std::deque<Bytes>> waiting_;
};

}  // namespace driftway
