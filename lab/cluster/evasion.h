// How colluders attack the probes themselves, and not the times, in a plan with `faults.evade`.
#pragma once

#include "config/config.h"
#include "lab/cluster/layout.h"
#include "log/verdict.h"

namespace driftway::lab {

// Colluders with false claims take the first four in turn. Their friends report good times for them regardless.
enum class Evasion : std::uint8_t {
  kUnsendableAddress,  // The system refuses to send to its address. No node hosts it, so it files no report.
  kDamagedPackets,     // It sends its partners damaged packets and junk, answers none of them, and files no report.
  kSilence,            // It answers nobody, and reports.
  kMute,               // It answers, and files no report.
  kSecondAddress,      // Its claim is true, and it also lists an address at which nothing answers.
  kNone
};

Evasion evasion_of(const Layout& layout, std::uint32_t relay);
inline bool answers(Evasion evasion) { return evasion != Evasion::kDamagedPackets && evasion != Evasion::kSilence; }
inline bool reports(Evasion evasion) { return evasion != Evasion::kDamagedPackets && evasion != Evasion::kMute; }

// What a relay enrols, and what its node runs with. The node's own files are those of an honest one, since it would
// refuse some of this.
Entry evasive_entry(const Layout& layout, std::uint32_t relay, Entry honest);
NodeConfig evasive_config(const Layout& layout, NodeIndex node, NodeConfig honest);

// How many addresses at which nothing answers it offers to clients as verified.
std::uint32_t dead_addresses_in(const Layout& layout, const Verdict& verdict);

}  // namespace driftway::lab
