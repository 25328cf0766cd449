// Bounds what all peers together get of the stored log while that could do harm: as the node probes, since a full line
// spoils its times, and as it decides a block, since votes wait while the store is read. Requests wait their turn, so
// whoever asks most often gets no more for it.
#pragma once

#include <deque>

#include "protocol/peers/peers.h"

namespace driftway {

class Ration {
 public:
  Ration(Outbox& outbox, const Peers& peers) : outbox_(outbox), peers_(peers) {}

  // `for_deciding`: the request is for the open epoch's block or certificates.
  bool applies(bool for_deciding = false) const;
  bool has_room() const { return waiting_.empty() && allowance_.available(outbox_.now.steady); }
  void spend(std::size_t bytes) { allowance_.spend(outbox_.now.steady, bytes); }

  bool hold(LinkId link, const Message& request);    // False if there is no room for it.
  std::optional<std::pair<LinkId, Message>> next();  // One whose turn has come.

 private:
  static constexpr std::size_t kBytesPerSecond = 600'000;  // Half of the thinnest line.
  static constexpr Seconds kBurst{20};                     // A few epochs, for a node that is catching up.

  Outbox& outbox_;
  const Peers& peers_;
  Allowance allowance_{kBytesPerSecond, kBurst};
  std::map<LinkId, std::deque<Bytes>> waiting_;
};

}  // namespace driftway
