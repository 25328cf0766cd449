// What each relay reported about each partner. As text that is many times the block, so a large epoch comes in pages.
#include "api/accounts.h"
#include "api/period.h"
#include "api/sheet.h"
#include "api/verdict_filter.h"

namespace driftway {
namespace {

constexpr std::size_t kRelaysAPage = kMostPublicRows / (2 * kMostPartners);

std::vector<RelayIndex> ends_asked(const Call& call, const client::CountryList& countries,
                                   const EpochAccounts& accounts) {
  const std::vector<RelayIndex> named = relays_asked(call, accounts);
  std::vector<RelayIndex> ends;
  for (RelayIndex relay; const Audited& audited : accounts.verdict().relays) {
    if (is_among(countries, audited.claim) && (named.empty() || std::ranges::binary_search(named, relay))) {
      ends.push_back(relay);
    }
    ++relay.value;
  }
  return ends;
}

void add_round_trip(const Audited& from, const Audited& to, RoundTrip trip, Kilometres away, Sheet& sheet) {
  if (!trip.asked()) return;
  const Json time = trip.answered() ? Json(static_cast<double>(trip.time().count()) / 1000) : Json();
  sheet.rows.push_back(
      {from.id, to.id, time, away, from.claim.country.text(), to.claim.country.text(), sheet.about.at("epoch")});
}

Sheet round_trips_sheet(const Call& call) {
  const client::CountryList countries = countries_asked(call);
  const Epoch epoch = call.epoch();
  if (!decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement.complete) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "epoch {} is incomplete: `history round-trips` reads its block",
                    epoch.value);
  }
  const std::shared_ptr<const EpochAccounts> accounts = accounts_of(call, epoch);
  const std::vector<RelayIndex> all = ends_asked(call, countries, *accounts);
  const std::size_t pages = std::max<std::size_t>((all.size() + kRelaysAPage - 1) / kRelaysAPage, 1);
  std::span ends(all);
  if (call.parameters.contains("page")) {
    const std::size_t page = call.number("page");
    if (page == 0 || page > pages) throw HttpError(HttpStatus::kNotFound, "page", "the pages are 1 to {}", pages);
    ends = ends.subspan((page - 1) * kRelaysAPage);
    ends = ends.first(std::min(ends.size(), kRelaysAPage));
  }
  const auto id_of = [&](RelayIndex relay) -> auto& { return accounts->verdict().relays[relay.value].id; };
  Sheet sheet{{{"epoch", epoch}, {"behind", asks_for_outdated_held(call)}, {"pages", pages}},
              {"from", "to", "rtt_ms", "distance_km", "from_country", "to_country", "epoch"}};
  for (const RelayIndex end : ends) {
    const Account account = accounts->account_of(end);
    for (const Testimony& each : account.testimonies) {
      add_round_trip(account.relay, each.partner, each.told, each.distance, sheet);
      if (std::ranges::binary_search(all, each.partner.id, {}, id_of)) continue;  // Its own rows have the way back.
      add_round_trip(each.partner, account.relay, each.heard, each.distance, sheet);
    }
    if (sheet.rows.size() > kMostPublicRows) {
      throw HttpError(HttpStatus::kBadRequest, "page", "the list has over {} rows: ask for each `page` from 1 to {}",
                      kMostPublicRows, pages);
    }
  }
  std::ranges::sort(sheet.rows, {}, [](const std::vector<Json>& row) {
    return std::tie(row[0].get_ref<const std::string&>(), row[1].get_ref<const std::string&>());
  });
  return sheet;
}

}  // namespace

void add_round_trip_routes(Routes& routes) {
  add_sheet_routes(routes, "/v1/epochs/{epoch}/round-trips", round_trips_sheet, {"relay", "country", "page"});
}

}  // namespace driftway
