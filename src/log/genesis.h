#pragma once

#include <string>

#include "audit/parameters.h"
#include "roster/committee.h"
#include "roster/former.h"
#include "roster/upgrade.h"

namespace driftway {

// A genesis names its network's first rules by its format, so that a program which lacks them refuses it.
constexpr std::uint8_t genesis_format(RuleVersion first_rules) { return kFormatVersion + first_rules.value - 1; }

// Everything that a network fixes at its launch. The genesis file is this struct's encoding.
struct Genesis {
  std::uint8_t format = genesis_format(kNewestRules);
  std::string name;
  WallTime first_close;  // Of epoch 0. Every close is a whole number of epoch lengths after it.
  Seconds epoch_length{3600};
  Seconds deadline{600};  // A verdict that takes longer after the close is late.
  std::uint32_t seats = 256;
  std::uint32_t term_epochs = 24;
  std::uint32_t valid_epochs = 6;    // How long after its close a client may use a verdict.
  std::uint32_t most_changes = 128;  // The least quota: see due_changes.h.
  std::uint32_t upgrade_notice_epochs = 168;
  Digest committee_seed;              // Public randomness that appeared after the founders were fixed.
  std::optional<Digest> predecessor;  // After a relaunch: the last block of the network that this one continues.
  AuditParameters audit = AuditParameters::built_in();
  Roster founders;
  FormerRelays former;  // After a relaunch: the standing that the old network still kept.

  void write(Writer& writer) const;
  static Genesis read(Reader& reader);
  static constexpr Budget kBudget = kRosterBudget;

  bool has_old_form() const { return first_rules() < RuleVersion{3}; }
  void check() const;  // Throws Invalid, naming the field.
  NetworkId network() const { return hash_of("genesis", *this); }
  RuleVersion first_rules() const { return {static_cast<std::uint16_t>(format - kFormatVersion + 1)}; }
  bool ends_term(Epoch epoch) const { return (epoch.value + 1) % term_epochs == 0; }
  Epoch term_start(Epoch epoch) const { return epoch - epoch.value % term_epochs; }
};

// Founders sign before there is a genesis hash, so they sign for the network's name.
Scope founding_scope(std::string_view network_name);

}  // namespace driftway
