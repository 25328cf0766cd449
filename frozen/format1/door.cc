#include "frozen/format1/door.h"

#include "frozen/format1/audit.h"
#include "frozen/format2/relays.h"

namespace driftway::format1 {

std::shared_ptr<const Network> network_of(ByteView genesis_file) {
  return std::make_shared<const Network>(genesis_file);
}
NetworkId id_of(const Network& network) { return network.id; }
std::optional<Digest> predecessor_of(const Network& network) { return network.genesis.predecessor; }
CommitteeKeys first_committee_of(const Network& network) { return network.first_committee(); }

std::optional<Ending> read_ending(ByteView encoded) {
  if (Reader(encoded).get<NetworkId>() != NetworkId{}) return std::nullopt;
  const auto [none, last, genesis] = decode<StoredEnding>(encoded);
  const std::shared_ptr<const Network> network = network_of(encode(genesis));
  require(body_matches_header(last) && last.header.network == network->id, "the block is not one of that network");
  return Ending{network, last.header.epoch, last.header.hash()};
}

std::vector<Write> writes_of_stored_handover(std::uint32_t term_epochs, const Archive& old, Epoch filed_term) {
  const Epoch term = own_number_of(filed_term);
  std::vector<Write> writes;
  for (const Handover& each : load_handovers<Handover>(term_epochs, old, term, term + term_epochs)) {
    std::ranges::move(writes_of_handover(generation_of(filed_term), each), std::back_inserter(writes));
  }
  return writes;
}

std::vector<Write> writes_of_stored_epoch(const Archive& old, Epoch filed) {
  for (const Table table : {Table::kOpenings, Table::kDecision, Table::kBlock, Table::kSeal}) {
    if (!old.get({table, own_number_of(filed)})) return {};
  }
  return writes_of(generation_of(filed), load_epoch(old, own_number_of(filed)));
}

std::optional<Digest> decided_block(const Archive& archive, Epoch epoch) {
  return archive.load<Decision>(Table::kDecision, epoch).transform([](const Decision& made) {
    return made.header.hash();
  });
}

std::function<Bytes(std::vector<Part>)> read_block_without_reports(Reader& reader) {
  return [block = reader.get<Block>()](std::vector<Part> reports) mutable {
    block.body[kReports] = std::move(reports);
    return encode(block);
  };
}

KeptStanding read_standing(Reader& reader) {
  const auto old = reader.get<Standing>();
  // Format 1 counted no other refusals, and let a streak outlast them.
  const format2::Counts counts{old.contradictions == 0 ? old.streak : std::uint8_t{0}, old.contradictions,
                               old.contradictions};
  return format2::Standing{old.witness, old.verified_since, counts}.kept();
}

}  // namespace driftway::format1
