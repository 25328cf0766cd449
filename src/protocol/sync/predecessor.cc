#include "protocol/sync/predecessor.h"

namespace driftway {
namespace {

struct Ending {
  Block last;
  Genesis genesis;
};

}  // namespace

Predecessor::Predecessor(ByteView encoded) : encoded_(encoded.begin(), encoded.end()) {
  if (const std::optional<format1::Ending> old = format1::read_ending(encoded)) {
    format1 = old->network;
    std::tie(network, last, last_block, before) =
        std::tuple(id_of(*format1), old->last, old->last_block, predecessor_of(*format1));
    return;
  }
  const auto [block, genesis] = decode<Ending>(encoded);
  network = genesis.network();
  require(block.body_matches_header() && block.header.network == network, "the block is not one of that network");
  last = block.header.epoch;
  last_block = block.header.hash();
  before = genesis.predecessor;
}

Predecessor::Predecessor(const Block& last_of_log, const Genesis& genesis)
    : Predecessor(encode(Ending{last_of_log, genesis})) {}

CommitteeKeys Predecessor::first_committee() const {
  return format1 ? first_committee_of(*format1) : keys_of(first_state(decode<Ending>(encoded_).genesis).committee);
}

std::vector<Write> Predecessor::writes(Generation generation) const {
  return {{key(generation), encoded_}, write_of(Table::kCommittee, filed_under(generation, {}), first_committee())};
}

std::optional<Predecessor> load_predecessor(const Archive& archive, Generation generation) {
  const std::optional<Bytes> stored = archive.get(Predecessor::key(generation));
  return stored ? std::optional(Predecessor(*stored)) : std::nullopt;
}

}  // namespace driftway
