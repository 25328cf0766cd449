#include "lab/arena/inspect.h"

#include "files/csv_writer.h"
#include "files/finding_csv.h"
#include "files/whole_file.h"

namespace driftway::arena {
namespace {

constexpr std::size_t kPlacesShown = 5;

std::string text_of(const Claim& place) {
  return fmt::format("{} {},{}", place.country.text(), decimal_text(place.position.latitude_tenths, 1),
                     decimal_text(place.position.longitude_tenths, 1));
}

struct Mistakes {
  Proportion wrong;
  std::map<std::string, std::size_t> notes;
};

std::string worst_text(std::string_view what, const std::map<Claim, Mistakes>& places) {
  std::multimap<std::size_t, std::string, std::greater<>> lines;
  for (const auto& [place, mistakes] : places) {
    if (mistakes.wrong.some == 0) continue;
    std::string line =
        fmt::format("  {} {:4} of {:4} at {:16}", what, mistakes.wrong.some, mistakes.wrong.of, text_of(place));
    for (const auto& [note, count] : mistakes.notes) line += fmt::format("  {} {}", count, note);
    lines.emplace(mistakes.wrong.some, line + '\n');
  }
  std::string text;
  for (std::size_t shown = 0; const auto& [count, line] : lines) text += shown++ < kPlacesShown ? line : "";
  return text;
}

}  // namespace

std::string round_text(const Round& round) {
  const Scenario& scenario = round.scenario;
  const World& world = *scenario.world;
  std::map<Claim, Mistakes> liars;
  std::map<Claim, Mistakes> honest;
  for (const std::uint32_t relay : scenario.listed()) {
    const Actor& actor = scenario.cast[relay];
    const bool lies = scenario.claims_falsely(relay);
    if (!lies && !round.honest(relay)) continue;
    Mistakes& mistakes = (lies ? liars : honest)[actor.mistaken ? actor.claim : world.place(actor.face.site)];
    const bool wrong = round.verified(relay) == lies;
    mistakes.wrong.count(wrong);
    if (!wrong) continue;
    const std::string origin = lies ? " from " + text_of(world.place(actor.body.site)) : "";
    ++mistakes.notes[std::string(round.proven(relay) ? "PROVEN" : to_string(round.findings[relay].reason)) + origin];
  }
  const Accuracy accuracy = accuracy_of(scenario, round.epoch, round.findings);
  return fmt::format("Epoch {}: {:.1f}% of {} honest relays verified, {} of {} false claims accepted\n",
                     round.epoch.value, 100 * accuracy.honest_verified.share(), accuracy.honest_verified.of,
                     accuracy.false_accepted.some, accuracy.false_accepted.of) +
         worst_text("accepted", liars) + worst_text("refused ", honest);
}

void write_round(const Round& round, const std::filesystem::path& folder) {
  CsvWriter csv;
  for (const auto* column : {"id", "side", "up", "claim", "really", "lie_km", "home", "line_ms", "proven"})
    csv.cell(column);
  csv.row(kFindingColumns);
  for (std::size_t row = 0; const std::uint32_t relay : round.scenario.listed()) {
    const Actor& actor = round.scenario.cast[relay];
    csv.cell(round.roster.ids[row++])
        .cell(actor.colludes   ? "colluder"
              : actor.mistaken ? "mistaken"
                               : "honest")
        .cell(fmt::to_string(round.scenario.is_up(relay, round.epoch)))
        .cell(text_of(actor.claim))
        .cell(text_of({round.scenario.world->place(actor.body.site).country, actor.body.position}))
        .cell(fmt::to_string(actor.lie_km()))
        .cell(fmt::to_string(actor.body.home))
        .cell(fmt::format("{:.2f}", actor.body.line_ms))
        .cell(fmt::to_string(round.proven(relay)))
        .row(finding_cells(round.findings[relay]));
  }
  create_directories(folder);
  write_file_atomically(folder / "relays.csv", csv.take());
  write_file_atomically(folder / "roster.csv", roster_csv(round.roster));
  write_file_atomically(folder / "rtts.csv", round_trips_csv(round.roster, round.schedule, round.measurements));
  write_file_atomically(folder / "beacon", to_hex(round.beacon) + '\n');
}

}  // namespace driftway::arena
