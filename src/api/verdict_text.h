// A verdict for people and their tools. Only the canonical bytes are certified.
#pragma once

#include <string>

#include "explain/offers.h"
#include "files/csv_writer.h"
#include "http/json.h"
#include "log/verdict.h"

namespace driftway {

inline double degrees(std::int16_t tenths) { return tenths / 10.0; }
inline Json basis_or_null(Basis basis) { return basis == Basis::kNone ? Json() : Json(to_string(basis)); }
Json row_of(const Audited& relay, const Finding& finding);

// Neither ends its row.
void add_verdict_columns(CsvWriter& csv);
void add_verdict_cells(const Verdict& verdict, std::size_t row, CsvWriter& csv);

std::string verdict_as_csv(const Verdict& verdict);
std::string verdict_as_json(const Verdict& verdict);
std::string verdict_as_geojson(const Verdict& verdict);  // A point for each relay, at its claim.
// A short array for each relay: what the page lists. `offers` is empty if the node lacks the epoch's state.
std::string verdict_as_overview(const Verdict& verdict, const std::optional<Offers>& offers);

std::string verdict_as(std::string_view format, const Verdict& verdict);  // "csv", "json" or "geojson".

}  // namespace driftway
