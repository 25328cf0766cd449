#include "watch/watched.h"

#include "base/quoted_text.h"
#include "config/fleet.h"
#include "roster/entry.h"

namespace driftway::watch {
namespace {

std::string checked_id(std::string_view id) {
  const auto is_printable = [](char letter) { return letter >= ' ' && letter <= '~'; };
  if (id.empty() || id.size() > kLongestId || !std::ranges::all_of(id, is_printable)) {
    throw Invalid("{} is no relay's id, which has 1 to {} characters of printable ASCII", quoted_text(id), kLongestId);
  }
  return std::string(id);
}

}  // namespace

Watched read_watched(std::span<const std::string> ids, const std::filesystem::path& fleet) {
  Watched watched;
  if (!fleet.empty()) {
    read_csv(fleet, {.required = {"id"}, .optional = {"machine"}}, [&](const CsvRow& row) {
      const std::string machine = row.has_column("machine") ? checked_machine_name(row.text("machine")) : "";
      if (!watched.emplace(checked_id(row.text("id")), machine).second) {
        throw Invalid("id {} appears twice", quoted_text(row.text("id")));
      }
    });
    if (watched.empty()) throw Error("{} lists no relay", fleet.string());
  }
  for (const std::string& id : ids) watched.emplace(checked_id(id), "");
  return watched;
}

}  // namespace driftway::watch
