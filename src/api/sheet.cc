#include "api/sheet.h"

#include "api/period.h"
#include "api/verdict_text.h"
#include "files/csv_writer.h"

namespace driftway {
namespace {

HttpResponse sheet_as_csv(const Call& /*call*/, const Sheet& sheet) {
  CsvWriter csv;
  csv.row(sheet.columns);
  for (const std::vector<Json>& row : sheet.rows) {
    for (const Json& cell : row) csv.cell(cell_text(cell));
    csv.end_row();
  }
  HttpResponse response = response_of("text/csv; charset=utf-8", csv.take());
  for (const auto& [field, header] :
       {std::pair("epochs_missing", "Driftway-Epochs-Missing"), std::pair("behind", "Driftway-Behind")}) {
    if (sheet.about.contains(field)) response.headers.set(header, sheet.about[field].dump());
  }
  return response;
}

// Row by row, since one tree of them all would take ten times the memory of its text.
HttpResponse sheet_as_json(const Call& call, const Sheet& sheet) {
  Json head{{"network", call.sources.network->id}};
  head.update(sheet.about);
  std::string text = json_text(head);
  text.replace(text.rfind('}'), std::string::npos, R"(,"rows":[)");
  Json object;
  for (const std::vector<Json>& row : sheet.rows) {
    for (std::size_t column = 0; column < sheet.columns.size(); ++column)
      object[sheet.columns[column]] = row.at(column);
    text.append(&row == sheet.rows.data() ? "" : ",").append(json_text(object));
  }
  return response_of(kJsonType, text + "]}\n");
}

}  // namespace

void check_length(const Call& call, std::size_t rows) {
  if (rows <= kMostPublicRows || call.audience == Audience::kLocal) return;
  throw HttpError(HttpStatus::kBadRequest, "query",
                  "the list has over {} rows: ask for one country, or for fewer epochs", kMostPublicRows);
}

void append_mark(std::vector<Json>& row, const std::variant<history::Mark, history::Blank>& said) {
  if (const auto* mark = std::get_if<history::Mark>(&said)) {
    const auto& [country, position] = mark->claim;
    row.insert(row.end(), {country.text(), degrees(position.latitude_tenths), degrees(position.longitude_tenths),
                           to_string(mark->status), to_string(mark->reason), basis_or_null(mark->basis)});
  } else {
    row.insert(row.end(), {nullptr, nullptr, nullptr, to_string(std::get<history::Blank>(said)), nullptr, nullptr});
  }
}

void add_sheet_routes(Routes& routes, const std::string& path, const std::function<Sheet(const Call&)>& make,
                      const std::vector<std::string_view>& query) {
  for (const auto& form : {std::pair(".csv", &sheet_as_csv), std::pair(".json", &sheet_as_json)}) {
    const auto handle = [make, as_text = form.second](const Call& call) {
      // What "latest" means and what the history holds are part of the name, so nothing stale is served.
      const std::string name = fmt::format(
          "{} {} {} {} {} {}", call.request.target, call.view.epoch.value, end_of_any_log(call).value,
          call.view.caught_up, call.view.last_complete.value_or(Epoch{}).value, call.sources.history->revision());
      return call.cached(name, false, [&] {
        const Sheet sheet = make(call);
        check_length(call, sheet.rows.size());
        return call.brief_if_numbered(as_text(call, sheet));
      });
    };
    routes.push_back({"GET", path + form.first, Audience::kPublic, handle, query});
  }
}

}  // namespace driftway
