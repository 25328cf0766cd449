// Claims as people write them. Nothing is repaired: a message says what looks wrong.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/csv_reader.h"
#include "geo/claim.h"
#include "geo/country_codes.h"

namespace driftway {

// These throw Invalid for a code that is no country's, or degrees that are not on Earth. Degrees are rounded to 0.1.
Claim make_claim(std::string_view country, double latitude, double longitude);
Position make_position(double latitude, double longitude);

// Reads a file with these other columns, and a claim in country, lat and lon. In a verdict, lat and lon are estimates,
// so its claimed_country, claimed_lat and claimed_lon are read instead, and one that lacks them is refused.
void read_claims_csv(const std::filesystem::path& path, std::vector<std::string_view> others,
                     const std::function<void(CsvRow&, const Claim&)>& handle,
                     std::vector<std::string_view> optional = {});
void parse_claims_csv(std::string_view content, std::string_view name, std::vector<std::string_view> others,
                      const std::function<void(CsvRow&, const Claim&)>& handle,
                      std::vector<std::string_view> optional = {});

// Why a well-formed claim can never be verified, with the likely slip. Empty if its point is in its country.
std::optional<std::string> claim_problem(const Claim& claim);

}  // namespace driftway
