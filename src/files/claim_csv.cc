#include "files/claim_csv.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

std::int16_t tenths(double degrees) { return static_cast<std::int16_t>(std::lround(degrees * 10)); }

// Any one of a verdict's other columns could be a list's own, as a status or a radius from GeoIP is.
void refuse_estimates(const CsvRow& row) {
  if (row.has_column("claimed_lat") && row.has_column("claimed_lon")) return;
  const auto has = [&](std::string_view column) { return row.has_column(column); };
  constexpr std::array kTelling{"reason", "score", "radius_km", "countries", "margin", "within_km", "basis"};
  if (!has("claimed_lat") && !has("claimed_lon") && std::ranges::count_if(kTelling, has) < 3) return;
  throw Invalid(
      "this looks like a verdict, in which lat and lon are estimates and not claims. Give the roster that was judged, "
      "or name the claims' columns claimed_lat and claimed_lon");
}

}  // namespace

Position make_position(double latitude, double longitude) {
  const auto within = [](double degrees, double limit) { return std::abs(degrees) <= limit; };
  if (!within(latitude, 90)) {
    throw Invalid("lat is {}, which is not between -90 and 90{}", latitude,
                  within(latitude, 180) && within(longitude, 90) ? "; lat and lon may be swapped" : "");
  }
  if (!within(longitude, 180)) throw Invalid("lon is {}, which is not between -180 and 180", longitude);
  return {tenths(latitude), tenths(longitude)};
}

Claim make_claim(std::string_view country, double latitude, double longitude) {
  const Position position = make_position(latitude, longitude);
  return {parse_country(country), position};
}

void read_claims_csv(const std::filesystem::path& path, std::vector<std::string_view> others,
                     const std::function<void(CsvRow&, const Claim&)>& handle, std::vector<std::string_view> optional) {
  parse_claims_csv(read_file(path), path.string(), std::move(others), handle, std::move(optional));
}

void parse_claims_csv(std::string_view content, std::string_view name, std::vector<std::string_view> others,
                      const std::function<void(CsvRow&, const Claim&)>& handle,
                      std::vector<std::string_view> optional) {
  others.insert(others.end(), {"country", "lat", "lon"});
  const CsvColumns columns{std::move(others), std::move(optional), "claimed_"};
  parse_csv(content, name, columns, [&](CsvRow& row) {
    if (row.follows_header()) refuse_estimates(row);
    const double latitude = row.number("lat");
    const double longitude = row.number("lon");
    handle(row, make_claim(row.text("country"), latitude, longitude));
  });
}

std::optional<std::string> claim_problem(const Claim& claim) {
  if (in_country(claim)) return std::nullopt;
  const auto [latitude, longitude] = claim.position;
  const auto fits = [&](int north, int east) {
    return in_country({claim.country, {static_cast<std::int16_t>(north), static_cast<std::int16_t>(east)}});
  };
  std::string_view hint;
  if (claim.position == Position{}) {
    hint = "; 0,0 usually means that the position is missing";
  } else if (fits(longitude, latitude)) {
    hint = "; lat and lon seem to be swapped";
  } else if (fits(-latitude, longitude) || fits(latitude, -longitude) || fits(-latitude, -longitude)) {
    hint = "; a sign seems to be wrong (south and west are negative)";
  }
  return fmt::format("lat {}, lon {} is not in {} ({}){}", decimal_text(latitude, 1), decimal_text(longitude, 1),
                     country_name(claim.country), claim.country.text(), hint);
}

}  // namespace driftway
