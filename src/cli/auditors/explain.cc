#include <cmath>

#include "api/explanation_json.h"
#include "cli/auditors/checked_export.h"
#include "cli/auditors/log_command.h"
#include "cli/common/program.h"
#include "cli/common/terminal_text.h"
#include "files/csv_writer.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "http/client/client.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

constexpr std::size_t kWitnessesShown = 12;

std::string words(const Json& json, const char* field) { return json.at(field).get<std::string>(); }
double number(const Json& json, const char* field) { return json.at(field).get<double>(); }

// As the page rounds: never 100 unless it is all.
long percent(double share) { return std::min(std::lround(100 * share), share < 1 ? 99L : 100L); }

// From version 5 on, the time that would prove the claim says more than the weight.
std::string witness_line(const Json& witness, bool is_proving) {
  const auto time = [&](const char* field, const char* otherwise) {
    return witness.at(field).is_number() ? fmt::format("{:.1f}", std::round(10 * number(witness, field)) / 10)
                                         : otherwise;
  };
  return fmt::format("  {:>6}  {:>11}  {:>10}  {:>14}  {:>9}  {:<12}  {} {:?}\n", number(witness, "distance_km"),
                     time("rtt_ms", witness.at("asked") == true ? "no answer" : "-"), time("own_rtt_ms", "-"),
                     time("fastest_ms", "-") + " to " + time("slow_ms", "-"),
                     is_proving ? time("needed_ms", "-") : fmt::format("{}%", percent(number(witness, "weight"))),
                     words(witness, "vote"), words(witness, "country"), words(witness, "id"));
}

std::string witness_table(const Json& explanation, bool all) {
  auto witnesses = explanation.at("witnesses").get<std::vector<Json>>();
  if (witnesses.empty()) return "";
  std::ranges::sort(witnesses, {},
                    [](const Json& each) { return std::pair(-number(each, "weight"), number(each, "distance_km")); });
  const std::size_t shown = all ? witnesses.size() : std::min(witnesses.size(), kWitnessesShown);

  std::string text = "\nWitnesses";
  if (const Json& rivals = explanation.at("rivals"); !rivals.empty()) {
    text += fmt::format(", and their votes for the claim over {}", words(rivals.front(), "place"));
  }
  const bool is_proving = !explanation.value("proving", Json()).is_null();
  text += fmt::format("\n      km   witness ms    relay ms        usual ms  {:>9}  vote          witness\n",
                      is_proving ? "needed ms" : "weight");
  for (const Json& witness : std::span(witnesses).first(shown)) text += witness_line(witness, is_proving);
  if (shown < witnesses.size()) text += fmt::format("  and {} more, which --all shows\n", witnesses.size() - shown);
  return text;
}

// For the epochs from `first` to `last`, which the history lacks. No node has a finding for those that were skipped.
std::string gap_text(const Json& explanation, std::uint32_t first, std::uint32_t last) {
  const auto not_kept = [](std::uint32_t from, std::uint32_t end) {
    return from < end ? "  then no finding that this node keeps, until\n" : "";
  };
  std::string text;
  for (const Json& run : explanation.value("skipped", Json::array())) {
    const auto from = std::max(first, run.at(0).get<std::uint32_t>());
    const auto to = run.at(1).get<std::uint32_t>();
    if (to < from || to > last) continue;
    text += fmt::format("{}  epoch {}{}: skipped by a restart\n", not_kept(first, from), from,
                        from == to ? "" : fmt::format(" to {}", to));
    first = to + 1;
  }
  return text + not_kept(first, last + 1);
}

// What is known of the epochs before those that the history lists. A node of an earlier release says less.
std::string earlier_text(const Json& explanation) {
  const auto first = explanation.at("history").front().at("epoch").get<std::uint32_t>();
  if (first <= 1) return "";
  const Json spell = explanation.value("spell", Json());
  const Json& since = (spell.is_null() ? explanation.at("finding") : spell).at("since");
  const std::string further = fmt::format("`--epoch {}` lists those that this node keeps", first - 1);
  if (since.is_null() || since >= first) {
    return explanation.value("history_from", first) == first
               ? fmt::format("  before epoch {}: {}\n", first, further)
               : fmt::format("  before epoch {}: no finding that this node keeps\n", first);
  }
  return fmt::format("  epoch {}{} to {}: {}; {}\n", since.dump(),
                     !spell.is_null() && spell.at("before") == "not-kept" ? " or earlier" : "", first - 1,
                     words(explanation.at("finding"), "status"), further);
}

// Runs of epochs with one finding, a line each.
std::string history_text(const Json& explanation) {
  const Json& history = explanation.at("history");
  if (history.empty()) return "";
  std::string text = "\nHistory\n" + earlier_text(explanation);
  for (auto run = history.begin(); run != history.end();) {
    auto end = std::next(run);
    const auto follows = [&] { return number(*end, "epoch") == number(*std::prev(end), "epoch") + 1; };
    while (end != history.end() && follows() && end->at("reason") == run->at("reason")) ++end;
    const Json& last = std::prev(end)->at("epoch");
    text +=
        fmt::format("  epoch {}{}: {} ({})\n", run->at("epoch").dump(),
                    last == run->at("epoch") ? "" : " to " + last.dump(), words(*run, "status"), words(*run, "reason"));
    if (end != history.end())
      text += gap_text(explanation, last.get<std::uint32_t>() + 1, end->at("epoch").get<std::uint32_t>() - 1);
    run = end;
  }
  return text;
}

std::string relays_at_address(const Json& explanation) {
  std::string text;
  for (const Json& relay : explanation.value("at_address", Json::array())) {
    text += fmt::format("  {:<30}  {} {:?}\n", fmt::format("{} ({})", words(relay, "status"), words(relay, "reason")),
                        words(relay, "claimed_country"), words(relay, "id"));
  }
  return text.empty() ? "" : "\n" + text;
}

std::string explanation_text(const Json& explanation, bool all) {
  const bool is_address = !explanation.value("at_address", Json::array()).empty();
  std::string text = fmt::format("{} {:?} in epoch {}", is_address ? "Address" : "Relay", words(explanation, "id"),
                                 explanation.at("epoch").dump());
  const Json& closed_at = explanation.at("closed_at_ms");
  text += closed_at.is_null() ? " of the study\n\n"
                              : fmt::format(", which closed at {}\n\n",
                                            utc_text(WallTime{Milliseconds{closed_at.get<std::int64_t>()}}));
  for (const Json& sentence : explanation.at("summary")) text += wrapped("-", sentence);
  text += relays_at_address(explanation) + witness_table(explanation, all) + history_text(explanation);
  if (!explanation.at("advice").empty()) text += "\nWhat the operator can do\n";
  for (const Json& sentence : explanation.at("advice")) text += wrapped("-", sentence);
  return text;
}

// A row for each partner, or else for each relay at the address. One that has neither still has its row.
std::string explanation_csv(const Json& explanation) {
  constexpr std::array kOfWitness{"id",         "country", "distance_km", "asked", "rtt_ms",    "own_rtt_ms",
                                  "fastest_ms", "slow_ms", "weight",      "vote",  "needed_ms", "mute"};
  Json relays = explanation.value("at_address", Json::array());
  if (relays.empty()) relays.push_back(explanation.at("finding"));
  if (relays.front().is_null()) {
    const bool is_timed = !explanation.at("witnesses").empty();  // As a study's target that claims nothing is.
    relays.front() = {{"id", explanation.at("id")},
                      {"status", is_timed ? "unverified" : "not-enrolled"},
                      {"reason", is_timed ? "no-claim" : "not-enrolled"}};
  }
  Json witnesses = explanation.at("witnesses");
  if (witnesses.empty()) witnesses.push_back(Json::object());

  CsvWriter csv;
  for (const char* name : {"epoch", "id", "status", "reason", "witness", "witness_country"}) csv.cell(name);
  csv.row(std::span(kOfWitness).subspan(2));
  const auto add = [&](const Json& object, const char* field) { csv.cell(cell_text(object.value(field, Json()))); };
  for (const Json& relay : relays) {
    for (const Json& witness : witnesses) {
      add(explanation, "epoch");
      for (const char* field : {"id", "status", "reason"}) add(relay, field);
      for (const char* field : kOfWitness) add(witness, field);
      csv.end_row();
    }
    witnesses = Json::array({Json::object()});  // A node that sends both lists cannot have them multiplied.
  }
  return csv.take();
}

std::string explanation_from(const Url& url, const ExplainOptions& options, WhenBusy when_busy) {
  HttpClient node(options.asked.egress(), url, kDefaultSourcePatience, when_busy);
  std::string body;
  try {
    body = options.asked.file_of_epoch(node, options.epoch, "explanation?relay=" + url_escaped(options.relay));
  } catch (const Error& refusal) {
    if (std::string_view(refusal.what()).contains(kOfRetiredRules)) throw NeedsThePast();
    throw;
  }
  try {
    return explanation_as_asked(parse_json(body, url.shown()), options);
  } catch (const Json::exception&) {
    throw Error("{} did not answer as a Driftway Audit node does", url);
  }
}

}  // namespace

std::string explanation_as_asked(const Json& explanation, const ExplainOptions& options) {
  if (options.format == "json") return explanation.dump(2, ' ', true, Json::error_handler_t::replace) + "\n";
  return without_controls(options.format == "csv" ? explanation_csv(explanation)
                                                  : explanation_text(explanation, options.all));
}

void run_explain(const ExplainOptions& options) {
  if (!options.study.rtts.empty()) {
    return write_output(explanation_as_asked(explanation_in_study(options.study, options.relay), options));
  }
  if (!options.file.empty()) {
    CheckedExport checked = checked_file(options.file, options.asked.checkpoint);
    write_notice(summary_of(checked.outcome.statement));
    return write_output(explanation_as_asked(explanation_in(std::move(checked), options.relay), options));
  }
  std::string text;
  options.asked.ask_in_turn(
      options.epoch, [&](const Url& url, WhenBusy when_busy) { text = explanation_from(url, options, when_busy); });
  write_output(text);
}

}  // namespace driftway
