// Which relays the rule took as one group, and who disputes them.
#include <set>

#include "api/accounts.h"
#include "api/period.h"
#include "api/sheet.h"
#include "api/verdict_filter.h"

namespace driftway {
namespace {

// The heaviest first.
Json charges_against(RelayIndex member, const EpochAccounts& accounts) {
  constexpr std::array kNames{"dissent", "record", "too-fast", "odd"};
  std::vector<std::string_view> names;
  if (const std::optional<Explanation::Group> group = accounts.account_of(member).group) {
    for (const Explanation::Group::Charge charge : group->charges)
      names.emplace_back(kNames.at(std::to_underlying(charge)));
  }
  return names.empty() ? Json() : Json(fmt::to_string(fmt::join(names, " ")));
}

// Only the rows of one page are made. The others are counted.
struct PageOfGroups {
  std::size_t number = 1;
  std::size_t rows_a_page = 0;
  std::size_t rows_seen = 0;

  bool has_next_row() { return rows_seen++ / rows_a_page + 1 == number; }
  std::size_t pages() const { return rows_seen == 0 ? 1 : (rows_seen - 1) / rows_a_page + 1; }
};

void add_rows_of(const WholeGroup& group, std::size_t number, const client::CountryList& countries,
                 const EpochAccounts& accounts, PageOfGroups& page, Sheet& sheet) {
  const Verdict& verdict = accounts.verdict();
  const auto is_asked = [&](RelayIndex relay) { return is_among(countries, verdict.relays[relay.value].claim); };
  std::set<RelayIndex> members;
  std::set<RelayIndex> dissenters;
  std::set<RelayIndex> objectors;
  for (const WholeGroup::Side& side : group.sides) {
    if (std::ranges::none_of(side.members, is_asked)) continue;
    std::ranges::copy_if(side.members, std::inserter(members, members.end()), is_asked);
    dissenters.insert(side.dissenters.begin(), side.dissenters.end());
    objectors.insert(side.objectors.begin(), side.objectors.end());
  }
  if (members.empty()) return;
  const Json charges = charges_against(*members.begin(), accounts);
  const char* outcome = group.anchor ? "anchor" : group.refused ? "refused" : "stands";
  const auto add = [&](const char* role, const std::set<RelayIndex>& relays) {
    for (const RelayIndex relay : relays) {
      if (!page.has_next_row()) continue;
      const Audited& audited = verdict.relays[relay.value];
      const Finding& finding = verdict.findings[relay.value];
      sheet.rows.push_back({number, group.size, outcome, charges, role, audited.id});
      append_mark(sheet.rows.back(), history::Mark{audited.claim, finding.status, finding.reason, finding.basis});
    }
  };
  add("member", members);
  add("dissenter", dissenters);
  add("objector", objectors);
}

Sheet groups_sheet(const Call& call) {
  const client::CountryList countries = countries_asked(call);
  const Epoch epoch = call.epoch();
  const bool is_complete = decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement.complete;
  Sheet sheet{{{"epoch", epoch}, {"complete", is_complete}, {"behind", asks_for_outdated_held(call)}, {"pages", 1}},
              {"group", "size", "outcome", "charges", "role", "id", "claimed_country", "claimed_lat", "claimed_lon",
               "status", "reason", "basis"}};
  if (!is_complete) return sheet;
  const std::shared_ptr<const EpochAccounts> taken = accounts_of(call, epoch);
  const EpochAccounts& accounts = *taken;
  const std::optional<std::vector<WholeGroup>>& groups = accounts.groups();
  if (!groups) throw HttpError(HttpStatus::kNotFound, "epoch", "groups are listed only from version 3 of the rules on");
  const std::vector<RelayIndex> asked = relays_asked(call, accounts);
  const auto has_one_asked = [&](const WholeGroup::Side& side) {
    return std::ranges::any_of(std::array{&side.members, &side.dissenters, &side.objectors}, [&](const auto* relays) {
      return std::ranges::find_first_of(*relays, asked) != relays->end();
    });
  };
  const bool is_paged = call.parameters.contains("page");
  PageOfGroups page{is_paged ? call.number("page") : 1,
                    call.parameters.contains("per_page") ? call.number("per_page") : kMostPublicRows};
  if (page.rows_a_page == 0 || page.rows_a_page > kMostPublicRows) {
    throw HttpError(HttpStatus::kBadRequest, "per_page", "it must be from 1 to {}", kMostPublicRows);
  }
  if (!is_paged && call.audience == Audience::kLocal) page.rows_a_page = SIZE_MAX;
  for (std::size_t number = 1; const WholeGroup& group : *groups) {
    if (asked.empty() || std::ranges::any_of(group.sides, has_one_asked)) {
      add_rows_of(group, number, countries, accounts, page, sheet);
    }
    ++number;
  }
  if (page.number == 0 || page.number > page.pages()) {
    throw HttpError(HttpStatus::kNotFound, "page", "the pages are 1 to {}", page.pages());
  }
  if (!is_paged && page.pages() > 1) {
    throw HttpError(HttpStatus::kBadRequest, "page", "the list has over {} rows: ask for each `page` from 1 to {}",
                    page.rows_a_page, page.pages());
  }
  sheet.about["pages"] = page.pages();
  return sheet;
}

}  // namespace

void add_group_routes(Routes& routes) {
  add_sheet_routes(routes, "/v1/epochs/{epoch}/groups", groups_sheet, {"relay", "country", "page", "per_page"});
}

}  // namespace driftway
