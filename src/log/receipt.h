#pragma once

#include "log/archive.h"

namespace driftway {

enum class Fate : std::uint8_t { kSaved, kRefused, kLast = kRefused };

// Proves which report of one relay, if any, a finalized block holds.
struct Receipt {
  Seal seal;
  Header header;
  RelayIndex relay;
  std::optional<Digest> saved_report;  // Its part hash.
  std::vector<Digest> path;

  Fate fate_of(const Digest& report_hash) const { return saved_report == report_hash ? Fate::kSaved : Fate::kRefused; }

  // Throws Invalid unless the receipt is genuine and is about the epoch and relay of this encoded Signed<Report>.
  Fate check(const NetworkId& network, const CommitteeKeys& committee, ByteView report) const;
};

// Makes the receipts of one sealed epoch.
class ReceiptBook {
 public:
  // Empty if the epoch is not sealed here, or its block is not kept here.
  static std::optional<ReceiptBook> open(const Archive& archive, Epoch epoch);

  Receipt receipt(RelayIndex relay) const;  // Throws Invalid if the epoch had no such relay.

 private:
  ReceiptBook(Seal seal, const Block& block);

  Seal seal_;
  Header header_;
  std::vector<std::optional<Digest>> saved_;
  MerkleTree tree_;
};

}  // namespace driftway
