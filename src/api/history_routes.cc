// What a node remembers of past verdicts, and the alarms that it has computed.
#include "api/period.h"
#include "api/sheet.h"
#include "api/verdict_filter.h"
#include "api/verdict_text.h"
#include "base/quoted_text.h"
#include "explain/relay_lookup.h"
#include "files/relay_name.h"
#include "files/utc_time.h"
#include "http/client/url_text.h"

namespace driftway {
namespace history {
namespace {

// `known` are the notes of the epochs that the sheet answers for.
Json about(const Period& period, std::span<const EpochNote> known) {
  const EpochRange epochs = period.epochs();
  Json missing = Json::array();
  Epoch next = epochs.first;
  const auto miss_up_to = [&](Epoch end) {
    if (next < end) missing.push_back(Json::array({next, end - 1}));
  };
  for (const EpochNote& note : known) {
    miss_up_to(note.epoch);
    next = note.epoch + 1;
  }
  miss_up_to(epochs.end);
  return {{"first_epoch", epochs.first},
          {"last_epoch", epochs.end - 1},
          {"epochs_missing", epochs.end.value - epochs.first.value - known.size()},
          {"missing", missing},
          {"behind", period.is_behind()}};
}

// For a name of which the period has no trace. It may be an address, or a mistake.
std::string id_in_roster(const Call& call, const std::string& name) {
  const std::shared_ptr<const State> state = state_of(call.view.epoch, call.sources.archive, call.view.context.lock());
  if (!state) call.missing(call.view.epoch, "state");
  const Roster& roster = state->roster;
  const std::vector<RelayIndex> relays = relays_called(roster, name);
  if (relays.empty()) {
    throw HttpError(HttpStatus::kNotFound, "relay",
                    "no relay has the id or address {}, and this node knows of none that had that id in the period",
                    quoted_text(name));
  }
  const std::string& id = roster[relays.front().value].id();
  if (relays.size() == 1) return id;
  throw HttpError(HttpStatus::kBadRequest, "relay", "{} relays have that address: give the id of one, such as {}",
                  relays.size(), quoted_text(id));
}

Sheet relay_sheet(const Call& call) {
  const std::string name = url_unescaped(call.text("relay"));
  const Period period(call);
  const EpochRange asked = period.epochs();
  std::string id;
  std::vector<Stretch> stretches;
  const auto has_trace = [&](const std::string& tried) {
    id = tried;
    stretches = call.sources.history->stretches(id, asked);
    return std::ranges::any_of(stretches, [](const Stretch& each) { return std::holds_alternative<Mark>(each.said); });
  };
  if (std::ranges::none_of(ids_meant_by(name), has_trace)) has_trace(id_in_roster(call, name));
  const std::vector<EpochNote> notes = call.sources.history->notes(asked);
  const auto close_of = [&](Epoch epoch) {
    const auto note = std::ranges::lower_bound(notes, epoch, {}, &EpochNote::epoch);
    const bool has_closed = note != notes.end() && note->epoch == epoch && !call.sources.history->is_skipped(epoch);
    return has_closed ? Json(utc_text(note->closed_at)) : Json();
  };
  Sheet sheet{about(period, notes),
              {"first_epoch", "last_epoch", "first_closed_at", "last_closed_at", "claimed_country", "claimed_lat",
               "claimed_lon", "status", "reason", "basis"}};
  sheet.about["id"] = id;
  for (const auto& [epochs, said] : stretches) {
    sheet.rows.push_back({epochs.first, epochs.end - 1, close_of(epochs.first), close_of(epochs.end - 1)});
    append_mark(sheet.rows.back(), said);
  }
  return sheet;
}

// The alarms of those countries, with only the relays whose claims they cover.
std::vector<Alarm> among(const client::CountryList& countries, std::vector<Alarm> alarms) {
  for (Alarm& alarm : alarms) {
    std::erase_if(alarm.relays, [&](const Alarm::Listed& relay) {
      return !is_among(countries, Claim{alarm.country, relay.claimed});
    });
  }
  std::erase_if(alarms, [](const Alarm& alarm) { return alarm.relays.empty(); });
  return alarms;
}

// For an epoch that has been examined. Its relays are read only if a territory is left out. If they were lost, the
// note must do.
std::vector<AlarmNote> alarms_among(const Call& call, const client::CountryList& countries, const EpochNote& note) {
  std::vector<AlarmNote> found = note.alarms.value();
  std::erase_if(found, [&](const AlarmNote& alarm) { return !is_among(countries, alarm.country); });
  if (found.empty() || countries.left_out().empty()) return found;
  std::vector<Alarm> alarms = call.sources.history->alarms(note.epoch);
  if (alarms.size() < note.alarms->size()) return found;
  found.clear();
  for (const Alarm& alarm : among(countries, std::move(alarms))) {
    found.push_back({alarm.country, alarm.signs(), static_cast<std::uint32_t>(alarm.relays.size())});
  }
  return found;
}

Sheet epochs_sheet(const Call& call) {
  const client::CountryList countries = countries_asked(call);
  const Period period(call);
  const EpochRange asked = period.epochs();
  const std::vector<EpochNote> notes = call.sources.history->notes(asked);
  Sheet sheet{
      about(period, notes),
      {"epoch", "closed_at", "state", "relays", "verified", "by_other_places", "unverified", "rejected", "alarms"}};
  for (auto next = notes.begin(); const auto& [verified, by_other_places, unverified, rejected] :
                                  call.sources.history->tallies(countries.places(), notes, countries.left_out())) {
    const EpochNote& note = *next++;
    if (!period.fits_date_of(note.epoch) || call.sources.history->is_skipped(note.epoch)) continue;
    const auto count = [&](std::uint32_t relays) { return note.complete ? Json(relays) : Json(); };
    sheet.rows.push_back({note.epoch, utc_text(note.closed_at), note.complete ? "complete" : "incomplete",
                          count(verified + unverified + rejected), count(verified), count(by_other_places),
                          count(unverified), count(rejected),
                          note.alarms ? Json(alarms_among(call, countries, note).size()) : Json()});
  }
  return sheet;
}

Sheet changes_sheet(const Call& call) {
  const client::CountryList countries = countries_asked(call);
  const Period period(call);
  const auto [first, last] = period.ends();
  Sheet sheet{{{"first_epoch", first.epoch},
               {"last_epoch", last.epoch},
               {"first_closed_at", utc_text(first.closed_at)},
               {"last_closed_at", utc_text(last.closed_at)},
               {"behind", period.is_behind()}},
              {"change", "id", "old_country", "old_lat", "old_lon", "old_status", "old_reason", "old_basis",
               "claimed_country", "claimed_lat", "claimed_lon", "status", "reason", "basis"}};
  const std::vector<Roll> rolls = call.sources.history->rolls(std::array{first.epoch, last.epoch});
  const auto claims_it = [&](const std::optional<Mark>& mark) { return mark && is_among(countries, mark->claim); };
  for (const auto& [kind, id, before, after] : changes_between(rolls[0], rolls[1])) {
    if (!claims_it(before) && !claims_it(after)) continue;
    sheet.rows.push_back({to_string(kind), id});
    check_length(call, sheet.rows.size());
    for (const std::optional<Mark>& mark : {before, after}) {
      append_mark(sheet.rows.back(), mark ? std::variant<Mark, Blank>(*mark) : Blank::kNotEnrolled);
    }
  }
  return sheet;
}

Sheet alarms_sheet(const Call& call) {
  const client::CountryList countries = countries_asked(call);
  const Period period(call);
  const EpochRange asked = period.epochs();
  Sheet sheet{.columns = {"epoch", "closed_at", "claimed_country", "signs", "relays"}};
  std::vector<EpochNote> examined;
  for (const EpochNote& note : call.sources.history->notes(asked)) {
    if (note.alarms || call.sources.history->is_skipped(note.epoch)) examined.push_back(note);
    if (!note.alarms || !period.fits_date_of(note.epoch)) continue;
    for (const AlarmNote& alarm : alarms_among(call, countries, note)) {
      sheet.rows.push_back(
          {note.epoch, utc_text(note.closed_at), alarm.country.text(), alarm.signs.text(), alarm.relays});
    }
    check_length(call, sheet.rows.size());
  }
  sheet.about = about(period, examined);
  // A node that has skipped has the newest verdicts well before it can examine any.
  if (period.lacks_its_end_from(examined.empty() ? asked.first : examined.back().epoch + 1))
    sheet.about["behind"] = true;
  return sheet;
}

// An epoch is examined some seconds after its seal. Until then, the latest is still the one before.
Epoch examined_epoch(const Call& call) {
  const Epoch epoch = call.epoch();
  if (call.text("epoch") != "latest" || epoch == Epoch{0}) return epoch;
  std::vector<EpochNote> last_two = call.sources.history->notes({call.gaps().before(epoch), epoch + 1});
  std::erase_if(last_two, [](const EpochNote& note) { return !note.alarms || !note.complete; });
  return last_two.empty() ? epoch : last_two.back().epoch;
}

Sheet alarmed_relays_sheet(const Call& call) {
  const client::CountryList countries = countries_asked(call);
  const Epoch epoch = examined_epoch(call);
  const Statement statement = decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement;
  const std::optional<EpochNote> note = call.sources.history->note(epoch);
  const std::vector<Alarm> alarms = call.sources.history->alarms(epoch);
  if (call.skipped_by(epoch)) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "epoch {} is an orphan, and no node examines those", epoch.value);
  }
  if (statement.complete && (!note || !note->alarms)) {
    throw HttpError(HttpStatus::kNotFound, "epoch",
                    "this node has not examined epoch {}. It does so soon after it has that epoch and the {} before it",
                    epoch.value, kAlarmEpochs - 1);
  }
  if (note && note->alarms && alarms.size() < note->alarms->size()) call.missing(epoch, "alarms' relays");
  Sheet sheet{
      {{"epoch", epoch}, {"closed_at", utc_text(statement.closed_at)}, {"behind", asks_for_outdated_held(call)}},
      {"epoch", "id", "claimed_country", "claimed_lat", "claimed_lon", "signs"}};
  for (const Alarm& alarm : among(countries, alarms)) {
    for (const auto& [id, claimed, signs] : alarm.relays) {
      sheet.rows.push_back({epoch, id, alarm.country.text(), degrees(claimed.latitude_tenths),
                            degrees(claimed.longitude_tenths), signs.text()});
    }
  }
  return sheet;
}

}  // namespace
}  // namespace history

void add_history_routes(Routes& routes) {
  add_sheet_routes(routes, "/v1/history/relay", history::relay_sheet, {"relay", "from", "to"});
  add_sheet_routes(routes, "/v1/history/epochs", history::epochs_sheet, {"country", "from", "to"});
  add_sheet_routes(routes, "/v1/history/changes", history::changes_sheet, {"country", "from", "to"});
  add_sheet_routes(routes, "/v1/history/alarms", history::alarms_sheet, {"country", "from", "to"});
  add_sheet_routes(routes, "/v1/epochs/{epoch}/alarms", history::alarmed_relays_sheet, {"country"});
}

}  // namespace driftway
