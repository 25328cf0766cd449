#include "geo/country_codes.h"

#include <ranges>

#include "base/error.h"
#include "base/quoted_text.h"
#include "geo/zone_map.h"

namespace driftway {

Country parse_country(std::string_view text) {
  std::string code(text);  // Not through a locale, whose tables a client in WebAssembly would have to carry.
  for (char& letter : code) letter = letter >= 'a' && letter <= 'z' ? static_cast<char>(letter - 'a' + 'A') : letter;
  if (code.size() == 2 && is_country({code[0], code[1]})) return {code[0], code[1]};
  throw Invalid("country is {}, which is not a two-letter ISO 3166 code{}", quoted_text(text),
                code == "UK" ? "; the United Kingdom is GB" : "");
}

std::vector<Country> parse_countries(std::string_view list) {
  require(!list.empty(), "the list of countries is empty");
  std::vector<Country> countries;
  for (const auto code : std::views::split(list, ',')) countries.push_back(parse_country({code.begin(), code.end()}));
  return countries;
}

}  // namespace driftway
