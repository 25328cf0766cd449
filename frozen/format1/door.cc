#include "frozen/format1/door.h"

#include "frozen/format1/audit.h"
#include "frozen/format1/upgrade.h"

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

EncodedHandover EncodedHandover::read(Reader& reader) { return {encode(reader.get<Handover>())}; }

std::vector<EncodedHandover> load_handovers(std::uint32_t term_epochs, const Archive& archive, Epoch from, Epoch to) {
  std::vector<EncodedHandover> encoded;
  for (const Handover& each : driftway::load_handovers<Handover>(term_epochs, archive, from, to)) {
    encoded.push_back({encode(each)});
  }
  return encoded;
}

std::vector<Write> follow_handovers(Term& term, Generation generation, const std::vector<EncodedHandover>& handovers) {
  return driftway::follow_handovers(term, generation, decode<std::vector<Handover>>(encode(handovers)));
}

std::array<Write, 2> writes_of_handover(Generation generation, const EncodedHandover& handover) {
  return driftway::writes_of_handover(generation, decode<Handover>(handover.bytes));
}

Bytes encode_epoch(const Archive& archive, Epoch epoch) { return encode(load_epoch(archive, epoch)); }

std::vector<Write> writes_of_fetched_epoch(const Network& network, const CommitteeKeys& committee, Epoch filed,
                                           ByteView encoded) {
  return writes_of(generation_of(filed),
                   check_epoch(network, committee, own_number_of(filed), decode<StoredEpoch>(encoded)).stored);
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

KeptStanding read_standing(Reader& reader) { return upgraded(reader.get<Standing>()); }

}  // namespace driftway::format1
