#include "study/model_csv.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "files/csv_reader.h"
#include "files/csv_writer.h"
#include "geo/sphere.h"
#include "study/round_trips.h"

namespace driftway {
namespace {

const CsvColumns kColumns{{"km", "fastest_ms", "typical_ms", "slow_ms"}};

}  // namespace

LatencyModel read_model(const std::filesystem::path& path) {
  LatencyModel model;
  read_csv(path, kColumns, [&](CsvRow& row) {
    const double km = row.number("km");
    if (km < 0 || km > kFarthest.value) throw Invalid("km is {}, which is not between 0 and {}", km, kFarthest.value);
    model.knots.push_back({{static_cast<std::int32_t>(std::lround(km))},
                           round_trip_in(row, "fastest_ms"),
                           round_trip_in(row, "typical_ms"),
                           round_trip_in(row, "slow_ms")});
  });
  std::ranges::sort(model.knots, {}, &LatencyModel::Knot::distance);
  try {
    model.check();
  } catch (const Invalid& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
  return model;
}

std::string model_csv(const LatencyModel& model) {
  CsvWriter writer;
  writer.row(kColumns.required);
  for (const auto& [distance, fastest, typical, slow] : model.knots) {
    writer.row({std::to_string(distance.value), decimal_text(fastest.count(), 3), decimal_text(typical.count(), 3),
                decimal_text(slow.count(), 3)});
  }
  return writer.take();
}

}  // namespace driftway
