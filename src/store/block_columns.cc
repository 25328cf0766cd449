#include "store/block_columns.h"

#include "frozen/format1/door.h"
#include "log/block.h"

namespace driftway {
namespace {

struct Row {
  std::uint32_t slot = 0;
  Epoch epoch;
  RelayIndex relay;
  RuleVersion newest_rules;
  std::uint8_t partners = 0;
};

struct Columns {
  std::vector<Row> rows;
  Bytes noise;  // For each row, its signature and then its low bytes.
  Block without_reports;
  Bytes high_bytes;
};

std::vector<Part> reports_of(const Columns& columns) {
  std::vector<Part> reports;
  Reader noise(columns.noise);
  Reader high_bytes(columns.high_bytes);
  for (const Row& row : columns.rows) {
    const auto signature = noise.get<Signature>();
    const ByteView low = noise.raw(row.partners);
    const ByteView high = high_bytes.raw(row.partners);
    std::vector<std::uint16_t> round_trips(row.partners);
    for (std::size_t at = 0; at < row.partners; ++at) {
      round_trips[at] = static_cast<std::uint16_t>(high[at] << 8 | low[at]);
    }
    reports.push_back({row.slot, encode(row.epoch, row.relay, row.newest_rules, round_trips, signature)});
  }
  return reports;
}

// It takes the reports as bytes, which is much quicker than decoding them.
struct ShortColumns {
  struct Head {
    std::uint32_t slot_step = 0;
    std::uint32_t middle_bytes = 0;
    Epoch epoch;
    std::uint32_t relay_less_slot = 0;
    RuleVersion newest_rules;
  };
  static constexpr std::size_t kFixedBytes =
      sizeof(Epoch) + sizeof(RelayIndex) + sizeof(RuleVersion) + sizeof(Signature);

  Header header;
  std::vector<Head> heads;
  Bytes middles;
  Bytes signatures;
  Bytes other_sections;
};

void append(Bytes& column, ByteView bytes) { column.insert(column.end(), bytes.begin(), bytes.end()); }

}  // namespace

Bytes block_to_short_columns(ByteView encoded_block) {
  Reader block(encoded_block);
  ShortColumns columns{block.get<Header>()};
  std::uint32_t slot = 0;
  for (std::uint64_t left = block.count(); left > 0; --left) {
    const std::uint32_t last_slot = std::exchange(slot, block.get<std::uint32_t>());
    const std::uint64_t size = block.count();
    require(size >= ShortColumns::kFixedBytes && size <= UINT32_MAX, "a report has an impossible size");
    columns.heads.push_back({slot - last_slot, static_cast<std::uint32_t>(size - ShortColumns::kFixedBytes),
                             block.get<Epoch>(), block.get<std::uint32_t>() - slot, block.get<RuleVersion>()});
    append(columns.middles, block.raw(columns.heads.back().middle_bytes));
    append(columns.signatures, block.raw(sizeof(Signature)));
  }
  append(columns.other_sections, encoded_block.subspan(block.raw(0).data() - encoded_block.data()));
  return encode(columns);
}

Bytes block_from_short_columns(ByteView encoded_columns) {
  const auto columns = decode<ShortColumns>(encoded_columns);
  Reader middles(columns.middles);
  Reader signatures(columns.signatures);
  Writer block;
  block.put(columns.header);
  block.count(columns.heads.size());
  for (std::uint32_t slot = 0; const ShortColumns::Head& head : columns.heads) {
    block.put(slot += head.slot_step);
    block.count(head.middle_bytes + ShortColumns::kFixedBytes);
    block.put_all(head.epoch, head.relay_less_slot + slot, head.newest_rules);
    block.raw(middles.raw(head.middle_bytes));
    block.raw(signatures.raw(sizeof(Signature)));
  }
  block.raw(columns.other_sections);
  return block.take();
}

Bytes block_to_columns(ByteView encoded_block) {
  Columns columns{.without_reports = decode<Block>(encoded_block)};
  for (const Part& part : std::exchange(columns.without_reports.body[Section::kReports], {})) {
    const auto [report, signature] = decode<Signed<Report>>(part.bytes);
    require(!report.is_short && !report.pledges, "these columns hold only reports of the oldest form");
    require(report.round_trips.size() <= UINT8_MAX, "a report is too long");
    columns.rows.push_back({part.slot, report.epoch, report.relay, report.newest_rules,
                            static_cast<std::uint8_t>(report.round_trips.size())});
    columns.noise.insert(columns.noise.end(), signature.bytes.begin(), signature.bytes.end());
    for (const RoundTrip round_trip : report.round_trips) {
      columns.noise.push_back(static_cast<std::uint8_t>(round_trip.units));
      columns.high_bytes.push_back(static_cast<std::uint8_t>(round_trip.units >> 8));
    }
  }
  return encode(columns);
}

Bytes block_from_columns(ByteView encoded_columns, std::uint8_t format) {
  if (format == format1::kFormat) {
    Reader reader(encoded_columns);
    Columns columns{reader.get<std::vector<Row>>(), reader.get<Bytes>()};
    const auto with_reports = format1::read_block_without_reports(reader);
    columns.high_bytes = reader.get<Bytes>();
    return with_reports(reports_of(columns));
  }
  auto columns = decode<Columns>(encoded_columns);
  columns.without_reports.body[Section::kReports] = reports_of(columns);
  return encode(columns.without_reports);
}

}  // namespace driftway
