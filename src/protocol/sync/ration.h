// While a node probes, what it serves of the log is held well under the thinnest line, since a full line spoils its
// times. Requests wait their turn, so whoever asks most often gets no more for it.
#pragma once

#include <deque>

#include "protocol/peers/peers.h"

namespace driftway {

class Ration {
 public:
  Ration(Outbox& outbox, const Peers& peers) : outbox_(outbox), peers_(peers) {}

  bool applies() const;
  bool lets_pass() const { return !applies() || (waiting_.empty() && allowance_.available(outbox_.now.steady)); }
  void spend(std::size_t bytes);

  bool hold(LinkId link, const Message& request);    // False if there is no room for it.
  std::optional<std::pair<LinkId, Message>> next();  // One whose turn has come.

 private:
  static constexpr std::size_t kBytesPerSecond = 600'000;
  static constexpr Seconds kBurst{20};  // A few epochs, for a node that is catching up.

  Outbox& outbox_;
  const Peers& peers_;
  Allowance allowance_{kBytesPerSecond, kBurst};
  std::map<LinkId, std::deque<Bytes>> waiting_;
};

}  // namespace driftway
