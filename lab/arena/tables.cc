#include "lab/arena/tables.h"

#include "files/csv_writer.h"

namespace driftway::arena {
namespace {

using Scores = std::span<const Score>;

constexpr int kNameWidth = 24;

template <typename Figure>
double mean(std::span<const Score> scores, Figure figure) {
  double sum = 0;
  for (const Score& each : scores) sum += static_cast<double>(std::invoke(figure, each));
  return sum / static_cast<double>(scores.size());
}

template <auto Figure>
double mean_percent(Scores scores) {
  return 100 * mean(scores, Figure);
}

template <auto Figure>
double most_percent(Scores scores) {
  return 100 * std::ranges::max(scores, {}, Figure).*Figure;
}

double calm_flapping_percent(Scores scores) {
  const double known = mean(scores, [](const Score& each) { return each.flapping.has_value(); });
  return known == 0 ? std::nan("")
                    : 100 * mean(scores, [](const Score& each) { return each.flapping.value_or(0); }) / known;
}

struct Column {
  std::string_view name;
  double (*figure)(Scores);
  int decimals = 1;

  std::size_t width() const { return std::max<std::size_t>(name.size(), 5) + 2; }
};

constexpr Column kColumns[] = {
    {"holds", mean_percent<&Score::holds>},
    {"safe", mean_percent<&Score::safe>},
    {"verified", mean_percent<&Score::verified>},
    {"least", [](Scores scores) { return 100 * std::ranges::min(scores, {}, &Score::verified).verified; }},
    {"accepted", mean_percent<&Score::accepted>},
    {"most", most_percent<&Score::accepted>},
    {"countries", mean_percent<&Score::countries>},
    {"lost", [](Scores scores) { return mean(scores, &Score::countries_lost); }},
    {"flapping", calm_flapping_percent, 2},
    {"abroad", mean_percent<&Score::abroad>},
    {"hosted", mean_percent<&Score::hosted>},
    {"rejected", most_percent<&Score::rejected>, 2},
    {"proven", mean_percent<&Score::proven>},
    {"misproven", most_percent<&Score::falsely_proven>, 2},
};

}  // namespace

std::string heading_text(std::string_view first_column) {
  std::string text = fmt::format("{:{}}", first_column, kNameWidth);
  for (const Column& column : kColumns) text += fmt::format("{:>{}}", column.name, column.width());
  return text + '\n';
}

std::string row_text(std::string_view name, std::span<const Score> scores) {
  std::string text = fmt::format("{:{}}", name, kNameWidth);
  for (const Column& column : kColumns) {
    const double figure = column.figure(scores);
    text += fmt::format("{:>{}}", std::isnan(figure) ? "-" : fmt::format("{:.{}f}", figure, column.decimals),
                        column.width());
  }
  return text + '\n';
}

std::string table_text(std::span<const Score> scores) {
  std::string text = heading_text("family");
  for (auto first = scores.begin(); first != scores.end();) {
    const auto end = std::find_if(first, scores.end(),
                                  [&](const Score& each) { return each.played.family != first->played.family; });
    text += row_text(first->played.family, {first, end});
    first = end;
  }
  if (scores.front().played.family != scores.back().played.family) text += row_text("all", scores);
  text += fmt::format("\npartners: {:.0f} on average, {} at most\n", mean(scores, &Score::partners),
                      std::ranges::max(scores, {}, &Score::most_partners).most_partners);
  if (scores.front().position_error_km.worst > 0) {  // A program's estimates are not read.
    text += fmt::format("position error: median {:.0f} km, 99% {:.0f} km\n",
                        mean(scores, [](const Score& each) { return each.position_error_km.median; }),
                        mean(scores, [](const Score& each) { return each.position_error_km.percentile_99; }));
  }
  text += fmt::format("cases in which a liar's margin exceeds the colluders at work: {}\n",
                      std::ranges::count_if(scores, &Score::overstates));
  return text + fmt::format("{:.1f}% of {} cases hold and {:.1f}% are safe; {:.1f}% verified, {:.1f}% accepted\n",
                            100 * mean(scores, &Score::holds), scores.size(), 100 * mean(scores, &Score::safe),
                            100 * mean(scores, &Score::verified), 100 * mean(scores, &Score::accepted));
}

std::string cases_csv(std::span<const Score> scores) {
  const auto percent = [](double share) { return fmt::format("{:.2f}", 100 * share); };
  CsvWriter csv;
  csv.row({"family",        "seed",     "verified",       "accepted",       "safe",           "holds",   "countries",
           "flapping",      "abroad",   "hosted",         "liars_accepted", "liars_margin",   "helpers", "partners",
           "most_partners", "rejected", "countries_lost", "proven",         "falsely_proven", "world",   "plot"});
  for (const Score& each : scores) {
    csv.row({each.played.family,
             fmt::to_string(each.played.seed),
             percent(each.verified),
             percent(each.accepted),
             fmt::to_string(each.safe()),
             fmt::to_string(each.holds()),
             percent(each.countries),
             each.flapping ? percent(*each.flapping) : "",
             percent(each.abroad),
             percent(each.hosted),
             fmt::to_string(each.liars_accepted),
             fmt::to_string(each.liars_margin),
             fmt::to_string(each.helpers),
             fmt::format("{:.1f}", each.partners),
             fmt::to_string(each.most_partners),
             percent(each.rejected),
             fmt::to_string(each.countries_lost),
             percent(each.proven),
             percent(each.falsely_proven),
             to_string(each.world),
             to_string(each.plot)});
  }
  return csv.take();
}

}  // namespace driftway::arena
