#include "files/markets_csv.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/error.h"
#include "files/claim_csv.h"

namespace driftway {

Markets read_markets(const std::filesystem::path& path) {
  Markets markets;
  std::map<Position, std::size_t> lines;
  read_csv(path, {{"country", "lat", "lon", "percent"}}, [&](CsvRow& row) {
    const Claim centre = claim_in(row);
    if (const auto problem = claim_problem(centre)) throw Invalid("{}", *problem);
    const double percent = row.number("percent");
    if (percent < 0.1 || percent > 100) throw Invalid("percent is {}, which is not between 0.1 and 100", percent);
    if (const auto [first, is_new] = lines.emplace(centre.position, row.line()); !is_new) {
      throw Invalid("the market on line {} has the same centre", first->second);
    }
    markets.push_back({centre.position, static_cast<std::uint16_t>(std::lround(percent * 10))});
  });
  std::ranges::sort(markets);
  try {
    require(!markets.empty(), "it lists no market");
    check_markets(markets);
  } catch (const Invalid& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
  return markets;
}

}  // namespace driftway
