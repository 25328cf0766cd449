// The one history that the honest nodes must share: No fork and Identical.
#pragma once

#include "lab/sim/machine.h"

namespace driftway::sim {

// What the first honest node to get that far concluded about an epoch, even if it crashed before the sync.
struct EpochRecord {
  std::shared_ptr<const Context> context;
  std::optional<Digest> decided;
  std::optional<Block> block;
  std::optional<Statement> statement;
  std::optional<Statement> served;  // By nodes that may not have judged.
  Certificate certificate;          // Of that.
  std::optional<Digest> verdict;
  Time opened_at{};
  Time sealed_at{};

  Time closes_at() const { return context->state.closes_at - kBeginning; }
};

class ReferenceLog {
 public:
  ReferenceLog(Timeline& timeline, std::shared_ptr<const Network> network);

  void on_outcome(const Machine& honest, std::span<const Write> writes);  // Throws Violation.

  void on_clock_error(Time error) { fastest_clock_ = std::max(fastest_clock_, error); }

  // The last epoch that an honest node has opened. There is a record for each that one has.
  Epoch open_epoch() const { return records_.rbegin()->first; }
  bool has(Epoch epoch) const { return records_.contains(epoch); }
  const EpochRecord& operator[](Epoch epoch) const { return records_.at(epoch); }
  const EpochRecord& open() const { return records_.rbegin()->second; }
  Epoch newest_restart() const { return restarts_.empty() ? Epoch{} : restarts_.rbegin()->first; }
  std::optional<Time> first_verdict_after(Epoch epoch) const;  // When it was sealed.

  // The node's own copy of the log gives the sealed statement, when checked from scratch.
  void check_recompute(const Machine& honest) const;

 private:
  void on_write(const Machine& honest, const Key& key, const Bytes& value);
  void on_restart(const Machine& honest, const RestartRecord& record);
  void check_gaps() const;
  void begin_record(std::shared_ptr<const Network> network, State state);

  Timeline& timeline_;
  std::map<Epoch, EpochRecord> records_;
  std::map<Epoch, RestartRecord> restarts_;  // The valid ones, by their first epochs.
  Time fastest_clock_{};
};

}  // namespace driftway::sim
