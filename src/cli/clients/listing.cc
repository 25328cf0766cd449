#include "cli/clients/listing.h"

#include <deque>
#include <ranges>

#include "api/verdict_text.h"
#include "cli/clients/commands.h"
#include "client/system/tor_exclusions.h"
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

// A list must fit in one command to Tor. For each circuit, Tor also spends time on each pair of listed exits.
constexpr std::size_t kMostRoutersForTor = 20'000;
constexpr std::size_t kMostExitsForTor = 4'000;
constexpr std::size_t kRoomForOtherSettingsBytes = 10'000;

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
  for (const Country& country : filter.claimed.named()) {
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

// What a list has beyond the verdict's own fields.
struct Extras {
  Routers routers;  // Empty without a consensus. This and the next are by row.
  std::vector<double> weights;
  WallTime valid_until;
  std::optional<Seconds> expired_for;  // If the user allows that.

  Json of_list() const {
    Json fields = Json::object();
    fields["valid_until"] = utc_text(valid_until);
    if (expired_for) fields["expired_for_s"] = expired_for->count();
    return fields;
  }

  Json of_router(std::size_t row) const {
    if (routers.empty()) return Json::object();
    const TorRouter& router = *routers[row];
    return {{"fingerprint", router.fingerprint},
            {"nickname", router.nickname},
            {"flags", router.flags},
            {"bandwidth", router.bandwidth}};
  }
};

std::string cell_of(const Json& value) {
  if (value.is_array()) return fmt::to_string(fmt::join(value.get<std::vector<std::string>>(), " "));
  return value.is_string() ? value.get<std::string>() : value.dump();
}

// An id has no line break, so each row is one line.
std::string csv_with(std::string_view csv, const Extras& extras, const Json& of_list, bool is_printed) {
  std::string joined;
  for (std::size_t line = 0; !csv.empty(); ++line) {
    const std::size_t row = std::max(line, 1UZ) - 1;
    Json fields = extras.of_router(row);
    fields.update(of_list);
    fields["weight"] = extras.weights[row];
    if (is_printed) {  // It came there later, and a new column must be last.
      fields.erase("valid_until");
      fields["valid_until"] = of_list["valid_until"];
    }
    std::vector<std::string> cells;
    for (const auto& field : fields.items()) cells.push_back(line == 0 ? field.key() : cell_of(field.value()));
    CsvWriter more;
    more.row(cells);
    joined += fmt::format("{},{}", csv.substr(0, csv.find('\n')), more.take());
    csv.remove_prefix(csv.find('\n') + 1);
  }
  return joined;
}

// Each row is a line there too. They are joined as text, since a tree for each would cost more than the refresh.
std::string json_with(std::string_view text, const Extras& extras, const Json& of_list, std::string_view row_end) {
  const auto members = [](const Json& object) {
    const std::string whole = json_text(object);
    return whole.substr(1, whole.size() - 2);
  };
  std::string joined = "{" + members(of_list) + ",";
  std::size_t copied = 1;
  std::size_t line_end = text.find('\n');
  for (std::size_t row = 0; row < extras.weights.size(); ++row) {
    line_end = text.find('\n', line_end + 1);
    const std::size_t end =
        line_end - row_end.size() - std::string_view(row + 1 == extras.weights.size() ? "]}" : ",").size();
    Json fields = extras.of_router(row);
    fields["weight"] = extras.weights[row];
    joined.append(text.substr(copied, end - copied)).append(",").append(members(fields));
    copied = end;
  }
  return joined.append(text.substr(copied));
}

// In any format but the torrc. Among ids the expiry looks like one more, but is too long to be any relay's.
std::string listed_as(const ListOptions& options, const Verdict& chosen, const Extras& extras) {
  if (options.format == "ids") {
    std::string ids = fmt::format("{}\n", fmt::join(std::views::transform(chosen.relays, &Audited::id), "\n"));
    if (options.out.empty() || extras.valid_until == WallTime{}) return ids;
    return fmt::format("{}{:#>{}}\n", ids, "valid_until=" + utc_text(extras.valid_until), kLongestId + 1);
  }
  const std::string text = verdict_as(options.format, chosen);
  const Json of_list = extras.of_list();
  if (options.format == "csv") return csv_with(text, extras, of_list, options.out.empty());
  return json_with(text, extras, of_list, options.format == "json" ? "}" : "}}");
}

// Tor's command line could replace the exclusion that closes exits, and a saved list could come before it. So Tor also
// holds its programs' streams until a follower has looked. Its onion services do not need those.
std::string closing_torrc(const ListOptions& options, std::string_view comment) {
  const bool holds_streams = options.torrc_hop() == client::Hop::kExit && !options.out.empty();
  return fmt::format("{} {}\n# Only `fetch --follow --out` opens this hop, through Tor's control port.\n{}{}",
                     kTorrcMark, comment, holds_streams ? fmt::format("{} 1\n", kHoldsStreams) : "",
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
  RelayList list{.epoch = whole.epoch, .valid_until = snapshot.usable_until()};
  if (joined) list.valid_until = std::min(list.valid_until, client::usable_until(*joined));
  if (tor != nullptr) {
    client::TorFilter filter = parsed.tor;
    filter.is_dialled_over_ipv6 = tor->limits.dials_ipv6 && filter.hop == client::Hop::kEntry;
    filter.unused = tor->unused;
    filter.most_routers = filter.hop == client::Hop::kExit ? kMostExitsForTor : kMostRoutersForTor;
    routers = client::join_consensus(choice, whole, tor->consensus, filter, now);
    list.valid_until = std::min(list.valid_until, client::usable_until(tor->consensus));
  }
  const Verdict chosen = choice.chosen();
  tell("epoch {}, closed {}, valid until {}: {} of {} enrolled relays match{}", whole.epoch.value,
       utc_text(whole.closed_at), utc_text(snapshot.statement.valid_until), chosen.relays.size(), whole.enrolled,
       whole.directory_size == 0 ? "" : fmt::format("; the directory has {}", whole.directory_size));
  if (const Seconds age = snapshot.expired_for(now); age != Seconds{}) {
    tell("this list is from a verdict that expired {} s ago", age.count());
  }
  tell_countries(whole, choice, chosen, parsed.filter);
  choice.require_enough();
  if (const std::string removed = choice.account(); !removed.empty()) tell("the filters {}", removed);
  list.relays = chosen.relays.size();
  if (!is_torrc()) {
    const auto expired_for = allows_expired ? std::optional(snapshot.expired_for(now)) : std::nullopt;
    list.text = listed_as(*this, chosen, {routers, choice.weights(), list.valid_until, expired_for});
    return list;
  }

  const std::string comment = fmt::format("Epoch {}, valid until {}.", whole.epoch.value, utc_text(list.valid_until));
  list.text = closing_torrc(*this, follows ? comment : "By itself, this allows none.");
  if (tor == nullptr) return list;
  list.settings = client::tor_settings(torrc_hop(), routers, {vanguard_secret, chosen.closed_at});
  for (const TorRouter* router : routers) list.routers.insert(router->fingerprint);
  if (torrc_hop() == client::Hop::kExit) {
    const std::size_t taken =
        list.settings.back().second.size() + tor->limits.excluded_exits.size() + kRoomForOtherSettingsBytes;
    list.other_exits = client::excluding_all_exits_but(
        routers, tor->consensus, TorControl::kLongestCommandBytes - std::min(taken, TorControl::kLongestCommandBytes));
  }
  return list;
}

RelayList ListOptions::refusal(std::string cause) const {
  const Verdict nobody = client::nobody();
  std::deque<TorRouter> absent;
  Extras extras{.weights = std::vector<double>(nobody.relays.size(), 1)};
  if (allows_expired) extras.expired_for.emplace();
  for (const Audited& relay : nobody.relays) {
    if (!consensus.empty()) extras.routers.push_back(&absent.emplace_back("nobody", relay.id));
  }
  return {.text = is_torrc() ? closing_torrc(*this, "It could choose no relay, so this allows none.")
                             : listed_as(*this, nobody, extras),
          .refusal = std::move(cause)};
}

client::TorSettings ListOptions::unmarked_closing_settings() const {
  client::TorSettings settings = client::tor_settings(torrc_hop());
  if (torrc_hop() == client::Hop::kExit) {
    settings.emplace(settings.begin(), client::kExcludedExits, client::excluding_every_exit());
  }
  return settings;
}

// With no real router in ExitNodes, Tor would think its directory too short for any circuit, even to an onion service.
client::TorSettings ListOptions::closing_settings() const {
  client::TorSettings settings = unmarked_closing_settings();
  if (out.empty()) return settings;
  settings.back().second += (torrc_hop() == client::Hop::kExit ? ",0.0.0.0/0," : ",") + mark();
  return settings;
}

std::string ListOptions::mark() const {
  const std::string named =
      fmt::format("{} {}", is_behind_tor, std::filesystem::absolute(out).lexically_normal().string());
  const Digest digest = hash_bytes("torrc mark", bytes_of(named));
  return kMarkStart + to_hex(std::span(digest.bytes).first<kMarkHashBytes>());
}

}  // namespace driftway
