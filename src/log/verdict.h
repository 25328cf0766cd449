#pragma once

#include <string>

#include "audit/finding.h"
#include "base/address.h"
#include "base/signing.h"

namespace driftway {

// Whom a finding is about.
struct Audited {
  std::string id;
  Addresses addresses;  // Of a verified relay, only those on which its claim is verified.
  Claim claim;
  std::uint16_t mirror_port = 0;  // As in its entry.

  bool operator==(const Audited&) const = default;
};

// A verdict, or the table that is made from it for clients (table.h). Its encoding is its canonical bytes.
struct Verdict {
  std::uint8_t format = kFormatVersion;
  NetworkId network;
  Epoch epoch;
  bool complete = false;  // If not, both columns are empty.
  WallTime closed_at;
  std::uint32_t enrolled = 0;        // The bound on colluders holds for these, and not for the rest of the directory.
  std::uint32_t directory_size = 0;  // The whole network's relays: the median of the members' lists. 0 if not stated.
  bool has_diagnostics = true;       // A table has none: no finding has a score or an estimate.
  // Two columns in step, sorted by id.
  std::vector<Audited> relays;
  std::vector<Finding> findings;

  void write(Writer& writer) const;
  static Verdict read(Reader& reader);
};

// Clients of release 0.3.0 refuse a table with a basis that they do not know. So a proven finding is encoded as one
// that other places vouch for, with its `within_km` off by one.
Finding as_encoded(Finding finding);
Finding as_decoded(Finding finding);

inline Digest verdict_hash(ByteView canonical_bytes) { return hash_bytes("verdict", canonical_bytes); }

}  // namespace driftway
