#include "api/verdict_text.h"

#include <fmt/compile.h>

#include "audit/shown_estimate.h"
#include "files/csv_writer.h"
#include "files/finding_csv.h"

namespace driftway {

namespace {

std::string degrees_text(std::int16_t tenths) { return decimal_text(tenths, 1); }

std::string score_text(std::uint8_t percent) {
  return percent % 10 == 0 ? decimal_text(percent / 10, 1) : decimal_text(percent, 2);
}

std::string country_text(const Country& country) {
  const bool plain = std::ranges::all_of(country.code, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
  return plain ? std::string{'"', country.code[0], country.code[1], '"'} : json_text(country.text());
}

// Written as text, since a tree for each row costs more than the rest of a client's refresh.
std::string row_text(const Audited& relay, const Finding& finding, bool has_score) {
  const std::optional<Estimate> estimate = shown_estimate(finding);
  const bool proven = finding.basis != Basis::kNone;
  std::string countries;
  for (const Country& country : finding.countries) {
    countries.append(countries.empty() ? 0 : 1, ',') += country_text(country);
  }
  return fmt::format(
      FMT_COMPILE(
          R"({{"id":{},"address":"{}","claimed_country":{},"claimed_lat":{},"claimed_lon":{},"status":"{}",)"
          R"("reason":"{}","score":{},"lat":{},"lon":{},"radius_km":{},"countries":[{}],"since":{},"margin":{},)"
          R"("within_km":{},"basis":{}}})"),
      json_text(relay.id), to_string(relay.addresses), country_text(relay.claim.country),
      degrees_text(relay.claim.position.latitude_tenths), degrees_text(relay.claim.position.longitude_tenths),
      to_string(finding.status), to_string(finding.reason), has_score ? score_text(finding.score_percent) : "null",
      estimate ? degrees_text(estimate->position.latitude_tenths) : "null",
      estimate ? degrees_text(estimate->position.longitude_tenths) : "null",
      estimate ? std::to_string(estimate->radius_km) : "null", countries,
      finding.since ? std::to_string(finding.since->value) : "null", finding.margin,
      proven ? std::to_string(finding.within_km) : "null",
      proven ? fmt::format("\"{}\"", to_string(finding.basis)) : "null");
}

std::string document(Json head, std::string_view rows_name, const Verdict& verdict,
                     const std::function<std::string(const Audited&, const Finding&, bool has_score)>& row) {
  head.update({{"network", verdict.network},
               {"epoch", verdict.epoch},
               {"complete", verdict.complete},
               {"closed_at_ms", unix_ms(verdict.closed_at)},
               {"enrolled", verdict.enrolled},
               {"directory_size", verdict.directory_size}});
  std::string text = json_text(head);
  text.pop_back();
  constexpr std::size_t kAmpleRowBytes = 600;  // Growing would copy it. What is not written takes no memory.
  text.reserve(verdict.relays.size() * kAmpleRowBytes);
  text += fmt::format(",\"{}\":[", rows_name);
  for (std::size_t index = 0; index < verdict.relays.size(); ++index) {
    text += index == 0 ? "\n" : ",\n";
    text += row(verdict.relays[index], verdict.findings.at(index), verdict.has_diagnostics);
  }
  text += "]}\n";
  return text;
}

}  // namespace

Json row_of(const Audited& relay, const Finding& finding) { return Json::parse(row_text(relay, finding, true)); }

void add_verdict_columns(CsvWriter& csv) {
  csv.cell("id").cell("address").cell("claimed_country").cell("claimed_lat").cell("claimed_lon");
  for (const std::string_view name : kFindingColumns) csv.cell(name);
}

void add_verdict_cells(const Verdict& verdict, std::size_t row, CsvWriter& csv) {
  const auto& [id, addresses, claim, mirror_port] = verdict.relays.at(row);
  csv.cell(id).cell(to_string(addresses)).cell(claim.country.text());
  csv.cell(decimal_text(claim.position.latitude_tenths, 1)).cell(decimal_text(claim.position.longitude_tenths, 1));
  for (const std::string& text : finding_cells(verdict.findings.at(row), verdict.has_diagnostics)) csv.cell(text);
}

std::string verdict_as_csv(const Verdict& verdict) {
  CsvWriter csv;
  add_verdict_columns(csv);
  csv.end_row();
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    add_verdict_cells(verdict, row, csv);
    csv.end_row();
  }
  return csv.take();
}

std::string verdict_as_json(const Verdict& verdict) { return document(Json::object(), "relays", verdict, row_text); }

std::string verdict_as_geojson(const Verdict& verdict) {
  return document({{"type", "FeatureCollection"}}, "features", verdict,
                  [](const Audited& relay, const Finding& finding, bool has_score) {
                    const Position& claimed = relay.claim.position;
                    return fmt::format(
                        R"({{"type":"Feature","geometry":{{"type":"Point","coordinates":[{},{}]}},"properties":{}}})",
                        degrees_text(claimed.longitude_tenths), degrees_text(claimed.latitude_tenths),
                        row_text(relay, finding, has_score));
                  });
}

std::string verdict_as_overview(const Verdict& verdict, const std::optional<Offers>& offers) {
  return document(
      Json::object(), "relays", verdict, [&](const Audited& relay, const Finding& finding, bool /*has_score*/) {
        const Json is_offered = offers ? Json(offers->of(&relay - verdict.relays.data()).is_made) : Json();
        return json_text(
            Json::array({relay.id, to_string(relay.addresses), relay.claim.country.text(),
                         degrees(relay.claim.position.latitude_tenths), degrees(relay.claim.position.longitude_tenths),
                         to_string(finding.status), to_string(finding.reason), finding.score_percent / 100.0,
                         basis_or_null(finding.basis), is_offered}));
      });
}

std::string verdict_as(std::string_view format, const Verdict& verdict) {
  if (format == "csv") return verdict_as_csv(verdict);
  return format == "json" ? verdict_as_json(verdict) : verdict_as_geojson(verdict);
}

}  // namespace driftway
