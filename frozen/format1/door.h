// All that today's node knows of format 1, which release 0.1.0 wrote. Its structures pass through here only as bytes.
// Everything here throws Invalid at what is malformed or not genuine.
#pragma once

#include "log/term.h"

namespace driftway::format1 {

inline constexpr std::uint8_t kFormat = 1;

struct Network;

inline bool is_genesis(ByteView file) { return !file.empty() && file.front() == kFormat; }
std::shared_ptr<const Network> network_of(ByteView genesis_file);
NetworkId id_of(const Network& network);
std::optional<Digest> predecessor_of(const Network& network);
CommitteeKeys first_committee_of(const Network& network);

// A log's last block and its genesis, which every node of the next network keeps.
struct Ending {
  std::shared_ptr<const Network> network;
  Epoch last;
  Digest last_block;
};
std::optional<Ending> read_ending(ByteView encoded);  // Empty if it is of a later format.

// These file what an inherited log holds under another generation, unchecked. None unless it is whole.
std::vector<Write> writes_of_stored_handover(std::uint32_t term_epochs, const Archive& old, Epoch filed_term);
std::vector<Write> writes_of_stored_epoch(const Archive& old, Epoch filed);

std::optional<Digest> decided_block(const Archive& archive, Epoch epoch);

// Reads a block that has no reports, and returns what encodes it with them.
std::function<Bytes(std::vector<Part>)> read_block_without_reports(Reader& reader);

KeptStanding read_standing(Reader& reader);

}  // namespace driftway::format1
