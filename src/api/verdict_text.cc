#include "api/verdict_text.h"

#include "files/csv_writer.h"
#include "files/finding_csv.h"

namespace driftway {

Json row_of(const Audited& relay, const Finding& finding) {
  const std::optional<Estimate>& estimate = finding.estimate;
  Json countries = Json::array();
  for (const Country& country : finding.countries) countries.push_back(country.text());
  Json row;
  row["id"] = relay.id;
  row["address"] = to_string(relay.addresses);
  row["claimed_country"] = relay.claim.country.text();
  row["claimed_lat"] = degrees(relay.claim.position.latitude_tenths);
  row["claimed_lon"] = degrees(relay.claim.position.longitude_tenths);
  row["status"] = to_string(finding.status);
  row["reason"] = to_string(finding.reason);
  row["score"] = finding.score_percent / 100.0;
  row["lat"] = estimate ? Json(degrees(estimate->position.latitude_tenths)) : Json();
  row["lon"] = estimate ? Json(degrees(estimate->position.longitude_tenths)) : Json();
  row["radius_km"] = estimate ? Json(estimate->radius_km) : Json();
  row["countries"] = std::move(countries);
  row["since"] = or_null(finding.since);
  row["margin"] = finding.margin;
  return row;
}

namespace {

// Writes one row at a time, since a tree of the whole document takes ten times the memory of its text.
std::string document(Json head, std::string_view rows_name, const Verdict& verdict,
                     Json (*row)(const Audited&, const Finding&)) {
  head.update({{"network", verdict.network},
               {"epoch", verdict.epoch},
               {"complete", verdict.complete},
               {"closed_at_ms", unix_ms(verdict.closed_at)},
               {"enrolled", verdict.enrolled},
               {"directory_size", verdict.directory_size}});
  std::string text = json_text(head);
  text.pop_back();
  text += fmt::format(",\"{}\":[", rows_name);
  for (std::size_t index = 0; index < verdict.relays.size(); ++index) {
    text += index == 0 ? "\n" : ",\n";
    text += json_text(row(verdict.relays[index], verdict.findings.at(index)));
  }
  text += "]}\n";
  return text;
}

}  // namespace

std::string verdict_as_csv(const Verdict& verdict) {
  CsvWriter csv;
  csv.cell("id").cell("address").cell("claimed_country").cell("claimed_lat").cell("claimed_lon").row(kFindingColumns);
  for (std::size_t index = 0; index < verdict.relays.size(); ++index) {
    const auto& [id, addresses, claim] = verdict.relays[index];
    csv.cell(id).cell(to_string(addresses)).cell(claim.country.text());
    csv.cell(decimal_text(claim.position.latitude_tenths, 1)).cell(decimal_text(claim.position.longitude_tenths, 1));
    csv.row(finding_cells(verdict.findings.at(index)));
  }
  return csv.take();
}

std::string verdict_as_json(const Verdict& verdict) { return document(Json::object(), "relays", verdict, row_of); }

std::string verdict_as_geojson(const Verdict& verdict) {
  return document(
      {{"type", "FeatureCollection"}}, "features", verdict, [](const Audited& relay, const Finding& finding) {
        const Position& claimed = relay.claim.position;
        Json feature;
        feature["type"] = "Feature";
        feature["geometry"]["type"] = "Point";
        feature["geometry"]["coordinates"] = {degrees(claimed.longitude_tenths), degrees(claimed.latitude_tenths)};
        feature["properties"] = row_of(relay, finding);
        return feature;
      });
}

std::string verdict_as_overview(const Verdict& verdict) {
  return document(Json::object(), "relays", verdict, [](const Audited& relay, const Finding& finding) {
    return Json::array({relay.id, to_string(relay.addresses), relay.claim.country.text(),
                        degrees(relay.claim.position.latitude_tenths), degrees(relay.claim.position.longitude_tenths),
                        to_string(finding.status), to_string(finding.reason), finding.score_percent / 100.0});
  });
}

std::string verdict_as(std::string_view format, const Verdict& verdict) {
  if (format == "csv") return verdict_as_csv(verdict);
  return format == "json" ? verdict_as_json(verdict) : verdict_as_geojson(verdict);
}

}  // namespace driftway
