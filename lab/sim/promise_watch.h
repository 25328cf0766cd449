// Holds the pledges and endorsements that honest nodes send to the argument in protocol/epoch/promises.h. Colluders can
// add theirs at any time, so they count as if they had: a fork is reported as soon as it has become possible.
// Every `on_` method throws Violation.
#pragma once

#include "lab/sim/population.h"
#include "lab/sim/reference_log.h"
#include "protocol/common/messages.h"

namespace driftway::sim {

class PromiseWatch {
 public:
  struct Endorsed {
    RestartRecord record;
    std::map<std::uint32_t, Signature> signatures;  // By place in the electorate.
  };

  PromiseWatch(Timeline& timeline, const Population& population, const ReferenceLog& reference)
      : timeline_(timeline), population_(population), reference_(reference) {}

  void on_commit(std::span<const Write> writes);
  void on_outcome(std::span<const Write> writes);
  void on_delivery(Host host, const Event& event);
  void on_send(const Machine& honest, const Bytes& message);

  const std::map<Digest, Endorsed>& records() const { return records_; }  // All that an honest node has endorsed.
  Bitmap pledges_for(Epoch epoch) const { return pledges_.contains(epoch) ? pledges_.at(epoch) : Bitmap{}; }

 private:
  Bitmap honest_pledges_in(const Items& items) const;
  void note_pledges(const Items& items);
  void on_endorsements(const Machine& honest, const Endorsements& sent);
  bool carries(Epoch epoch, Bitmap places, const Bitmap& regulars) const;
  bool could_be_quorum(Epoch epoch, const Bitmap& endorsers) const;
  bool could_pass_gate(Epoch epoch) const;
  void check_for_forks() const;
  void check_each_key() const;

  Timeline& timeline_;
  const Population& population_;
  const ReferenceLog& reference_;
  std::map<Epoch, Bitmap> pledges_;
  std::map<Epoch, Bitmap> sent_;  // Of those.
  std::map<Digest, Endorsed> records_;
  std::map<std::pair<Host, Digest>, Bitmap> received_;  // The places whose endorsements of a record a host was sent.
};

}  // namespace driftway::sim
