#include "cli/clients/listing.h"

#include <deque>
#include <ranges>

#include "api/verdict_text.h"
#include "cli/clients/commands.h"
#include "files/csv_writer.h"
#include "files/tor_signatures.h"
#include "files/utc_time.h"
#include "geo/zone_map.h"
#include "roster/entry.h"

namespace driftway {
namespace {

using Routers = std::vector<const TorRouter*>;

constexpr std::size_t kMostCountriesTold = 12;
constexpr std::string_view kTorrcMark = "# Written by driftway-audit fetch.";
constexpr std::size_t kMarkHashBytes = 16;  // With kMarkStart, as long as a fingerprint.

std::string evidence_text(const client::Assurance& assurance) {
  std::string others = "No other country remains possible";
  if (assurance.anywhere) {
    others = "For some, no other country is ruled out";
  } else if (assurance.others.size() > kMostCountriesTold) {
    others = fmt::format("For some, the column `countries` leaves others possible: {} in all", assurance.others.size());
  } else if (!assurance.others.empty()) {
    others = fmt::format("Also possible: {}", fmt::join(std::views::transform(assurance.others, &Country::text), ", "));
  }
  if (assurance.basis == Basis::kNone)
    return "Some stand only with their group or on their record, with no proof of their own. " + others;
  return fmt::format("Each is within {} km of its claim, {}. {}", assurance.within_km,
                     assurance.basis == Basis::kProven        ? "and a random jury proves it within 1000 km"
                     : assurance.basis == Basis::kOtherPlaces ? "as other places prove"
                                                              : "though it may be only its own town that says so",
                     others);
}

void tell_countries(const Verdict& whole, const client::Choice& choice, const Verdict& chosen,
                    const client::Filter& filter) {
  std::vector<std::string_view> unclaimed;
  for (const Country& country : filter.claimed) {
    const auto claims = [&](const Audited& relay) { return counts_under(relay.claim.country, country); };
    const auto claiming = std::ranges::count_if(whole.relays, claims);
    if (claiming == 0) {
      unclaimed.push_back(country.text());
      continue;
    }
    const std::string removed = choice.account(country);
    const client::Assurance assurance = client::assurance_of(chosen, country);
    tell("{}: {} claimed, {} verified, {} chosen{}{}", country_name(country), claiming,
         client::assurance_of(whole, country).relays, std::ranges::count_if(chosen.relays, claims),
         removed.empty() ? "" : "; " + removed, assurance.relays == 0 ? "" : ". " + evidence_text(assurance));
  }
  if (!unclaimed.empty()) tell("no relay claims {}", fmt::join(unclaimed, ", "));
}

// The columns that follow the verdict's own, for one row.
std::vector<std::pair<std::string, std::string>> more_cells(const TorRouter* router, std::string_view expiry) {
  std::vector<std::pair<std::string, std::string>> cells;
  if (router != nullptr) {
    cells = {{"fingerprint", router->fingerprint},
             {"nickname", router->nickname},
             {"flags", fmt::to_string(fmt::join(router->flags, " "))},
             {"bandwidth", std::to_string(router->bandwidth)}};
  }
  if (!expiry.empty()) cells.emplace_back("valid_until", expiry);
  return cells;
}

// An id has no line break, so each row is one line.
std::string csv_with(std::string_view csv, const Routers& routers, std::string_view expiry) {
  std::string joined;
  for (std::size_t line = 0; !csv.empty(); ++line) {
    const auto cells = more_cells(routers.empty() ? nullptr : routers[std::max(line, 1UZ) - 1], expiry);
    CsvWriter more;
    line == 0 ? more.row(std::views::keys(cells)) : more.row(std::views::values(cells));
    joined += fmt::format("{},{}", csv.substr(0, csv.find('\n')), more.take());
    csv.remove_prefix(csv.find('\n') + 1);
  }
  return joined;
}

std::string json_with(std::string text, const Routers& routers, std::string_view expiry) {
  if (!expiry.empty()) text.insert(1, fmt::format(R"("valid_until":"{}",)", expiry));
  if (routers.empty()) return text;
  Json document = Json::parse(text);
  for (std::size_t row = 0; row < routers.size(); ++row) {
    const TorRouter& router = *routers[row];
    Json& relay = document.contains("features") ? document["features"][row]["properties"] : document["relays"][row];
    relay.update({{"fingerprint", router.fingerprint},
                  {"nickname", router.nickname},
                  {"flags", router.flags},
                  {"bandwidth", router.bandwidth}});
  }
  return json_text(document) + "\n";
}

// In any format but the torrc. Among ids the expiry looks like one more, but is too long to be any relay's.
std::string listed_as(const ListOptions& options, const Verdict& chosen, const Routers& routers, WallTime valid_until) {
  const std::string expiry = options.out.empty() ? "" : utc_text(valid_until);
  if (options.format == "ids") {
    std::string ids = fmt::format("{}\n", fmt::join(std::views::transform(chosen.relays, &Audited::id), "\n"));
    if (expiry.empty() || valid_until == WallTime{}) return ids;
    return fmt::format("{}{:#>{}}\n", ids, "valid_until=" + expiry, kLongestId + 1);
  }
  std::string text = verdict_as(options.format, chosen);
  if (routers.empty() && expiry.empty()) return text;
  return options.format == "csv" ? csv_with(text, routers, expiry) : json_with(std::move(text), routers, expiry);
}

std::string closing_torrc(const ListOptions& options, std::string_view comment) {
  return fmt::format("{} {}\n# Only `fetch --follow --out` opens this hop, through Tor's control port.\n{}{}",
                     kTorrcMark, comment, options.is_behind_tor ? fmt::format("{} 1\n", kHoldsStreams) : "",
                     client::torrc_of(options.closing_settings()));
}

}  // namespace

std::filesystem::path ListOptions::certificates() const {
  return consensus.empty() ? consensus : tor_certificates_of(consensus);
}

client::Selection ListOptions::selection() const {
  client::Settings settings = filter_settings;
  if (!groups.empty()) settings.emplace_back("groups", groups);
  if (!consensus.empty()) settings.emplace_back("consensus", consensus);
  if (!hop.empty() && (!consensus.empty() || is_torrc())) settings.emplace_back("hop", hop);
  return {settings, client::Spelling::kOption, is_torrc()};
}

RelayList ListOptions::list(const client::Snapshot& snapshot, const client::Selection& parsed, WallTime now,
                            const TorView* tor) const {
  const Verdict& whole = snapshot.verdict;
  auto [choice, joined, routers] = client::Selected(whole, parsed, now);
  if (joined && !joined->skipped.empty()) {
    tell("skipped {} of its routers; first {}", joined->skipped.size(), joined->skipped[0]);
  }
  if (joined && joined->is_unchecked) tell("{}", kUncheckedConsensus);
  RelayList list{.epoch = whole.epoch, .valid_until = snapshot.statement.valid_until};
  if (joined) list.valid_until = std::min(list.valid_until, client::usable_until(*joined));
  if (tor != nullptr) {
    client::TorFilter filter = parsed.tor;
    filter.is_dialled_over_ipv6 = tor->dials_ipv6 && filter.hop == client::Hop::kEntry;
    routers = client::join_consensus(choice, whole, tor->consensus, filter, now);
    list.valid_until = std::min(list.valid_until, client::usable_until(tor->consensus));
  }
  const Verdict chosen = choice.chosen();
  tell("epoch {}, closed {}, valid until {}: {} of {} enrolled relays match; the directory has {}", whole.epoch.value,
       utc_text(whole.closed_at), utc_text(snapshot.statement.valid_until), chosen.relays.size(), whole.enrolled,
       whole.directory_size);
  tell_countries(whole, choice, chosen, parsed.filter);
  choice.require_enough();
  if (const std::string removed = choice.account(); !removed.empty()) tell("the filters {}", removed);
  list.relays = chosen.relays.size();
  if (!is_torrc()) {
    list.text = listed_as(*this, chosen, routers, list.valid_until);
    return list;
  }

  const std::string comment = fmt::format("Epoch {}, valid until {}.", whole.epoch.value, utc_text(list.valid_until));
  list.text = closing_torrc(*this, follows ? comment : "By itself, this allows none.");
  if (tor == nullptr) return list;
  list.settings = client::tor_settings(torrc_hop(), routers, {vanguard_secret, chosen.closed_at});
  for (const TorRouter* router : routers) list.routers.insert(router->fingerprint);
  return list;
}

RelayList ListOptions::refusal(std::string cause) const {
  const Verdict nobody = client::nobody();
  std::deque<TorRouter> absent;
  Routers routers;
  for (const Audited& relay : nobody.relays) {
    if (!consensus.empty()) routers.push_back(&absent.emplace_back("nobody", relay.id));
  }
  return {.text = is_torrc() ? closing_torrc(*this, "It could choose no relay, so this allows none.")
                             : listed_as(*this, nobody, routers, WallTime{}),
          .refusal = std::move(cause)};
}

client::TorSettings ListOptions::closing_settings() const {
  client::TorSettings settings = client::tor_settings(torrc_hop());
  if (!out.empty()) settings.back().second += "," + mark();
  return settings;
}

std::string ListOptions::mark() const {
  const std::string named =
      fmt::format("{} {}", is_behind_tor, std::filesystem::absolute(out).lexically_normal().string());
  const Digest digest = hash_bytes("torrc mark", bytes_of(named));
  return kMarkStart + to_hex(std::span(digest.bytes).first<kMarkHashBytes>());
}

}  // namespace driftway
