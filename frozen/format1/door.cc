#include "frozen/format1/door.h"

#include "frozen/format1/audit.h"
#include "frozen/format2/relays.h"

namespace driftway::format1 {

// One of a later format starts with its network's id, and one of format 1 with as many zeros.
NetworkId network_ended_in(ByteView ending) {
  const auto named = Reader(ending).get<NetworkId>();
  return named == NetworkId{} ? decode<StoredEnding>(ending).last.header.network : named;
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
