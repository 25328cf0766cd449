// A list of like things, which is served both as CSV and as JSON.
#pragma once

#include "api/route.h"
#include "http/json.h"

namespace driftway {

inline constexpr std::size_t kMostPublicRows = 40'000;  // The widest then fit the cache.

struct Sheet {
  Json about = Json::object();  // Of the whole list. CSV has only what is lacking, in headers.
  std::vector<std::string_view> columns;
  std::vector<std::vector<Json>> rows;  // Text, numbers or null, in step with the columns.
};

// Throws HttpError if a stranger may not have so many rows. Call it while a list grows that could get very long.
void check_length(const Call& call, std::size_t rows);

// As six cells: the claim's country, latitude and longitude, and the status, reason and basis.
void append_mark(std::vector<Json>& row, const std::variant<history::Mark, history::Blank>& said);

// Adds `path` with ".csv" and with ".json". Answers are rationed, and kept only briefly, since a node's history grows.
void add_sheet_routes(Routes& routes, const std::string& path, const std::function<Sheet(const Call&)>& make,
                      const std::vector<std::string_view>& query = {});

}  // namespace driftway
