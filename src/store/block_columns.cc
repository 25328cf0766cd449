#include "store/block_columns.h"

#include "log/block.h"
#include "past/format1/door.h"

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

}  // namespace

Bytes block_to_columns(ByteView encoded_block) {
  Columns columns{.without_reports = decode<Block>(encoded_block)};
  for (const Part& part : std::exchange(columns.without_reports.body[Section::kReports], {})) {
    const auto [report, signature] = decode<Signed<Report>>(part.bytes);
    require(!report.is_short, "one-byte round trips gain little from columns");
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
