// preview: asks a node what the audit would make of a new relay.
#include "cli/auditors/commands.h"
#include "cli/common/command.h"
#include "cli/common/terminal_text.h"
#include "files/csv_writer.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "geo/zone_map.h"
#include "http/client/client.h"
#include "http/client/url_text.h"
#include "preview/prospect.h"

namespace driftway {
namespace {

constexpr Seconds kPreviewPatience{60};  // A node's own work goes first.

struct PreviewOptions {
  double latitude = 0;
  double longitude = 0;
  std::string country;
  double line_ms = Prospect::kDataCentreLineMs;
  std::vector<std::string> pings;
  AskedNodes asked;
  std::string epoch = "latest";
  std::string format = "text";
};

std::string preview_text(const Json& answer, Country country) {
  std::string text =
      fmt::format("A relay in {} at {}, {}, with a line of {} ms\nHad it joined in epoch {}, which closed at {}\n\n",
                  country_name(country), answer.at("claimed_lat").dump(), answer.at("claimed_lon").dump(),
                  answer.at("line_ms").dump(), answer.at("epoch").dump(),
                  utc_text(WallTime{Milliseconds{answer.at("closed_at_ms").get<std::int64_t>()}}));
  for (const Json& sentence : answer.at("summary")) text += wrapped("-", sentence);
  std::vector<std::string> counts;
  for (const Json& ring : answer.at("witnesses_within")) {
    counts.push_back(fmt::format("{} within {} km", ring.at("witnesses").dump(), ring.at("km").dump()));
  }
  text += fmt::format("\nWitnesses: {}\n      km  likely ms  nearest\n", fmt::join(counts, ", "));
  for (const Json& witness : answer.at("witnesses")) {
    text +=
        fmt::format("  {:>6}  {:>9}  {} {:?} {}\n", witness.at("distance_km").dump(), witness.at("likely_ms").dump(),
                    cell_text(witness.at("country")), cell_text(witness.at("id")), cell_text(witness.at("address")));
  }
  text += fmt::format("\nFor a surer answer, ping these from there, and add --epoch {} --ping ADDRESS=MS,...\n",
                      answer.at("epoch").dump());
  return without_controls(std::move(text));
}

// A row for each witness, which repeats the answer.
std::string preview_csv(const Json& answer) {
  constexpr std::array kOfAnswer{"epoch",  "claimed_country", "claimed_lat",    "claimed_lon", "line_ms",
                                 "status", "reason",          "basis",          "within_km",   "offered",
                                 "trials", "trials_verified", "trials_offered", "spare_ms"};
  constexpr std::array kOfWitness{"id", "country", "distance_km", "likely_ms", "address"};
  CsvWriter csv;
  for (const char* column : kOfAnswer) csv.cell(column);
  for (const char* column : kOfWitness) csv.cell(fmt::format("witness_{}", column));
  csv.end_row();
  const Json& witnesses = answer.at("witnesses");
  for (const Json& witness : witnesses.empty() ? Json::array({Json::object()}) : witnesses) {
    for (const char* column : kOfAnswer) csv.cell(cell_text(answer.at(column)));
    for (const char* column : kOfWitness) csv.cell(cell_text(witness.value(column, Json())));
    csv.end_row();
  }
  return without_controls(csv.take());
}

void run_preview(const PreviewOptions& options) {
  const Claim claim = prospective_claim(options.country, options.latitude, options.longitude);
  std::string file =
      fmt::format("preview?lat={}&lon={}&country={}&line={}", decimal_text(claim.position.latitude_tenths, 1),
                  decimal_text(claim.position.longitude_tenths, 1), claim.country.text(),
                  decimal_text(prospective_line(options.line_ms).count(), 3));
  if (!options.pings.empty()) file += "&ping=" + url_escaped(fmt::to_string(fmt::join(options.pings, ",")));
  std::string text;
  options.asked.ask_in_turn(options.epoch, [&](const Url& url, WhenBusy when_busy) {
    HttpClient node(options.asked.egress(), url, kPreviewPatience, when_busy);
    const std::string body = options.asked.file_of_epoch(node, options.epoch, file);
    try {
      const Json answer = parse_json(body, url.shown());
      text = options.format == "json"  ? answer.dump(2, ' ', true) + "\n"
             : options.format == "csv" ? preview_csv(answer)
                                       : preview_text(answer, claim.country);
    } catch (const Json::exception&) {
      throw Error("{} did not answer as a Driftway Audit node does", url);
    }
  });
  write_output(text);
}

}  // namespace

void add_preview_command(CLI::App& program) {
  const auto options = std::make_shared<PreviewOptions>();
  CLI::App& command = *program.add_subcommand("preview", "Say whether a new relay at some place would be verified");
  command.group(program.get_subcommand("explain")->get_group())->callback([options] { run_preview(*options); });
  command.add_option("--lat", options->latitude, "North is positive")->type_name("DEGREES")->required();
  command.add_option("--lon", options->longitude, "East is positive")->type_name("DEGREES")->required();
  command.add_option("--country", options->country, "By default, the one at that point")->type_name("CODE");
  command.add_option("--ping", options->pings, "Your least round trips from there to the witnesses that it lists")
      ->option_text("ADDRESS=MS,...");
  options->asked.add_options(command);
  command.option_defaults()->always_capture_default();
  command
      .add_option("--line", options->line_ms,
                  "What its access line adds to a round trip: about 3 for fibre at home, and 11 for cable or DSL")
      ->type_name("MS");
  command.add_option("--epoch", options->epoch, "A number, or latest for the last complete epoch")->type_name("N");
  command.add_option("--format", options->format, "text, csv or json")
      ->check(CLI::IsMember({"text", "csv", "json"}))
      ->option_text("NAME=text");
}

}  // namespace driftway
