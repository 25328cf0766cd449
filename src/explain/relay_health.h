// Whether the relays that a node hosts are verified, as they are configured.
#pragma once

#include "log/archive.h"

namespace driftway {

enum class Health : std::uint8_t {
  kPending,      // No verdict has covered this key, address and claim yet, or the node has not caught up.
  kVerified,     // In the last complete epoch.
  kNotVerified,  // Likewise.
  kNotEnrolled,  // The roster lacks this key, address or claim.
  kLeaving,
  kLast = kLeaving
};

std::string_view to_string(Health health);

struct RelayHealth {
  Description description;
  PublicKey key;
  std::vector<Endpoint> probe_listen;  // What the node bound.
  Health health = Health::kPending;
  Epoch judged_in;
  std::optional<Finding> finding;  // If it is kVerified or kNotVerified.
  bool is_offered = false;         // To clients that ask for its country, by that verdict.
  Addresses withheld;              // Those of a verified relay that clients are not offered.
  std::string key_holder;          // Another id that the roster has with its key.
  bool is_assessed = false;
  Epoch assessed_in;
  int times_passed_over = 0;  // While not enrolled: the blocks that had room for another change.

  // The first such block may have closed before it asked, and the next leader's directory may lag.
  bool is_refused() const { return times_passed_over >= 4; }
  bool is_failing() const { return health == Health::kNotVerified || health == Health::kNotEnrolled; }
  std::string_view status() const { return finding ? to_string(finding->status) : to_string(health); }
  std::string_view reason() const { return finding ? to_string(finding->reason) : to_string(health); }
  std::string summary() const;  // The same for all relays that are in the same condition.
};

// Of its first three fields: what tells whether a running node has the relay as a file does.
Digest settings_hash(const RelayHealth& relay);

// Fills in the health of those that are not leaving. `archive` must hold the state of `open`. The contexts are as for
// state_of.
void assess(std::span<RelayHealth> relays, const Archive& archive, Epoch open, std::optional<Epoch> last_complete,
            std::uint32_t most_changes, const std::shared_ptr<const Context>& of_open = {},
            const std::shared_ptr<const Context>& of_last = {});

// The first few in quotes, and how many more there are.
std::string short_list(std::span<const std::string> ids);

}  // namespace driftway
