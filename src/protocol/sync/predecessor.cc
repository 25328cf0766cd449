#include "protocol/sync/predecessor.h"

namespace driftway {
namespace {

struct OfFormat2 {
  Block last;
  Genesis genesis;
};

struct OfFormat1 {
  NetworkId none;  // Zeros, where the other begins with its network.
  format1::Block last;
  format1::Genesis genesis;
};

}  // namespace

Predecessor::Predecessor(ByteView encoded) : encoded_(encoded.begin(), encoded.end()) {
  const auto take = [this](const auto& both, const NetworkId& of_genesis, bool is_whole) {
    require(is_whole && both.last.header.network == of_genesis, "the block is not one of that network");
    network = of_genesis;
    last = both.last.header.epoch;
    last_block = both.last.header.hash();
    before = both.genesis.predecessor;
  };
  if (Reader(encoded).get<NetworkId>() == NetworkId{}) {
    const auto both = decode<OfFormat1>(encoded);
    format1 = std::make_shared<const format1::Network>(encode(both.genesis));
    take(both, format1->id, format1::body_matches_header(both.last));
  } else {
    const auto both = decode<OfFormat2>(encoded);
    take(both, both.genesis.network(), both.last.body_matches_header());
  }
}

Predecessor::Predecessor(const Block& last_of_log, const Genesis& genesis)
    : Predecessor(encode(OfFormat2{last_of_log, genesis})) {}

Predecessor::Predecessor(const format1::Block& last_of_log, const format1::Genesis& genesis)
    : Predecessor(encode(OfFormat1{{}, last_of_log, genesis})) {}

CommitteeKeys Predecessor::first_committee() const {
  return format1 ? format1->first_committee() : keys_of(first_state(decode<OfFormat2>(encoded_).genesis).committee);
}

std::vector<Write> Predecessor::writes(Generation generation) const {
  return {{key(generation), encoded_}, write_of(Table::kCommittee, filed_under(generation, {}), first_committee())};
}

std::optional<Predecessor> load_predecessor(const Archive& archive, Generation generation) {
  const std::optional<Bytes> stored = archive.get(Predecessor::key(generation));
  return stored ? std::optional(Predecessor(*stored)) : std::nullopt;
}

}  // namespace driftway
