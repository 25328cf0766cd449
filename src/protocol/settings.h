// What the operator decides. None of it can change a verdict.
#pragma once

#include "roster/entry.h"
#include "roster/trusted_committee.h"

namespace driftway {

// The operator's word about a store.
enum class Origin : std::uint8_t {
  kNew,        // These keys have never voted.
  kRecovered,  // They may have, and the votes are lost.
  kMoved,      // The store is a whole copy of the last one, and takes its place. Any doubt about that one stays.
  kDoubted,    // The store may be such a copy, or a backup. It counts as kRecovered, until kVouched follows.
  kVouched,    // It has every vote that these keys cast under its tickets, whatever doubt it has come under.
};

struct HostedRelay {
  SecretKey key;
  Description description;
  bool leaving = false;  // Asks to leave the roster. A key that is being retired still serves out its seat.
};

struct NodeSettings {
  std::vector<HostedRelay> relays;             // None: the node only follows the log.
  std::vector<Endpoint> seeds;                 // Peers to try besides those in the roster.
  Families families = kIpv4;                   // That this node has addresses of. It dials the others as a last resort.
  bool archive = false;                        // Keep every block and verdict.
  std::uint32_t recent_epochs = 48;            // Kept whole by every node. A node further behind skips to the present.
  std::optional<TrustedCommittee> checkpoint;  // The node takes no log for current that does not pass through it.
  std::uint32_t spare_mbit = 0;  // How much of the line downloads may take. 0: the operator sets no limit.
  std::size_t collectors = 32;   // See peers/collectors.h. Members should agree on it, so only tests change it.
};

}  // namespace driftway
