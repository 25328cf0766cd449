#include "frozen/program/format1_text.h"

#include <fmt/ranges.h>

#include "audit/shown_estimate.h"
#include "files/csv_writer.h"
#include "frozen/format1/structures.h"
#include "http/json.h"

namespace driftway::format1 {
namespace {

Json row_of(const Audited& relay, const Finding& finding) {
  require(finding.status < kStatuses.size() && finding.reason < kReasons.size(), "a finding is of no known kind");
  const auto estimate = shown_estimate(finding);
  Json countries = Json::array();
  for (const Country& country : finding.countries) countries.push_back(country.text());
  return {{"id", relay.id},
          {"address", to_string(relay.addresses)},
          {"claimed_country", relay.claim.country.text()},
          {"claimed_lat", relay.claim.position.latitude_tenths / 10.0},
          {"claimed_lon", relay.claim.position.longitude_tenths / 10.0},
          {"status", kStatuses[finding.status]},
          {"reason", kReasons[finding.reason]},
          {"score", finding.score_percent / 100.0},
          {"lat", estimate ? Json(estimate->position.latitude_tenths / 10.0) : Json()},
          {"lon", estimate ? Json(estimate->position.longitude_tenths / 10.0) : Json()},
          {"radius_km", estimate ? Json(estimate->radius_km) : Json()},
          {"countries", countries},
          {"since", or_null(finding.since)},
          {"margin", finding.margin}};
}

std::string cell_of(std::string_view column, const Json& value) {
  if (column == "score") return fmt::format("{:.2f}", value.get<double>());
  if (value.is_array()) return fmt::to_string(fmt::join(value.get<std::vector<std::string>>(), " "));
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string csv_of(const Json& rows) {
  CsvWriter csv;
  const Json columns = row_of({}, {});
  for (const auto& column : columns.items()) csv.cell(column.key());
  csv.end_row();
  for (const Json& row : rows) {
    for (const auto& cell : row.items()) csv.cell(cell_of(cell.key(), cell.value()));
    csv.end_row();
  }
  return csv.take();
}

Json feature_of(const Json& row) {
  const Json point{{"type", "Point"}, {"coordinates", {row["claimed_lon"], row["claimed_lat"]}}};
  return {{"type", "Feature"}, {"geometry", point}, {"properties", row}};
}

}  // namespace

std::string verdict_as(std::string_view format, ByteView verdict) {
  const auto table = decode<Verdict>(verdict);
  require(table.relays.size() == table.findings.size(), "the verdict's two columns are not in step");
  const bool is_map = format == "geojson";
  Json rows = Json::array();
  for (std::size_t relay = 0; relay < table.relays.size(); ++relay) {
    const Json row = row_of(table.relays[relay], table.findings[relay]);
    rows.push_back(is_map ? feature_of(row) : row);
  }
  if (format == "csv") return csv_of(rows);
  Json document = is_map ? Json{{"type", "FeatureCollection"}} : Json::object();
  document.update({{"network", table.network},
                   {"epoch", table.epoch},
                   {"complete", table.complete},
                   {"closed_at_ms", unix_ms(table.closed_at)},
                   {"enrolled", table.enrolled},
                   {"directory_size", table.directory_size},
                   {is_map ? "features" : "relays", rows}});
  return json_text(document) + "\n";
}

}  // namespace driftway::format1
