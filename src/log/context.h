#pragma once

#include <map>
#include <memory>

#include "beacon/beacon.h"
#include "log/state.h"

namespace driftway {

using View = Number<struct ViewTag, std::uint32_t>;   // One leader's turn at deciding an epoch's block.
inline constexpr std::uint32_t kMostViews = 1 << 15;  // Of an epoch: centuries of them.

// A network as one program sees it.
struct Network {
  explicit Network(Genesis checked_genesis, RuleBook known_rules = RuleBook::released());

  Genesis genesis;
  NetworkId id;
  RuleBook rules;
};

// An epoch's state, and all that follows from it before the close. Immutable, so threads may share it.
struct Context {
  // Draws the schedule. Throws Invalid if the state names other weights than this program has for its rules.
  Context(std::shared_ptr<const Network> its_network, State its_state);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  Epoch epoch() const { return state.epoch; }
  const Genesis& genesis() const { return network->genesis; }
  Scope scope(Purpose purpose) const { return {network->id, purpose, state.epoch}; }
  Seat leader(View view) const { return {leader_order[view.value % leader_order.size()]}; }
  bool takes_reports() const { return state.epoch != Epoch{0} && rules != nullptr; }
  bool has_tickets() const { return rules != nullptr && rules->has_tickets; }
  bool takes_attendance() const { return state.takes_attendance(); }
  bool has_cofactored_reports() const { return takes_attendance(); }  // See batch.h.
  bool floods_tables() const { return takes_attendance(); }
  bool takes_ipv6_alone() const { return state.rules >= kFirstRulesWithIpv6Alone; }
  bool is_retired() const { return state.rules < kOldestRules; }
  bool has_short_tags() const { return rules != nullptr && rules->has_short_tags; }
  bool has_old_form() const { return !has_tickets(); }  // Of its block, as under versions 1 and 2 of the rules.
  std::vector<Auditee> subjects() const;
  std::optional<RelayIndex> relay_with(const PublicKey& key) const;

  std::shared_ptr<const Network> network;
  State state;
  Digest state_hash;
  const Rules* rules;             // Null if this program lacks them.
  Bitmap suspended;               // By the rules, if it knows them.
  Bitmap replaced;                // Likewise. They are not drawn as peers, and do not count among keepers.
  std::vector<RelayIndex> peers;  // All others.
  Bitmap expected;                // An epoch is complete if over half of these measure.
  Bitmap dormant;                 // This and the next are empty unless the epoch takes attendance.
  Electorate electorate;
  Draw draw;
  const Schedule& schedule = draw.schedule;     // Has no pairs if the epoch takes no reports, or if it failed.
  std::optional<std::string> schedule_failure;  // See rule_failure_of.
  CommitteeKeys keys;
  Thresholds thresholds;
  Sharing sharing;
  std::vector<std::uint32_t> leader_order;
  CommitteeKeys next_keys;  // The next epoch's committee,
  Digest next_committee;    // and its hash.
  std::vector<RelayIndex> by_key;
};

class Archive;

// The context's own if it is of that epoch, which spares decoding it. Null if it is not, and the archive lacks it.
std::shared_ptr<const State> state_of(Epoch epoch, const Archive& archive,
                                      const std::shared_ptr<const Context>& at_hand);

// The next epoch's committee: this one, unless the epoch ends a term. Meaningless if the rules are not known.
Committee next_committee_of(const Network& network, const State& state);

// Empty unless new rules start with the next epoch, and it is drawn for them.
std::optional<Committee> committee_for_new_rules(const Network& network, const State& state);

}  // namespace driftway
