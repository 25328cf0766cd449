// Those who send reports and ask what became of them: Saved, Refused and Timely. They trust only genesis, and check
// each receipt.
#pragma once

#include <set>

#include "lab/sim/simulation.h"
#include "log/receipt.h"

namespace driftway::sim {

enum class Timing : std::uint8_t {
  kInTime,       // 30 s before the cutoff.
  kAtTheCutoff,  // Within a second of it, so that few nodes hold it, or only one.
  kLate,         // Once the members have listed, and before the epoch is final if it can.
  kTwoReports,   // Two reports, to two nodes.
};

struct Submission {
  RelayIndex relay;
  Bytes report;
  Timing timing{};
  std::optional<Fate> fate;
};

class Senders {
 public:
  explicit Senders(Simulation& simulation);  // Before the simulation first runs.

  // Asks again, of nodes that may have been through anything since. Throws Violation.
  void ask_again();

  const std::map<Epoch, std::deque<Submission>>& submissions() const { return submissions_; }

  double share = 0.2;  // Of the honest reports, which they hand in themselves. The nodes send the rest.
  std::vector<Timing> timings{Timing::kInTime, Timing::kAtTheCutoff, Timing::kLate, Timing::kTwoReports};
  std::function<void()> at_next_saved;  // Called once.

 private:
  void on_results(Machine& machine, ProbeResults& results);
  void take_over(Epoch epoch, const RelayResults& results);
  void hand_in(Epoch epoch, const Submission& submission, int tries_left);
  void owe(Epoch epoch, RelayIndex relay);
  void on_sealed(Machine& machine, Epoch epoch);
  void check_debts(Epoch epoch);
  void ask(Machine& machine, Epoch epoch);

  Simulation& simulation_;
  Timeline& timeline_;
  std::map<Epoch, std::deque<Submission>> submissions_;
  std::map<std::pair<Epoch, RelayIndex>, bool> taken_;
  std::map<Epoch, std::map<RelayIndex, Time>> owed_since_;  // Unless a fault comes before the seal.
  Epoch next_to_check_;
};

}  // namespace driftway::sim
