// What a node stores. A value is the encoding of the type named beside its table.
#pragma once

#include <span>

#include "log/outcome.h"

namespace driftway {

enum class Table : std::uint8_t {
  kHead,          // Head, under epoch 0.
  kJournal,       // What the node signed, and what it signed on, in the open epoch; by slot, counting from 0.
  kState,         // State at the epoch's start. Kept as long as the block.
  kCommittee,     // CommitteeKeys, under a term's first epoch.
  kDecision,      // Decision.
  kBlock,         // Block. Recent epochs, and a share of the older ones.
  kOpenings,      // Openings. Kept as long as the block.
  kSeal,          // Seal. An epoch is final for clients once it is here.
  kVerdict,       // The canonical bytes of a Verdict.
  kSealedAt,      // WallTime: when this node sealed the epoch. Slot 1 of epoch 0 times the open one (cutoff.cc).
  kCustody,       // Custody, under epoch 0: which epochs are here whole.
  kQuarantine,    // Only versions 1 and 2 of the rules used it.
  kEarlierState,  // See earlier_logs.h.
  kQueue,         // Under epoch 0: since when each roster change has waited.
  kTickets,       // Under epoch 0: each HeldTicket, once a node has run on the store.
  kRestart,       // RestartProof, under its first epoch. Epoch 0 has the Gaps, and in slot 1 the node's Promises.
  kTable,         // Under epoch 0: the client::RefreshFile of the newest table, which may be ahead of the head.
  kLast = kTable
};

struct Key {
  Table table{};
  Epoch epoch;
  std::uint32_t slot = 0;

  auto operator<=>(const Key&) const = default;
};

struct Write {
  Key key;
  std::optional<Bytes> value;  // Empty: erase.
};

// Marks a store that may have lost votes. At its next start the node erases its tickets.
struct Quarantine {
  Digest nonce;
};

// See protocol/common/signing_rights.h.
struct HeldTicket {
  PublicKey key;
  Ticket ticket;
  Epoch drawn_in;
  bool is_suspended = false;
};
using HeldTickets = std::vector<HeldTicket>;

// Epochs from `first` up to, but not including, `end`.
struct EpochRange {
  Epoch first;
  Epoch end;
};

struct Head {
  NetworkId network;
  Epoch epoch;  // The first that is not sealed.
  std::optional<Epoch> last_complete;
  std::optional<Quarantine> quarantine;
  std::optional<std::vector<PublicKey>> hosted;  // Sorted: the keys whose votes are all here, and that may vote.
  std::optional<EpochRange> skipped;             // Still to be fetched, newest first.
};

class Archive {
 public:
  virtual ~Archive() = default;

  // Throws Error if the value is damaged.
  virtual std::optional<Bytes> get(const Key& key) const = 0;

  // How many other values `get` must unpack first, if this one is stored as its difference from them.
  virtual std::size_t bases_of(const Key& /*key*/) const { return 0; }

  // How long the last commit took, if a node is writing to it.
  virtual Milliseconds commit_time() const { return {}; }

  template <typename Value>
  std::optional<Value> load(Table table, Epoch epoch = {}) const {
    const std::optional<Bytes> bytes = get({table, epoch});
    return bytes ? std::optional(decode<Value>(*bytes)) : std::nullopt;
  }

  template <typename Value>
  Value load_required(Table table, Epoch epoch, std::string_view what) const {
    std::optional<Value> value = load<Value>(table, epoch);
    if (!value) throw Error("this copy of the log does not hold the {} of epoch {}", what, epoch.value);
    return std::move(*value);
  }
};

class Store : public Archive {
 public:
  // All or nothing, and on the disk when it returns. Throws Error otherwise, after which the node must stop.
  virtual void commit(std::span<const Write> writes) = 0;

  // Does the slow upkeep that commits put off, such as freeing the space of erased values. Throws as `commit` does.
  virtual void compact() {}
};

template <typename Value>
Write write_of(Table table, Epoch epoch, const Value& value) {
  return {{table, epoch}, encode(value)};
}

}  // namespace driftway
