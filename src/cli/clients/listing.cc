#include "cli/clients/listing.h"

#include <cstring>
#include <deque>
#include <fstream>
#include <ranges>

#include "api/verdict_text.h"
#include "cli/clients/commands.h"
#include "cli/clients/tor_gate.h"
#include "files/csv_writer.h"
#include "files/tor_signatures.h"
#include "files/utc_time.h"
#include "geo/zone_map.h"

namespace driftway {
namespace {

using Routers = std::vector<const TorRouter*>;

constexpr std::size_t kMostCountriesTold = 12;
constexpr std::string_view kTorrcMark = "# Written by driftway-audit fetch.";
constexpr std::string_view kSecretMark = "# The vanguards are drawn with this secret: ";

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

// An id has no line break, so each row is one line.
std::string csv_with_routers(std::string_view csv, const Routers& routers) {
  std::string joined;
  for (std::size_t row = 0; row <= routers.size(); ++row) {
    CsvWriter more;
    if (row == 0) {
      more.row({"fingerprint", "nickname", "flags", "bandwidth"});
    } else {
      const TorRouter& router = *routers[row - 1];
      more.row({router.fingerprint, router.nickname, fmt::to_string(fmt::join(router.flags, " ")),
                std::to_string(router.bandwidth)});
    }
    joined += fmt::format("{},{}", csv.substr(0, csv.find('\n')), more.take());
    csv.remove_prefix(csv.find('\n') + 1);
  }
  return joined;
}

std::string json_with_routers(std::string_view text, const Routers& routers) {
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

std::string listed_as(const ListOptions& options, const Verdict& chosen, const Routers& routers,
                      std::string_view comment) {
  if (options.format == "torrc") {
    std::string text = fmt::format("{} {}\n", kTorrcMark, comment);
    const client::VanguardDraw draw{options.vanguard_secret, chosen.closed_at};
    for (const client::Hop hop : options.torrc_hops) {
      if (hop == client::Hop::kMiddle) text += fmt::format("{}{}\n", kSecretMark, to_hex(draw.secret));
      text += client::torrc_for(hop, chosen.relays, routers, draw);
    }
    return text;
  }
  if (options.format == "ids") {
    return fmt::format("{}\n", fmt::join(std::views::transform(chosen.relays, &Audited::id), "\n"));
  }
  std::string text = verdict_as(options.format, chosen);
  if (routers.empty()) return text;
  return options.format == "csv" ? csv_with_routers(text, routers) : json_with_routers(text, routers);
}

}  // namespace

void ListOptions::keep_vanguards_of(const std::filesystem::path& torrc) {
  if (std::error_code absent; !std::filesystem::is_regular_file(torrc, absent)) return;
  std::ifstream file(torrc);
  for (std::string line; std::getline(file, line);) {
    constexpr int kDigits = 2 * sizeof(Digest);
    const std::string secret = line.starts_with(kSecretMark) ? line.substr(kSecretMark.size(), kDigits) : "";
    if (std::ranges::count_if(secret, [](unsigned char each) { return std::isxdigit(each) != 0; }) == kDigits) {
      vanguard_secret = from_hex<Digest>(secret);
    }
  }
}

std::filesystem::path ListOptions::certificates() const {
  return consensus.empty() ? consensus : tor_certificates_of(consensus);
}

client::Selection ListOptions::selection() const {
  client::Settings settings = filter_settings;
  if (!groups.empty()) settings.emplace_back("groups", groups);
  if (!consensus.empty()) settings.emplace_back("consensus", consensus);
  if (!consensus.empty() && !hop.empty()) settings.emplace_back("hop", hop);
  return {settings, client::Spelling::kOption};
}

RelayList ListOptions::list(const client::Snapshot& snapshot, const client::Selection& parsed, WallTime now) const {
  const Verdict& whole = snapshot.verdict;
  const auto [choice, joined, routers] = client::Selected(whole, parsed, now);
  if (joined && !joined->skipped.empty()) {
    tell("skipped {} of its routers; first {}", joined->skipped.size(), joined->skipped[0]);
  }
  const Verdict chosen = choice.chosen();
  const std::string valid_until = utc_text(snapshot.statement.valid_until);
  tell("epoch {}, closed {}, valid until {}: {} of {} enrolled relays match; the directory has {}", whole.epoch.value,
       utc_text(whole.closed_at), valid_until, chosen.relays.size(), whole.enrolled, whole.directory_size);
  tell_countries(whole, choice, chosen, parsed.filter);
  choice.require_enough();
  if (const std::string removed = choice.account(); !removed.empty()) tell("the filters {}", removed);
  const std::string comment = fmt::format("Epoch {}, valid until {}.", whole.epoch.value, valid_until);
  return {.text = listed_as(*this, chosen, routers, comment),
          .relays = chosen.relays.size(),
          .epoch = whole.epoch,
          .valid_until =
              std::min(snapshot.statement.valid_until, joined ? client::usable_until(*joined) : WallTime::max())};
}

RelayList ListOptions::refusal(std::string cause) const {
  const Verdict nobody = client::nobody();
  std::deque<TorRouter> absent;
  Routers routers;
  for (const Audited& relay : nobody.relays) {
    if (!consensus.empty()) routers.push_back(&absent.emplace_back("nobody", relay.id));
  }
  return {.text = listed_as(*this, nobody, routers, "It could choose no relay, so this allows none.") +
                  (has_gate ? TorGate::shutting_lines() : ""),
          .refusal = std::move(cause)};
}

RelayList refusal_behind_open_gate(std::string cause) {
  return {.text = fmt::format("{} It could choose no relay, so Tor serves only fetch itself.\n{}", kTorrcMark,
                              TorGate::opening_lines()),
          .refusal = std::move(cause)};
}

std::optional<std::string> format_of_list(std::string_view text) {
  const std::string_view first_line = text.substr(0, text.find('\n'));
  if (first_line.starts_with(kTorrcMark)) return "torrc";
  if (first_line.starts_with("id,address,claimed_country,")) return "csv";
  if (first_line.contains(R"("directory_size":)")) return first_line.contains(R"("features":)") ? "geojson" : "json";
  const bool is_words =
      std::ranges::none_of(text, [](char each) { return each == '\0' || std::strchr(" \t,;#=", each) != nullptr; });
  return is_words ? std::optional("ids") : std::nullopt;
}

std::set<client::Hop> hops_of_torrc(std::string_view text) {
  std::set<client::Hop> hops;
  if (text.contains("\n/EntryNodes")) hops.insert(client::Hop::kEntry);
  if (text.contains("\n/MiddleNodes")) hops.insert(client::Hop::kMiddle);
  if (text.contains("\n/ExitNodes")) hops.insert(client::Hop::kExit);
  return hops;
}

}  // namespace driftway
