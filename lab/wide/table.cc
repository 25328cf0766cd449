#include "lab/wide/table.h"

#include "base/parallel.h"

namespace driftway::wide {
namespace {

struct Played {
  std::uint64_t seed = 0;
  std::string_view plot;
  Outcome outcome;
};

std::string row_of(std::string_view name, std::span<const Played> cases) {
  if (cases.empty()) return "";
  Proportion safe;
  Outcome sum{.verified = 0};
  for (const Played& played : cases) {
    safe.count(played.outcome.accepted <= kMostFalseAccepted);
    sum = {sum.verified + played.outcome.verified, sum.accepted + played.outcome.accepted};
  }
  const Played worst = std::ranges::max(cases, {}, [](const Played& played) { return played.outcome.accepted; });
  const auto count = static_cast<double>(cases.size());
  return fmt::format("{:16}{:6}{:10.1f}{:10.1f}{:10.1f}{:10.1f}{:12}\n", name, cases.size(), 100 * safe.share(),
                     100 * sum.verified / count, 100 * sum.accepted / count, 100 * worst.outcome.accepted, worst.seed);
}

}  // namespace

std::string table_of(const Case& first, std::uint32_t seeds, const std::function<std::unique_ptr<Rule>()>& make_rule,
                     std::uint32_t jobs) {
  std::vector<Played> all(seeds);
  in_parallel(seeds, jobs, [&](std::size_t number) {
    Case which = first;
    which.seed += number;
    Game game(which);
    all[number] = {which.seed, game.kinds().front(), outcome_of(game, *make_rule())};
  });
  std::string text = "plot             cases      safe  verified  accepted      most     in seed\n";
  for (const std::string& plot : plot_names()) {
    std::vector<Played> some;
    std::ranges::copy_if(all, std::back_inserter(some), [&](const Played& played) { return played.plot == plot; });
    text += row_of(plot, some);
  }
  return text + row_of("all", all);
}

}  // namespace driftway::wide
