#include <fmt/ranges.h>

#include <ranges>

#include "cli/auditors/history.h"
#include "cli/common/terminal_text.h"
#include "client/served_files.h"
#include "files/whole_file.h"
#include "http/client/client.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

constexpr std::uint64_t kMostPages = 50;  // So that no node can keep the command downloading.

struct NodesSheet {
  Url node;
  Json sheet;
  std::uint64_t epochs_missing = 0;
  bool is_behind = false;
  bool may_be_behind = false;  // It is, or its period does not say.

  auto lack() const { return std::tuple(is_behind, may_be_behind, epochs_missing); }  // The newest epochs matter most.
};

std::string query_text(const HistoryOptions& options) {
  std::string text;
  for (const auto& [name, value] : options.query) {
    if (!value.empty()) text += fmt::format("{}{}={}", text.empty() ? '?' : '&', name, url_escaped(value));
  }
  return text;
}

NodesSheet sheet_from(const Egress& egress, const Url& node, const std::string& target,
                      WhenBusy when_busy = WhenBusy::kWait) {
  HttpClient asked(egress, node, kDefaultSourcePatience, when_busy);
  Download answer = asked.get(target, client::kNotCaughtUp);
  const bool is_of_held = answer.cause.contains(client::kNotCaughtUp);
  if (is_of_held) answer = asked.get(client::held_path(target));
  Json sheet = parse_json_or_null(answer.required(), node.shown());
  const auto is_like_the_first = [&](const Json& row) {
    return row.is_object() && row.size() == sheet["rows"][0].size();
  };
  if (!sheet.contains("rows") || !sheet["rows"].is_array() || !std::ranges::all_of(sheet["rows"], is_like_the_first) ||
      !sheet.value("epochs_missing", Json(0U)).is_number_unsigned()) {
    throw Error("{} did not answer as a Driftway Audit node does", node);
  }
  const auto missing = sheet.value("epochs_missing", std::uint64_t{});
  const bool is_behind = is_of_held || sheet.value("behind", Json()) == true;
  const bool may_be_behind = is_behind || (sheet.contains("last_epoch") && !sheet.contains("behind"));
  return {node, std::move(sheet), missing, is_behind, may_be_behind};
}

NodesSheet fullest_sheet(const AskedNodes& asked, const std::string& target) {
  const std::vector<Url> nodes = asked.urls();
  std::optional<NodesSheet> best;
  std::optional<Url> busy;
  const auto ask = [&](const Url& node, WhenBusy when_busy) {
    try {
      NodesSheet found = sheet_from(asked.egress(), node, target, when_busy);
      asked.check_network_of(found.sheet);
      if (!best || found.lack() < best->lack()) best = std::move(found);
    } catch (const Error& failure) {
      if (nodes.size() == 1) throw;
      if (!busy && dynamic_cast<const ServerBusy*>(&failure) != nullptr) busy = node;
      tell("{}", failure.what());
    }
  };
  for (const Url& node : nodes) {
    ask(node, nodes.size() == 1 ? WhenBusy::kWait : WhenBusy::kFail);
    if (best && !best->may_be_behind && best->epochs_missing == 0) return std::move(*best);
  }
  if (busy) {
    tell("waiting for {}, which can take five minutes", *busy);
    ask(*busy, WhenBusy::kWait);
  }
  if (!best) throw Error("none of the {} nodes has the answer", nodes.size());
  return std::move(*best);
}

// The targets of all the list's pages. They name its epoch by number, since a newer may be sealed meanwhile.
std::vector<std::string> pages_of(const NodesSheet& first, HistoryOptions options, const std::string& path) {
  const Json pages = first.sheet.value("pages", Json(1U));
  if (pages == 1) return {path + query_text(options)};
  const Json epoch = first.sheet.value("epoch", Json());
  if (!epoch.is_number_unsigned() || !pages.is_number_unsigned() || pages == 0 || pages > kMostPages) {
    throw Error("{} did not answer as a Driftway Audit node does", first.node);
  }
  std::vector<std::string> targets;
  while (targets.size() < pages.get<std::size_t>()) {
    options.query["page"] = std::to_string(targets.size() + 1);
    targets.push_back("/v1/epochs/" + epoch.dump() + path.substr(path.rfind('/')) + query_text(options));
  }
  return targets;
}

std::string aligned_text(const Json& rows) {
  std::vector<std::vector<std::string>> lines(1);
  for (const auto& field : rows.front().items()) lines.front().push_back(field.key());
  for (const Json& row : rows) {
    lines.emplace_back();
    for (const Json& cell : row) {
      lines.back().push_back(cell.is_null() ? "-" : cell_text(cell));
    }
  }
  std::vector<std::size_t> widths(lines.front().size());
  for (const std::vector<std::string>& line : lines) {
    for (std::size_t column = 0; column + 1 < widths.size(); ++column) {
      widths[column] = std::max(widths[column], line[column].size() + 2);
    }
  }
  std::string text;
  for (const std::vector<std::string>& line : lines) {
    for (std::size_t column = 0; column < widths.size(); ++column)
      text += fmt::format("{:{}}", line[column], widths[column]);
    text += '\n';
  }
  return text;
}

// As " (3, 7 to 9)". Earlier releases do not say which they are.
std::string missing_in(const Json& sheet) {
  std::vector<std::string> runs;
  for (const Json& run : sheet.value("missing", Json::array())) {
    if (!run.is_array() || run.size() != 2 || !run[0].is_number_unsigned() || !run[1].is_number_unsigned()) return "";
    runs.push_back(run[0] == run[1] ? run[0].dump() : run[0].dump() + " to " + run[1].dump());
  }
  return runs.empty() ? "" : fmt::format(" ({})", fmt::join(runs, ", "));
}

// What the rows themselves do not say.
std::string scope_of(const NodesSheet& found) {
  const Json& sheet = found.sheet;
  const auto field = [&](const char* name) { return sheet.value(name, Json()).dump(-1, ' ', true); };
  const std::size_t rows = sheet["rows"].size();
  std::string text = fmt::format("{} row{} for ", rows, rows == 1 ? "" : "s");
  if (sheet.contains("epoch")) return text + "epoch " + field("epoch");
  if (sheet.value("first_epoch", Json()) > sheet.value("last_epoch", Json())) return "no epoch closed in that period";
  if (sheet.contains("first_closed_at") && field("first_epoch") == field("last_epoch")) {
    return fmt::format("both ends are the verdict of epoch {}: leave out --from to see what it changed",
                       field("last_epoch"));
  }
  text += fmt::format("epoch {} to {}", field("first_epoch"), field("last_epoch"));
  if (found.epochs_missing == 0) return text;
  // In a stall the newest epochs do not exist, so no archive has them.
  return fmt::format("{}, but {} cannot answer for {} of those epochs{}{}", text, found.node, found.epochs_missing,
                     missing_in(sheet), found.is_behind ? "" : ": an archive node may");
}

}  // namespace

ListedEpochs epochs_in_period(const HistoryOptions& options) {
  const HistoryOptions period{.query = {{"from", options.query.at("from")}, {"to", options.query.at("to")}}};
  const NodesSheet found = fullest_sheet(options.asked, "/v1/history/epochs.json" + query_text(period));
  ListedEpochs listed;
  for (const Json& row : found.sheet["rows"]) {
    const Json epoch = row.value("epoch", Json());
    if (!epoch.is_number_unsigned() || epoch > UINT32_MAX ||
        (!listed.epochs.empty() && epoch <= listed.epochs.back().value))
      throw Error("{} did not answer as a Driftway Audit node does", found.node);
    listed.epochs.push_back({epoch.get<std::uint32_t>()});
  }
  if (found.epochs_missing > 0) tell("{}", scope_of(found));
  // A period that runs until now may end with an epoch that the node has only just sealed.
  const Json last = found.sheet.value("last_epoch", Json());
  const bool lacks_only_the_newest = options.query.at("to").empty() &&
                                     found.sheet.value("missing", Json()) == Json::array({Json::array({last, last})});
  listed.is_whole = !found.is_behind && (found.epochs_missing == 0 || lacks_only_the_newest);
  return listed;
}

void print_sheet(const HistoryOptions& options, const std::string& asked_path) {
  NodesSheet found = fullest_sheet(options.asked, asked_path + ".json" + query_text(options));
  const std::string path = found.is_behind ? client::held_path(asked_path) : asked_path;
  for (const std::string& target : pages_of(found, options, path + ".json") | std::views::drop(1)) {
    Json& rows = found.sheet["rows"];
    for (NodesSheet page = sheet_from(options.asked.egress(), found.node, target); Json & row : page.sheet["rows"]) {
      rows.push_back(std::move(row));
      if (rows.back().size() != rows.front().size()) throw Error("the pages from {} do not fit together", found.node);
    }
  }
  HttpClient node(options.asked.egress(), found.node, kDefaultSourcePatience, WhenBusy::kWait);
  if (!options.epoch.empty() && options.epoch != "latest") AskedNodes::mark_if_orphan(node, found.sheet);
  if (options.format == "json") {
    found.sheet.erase("pages");
    write_output(found.sheet.dump(2, ' ', true) + "\n");
  } else if (options.format == "csv") {
    std::string text;
    for (const std::string& target : pages_of(found, options, path + ".csv")) {
      const std::string page = node.get(target).required();
      text += text.empty() ? page : page.substr(page.find('\n') + 1);
    }
    write_output(without_controls(std::move(text)));
  } else if (const Json& rows = found.sheet["rows"]; !rows.empty()) {
    write_output(without_controls(aligned_text(rows)));
  }
  if (!options.asked.checkpoint.empty()) tell("this is the word of the node at {}", found.node);
  tell("{}", scope_of(found));
  if (found.is_behind)
    throw Error("{} is behind, or the log has stalled, so this list lacks the newest epochs: ask another node",
                found.node);
}

}  // namespace driftway
