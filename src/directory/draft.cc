#include "directory/draft.h"

#include <boost/algorithm/string.hpp>

#include "base/loopback.h"
#include "base/quoted_text.h"
#include "directory/directory_file.h"
#include "files/csv_writer.h"
#include "files/utc_time.h"

namespace driftway {
namespace {

constexpr std::chrono::hours kMostAhead{1};
// An Onionoo document that was filtered, as by country, looks whole. Tor loses far fewer than this in an hour.
constexpr std::size_t kMostLostPercentAnHour = 10;
constexpr int kMostHoursOfLoss = 2;  // So that colluders with 15% cannot stop all editions by stopping their routers.

std::string usual_id(const std::string& id) { return tor_fingerprint(id).value_or(id); }

// Takes out the excluded, and returns the ids of the others that the last edition had and the draft lacks.
std::vector<std::string> settle_removals(Draft& draft, const DraftBasis& basis) {
  std::set<std::string> banned;
  for (const std::string& id : basis.excluded) banned.insert(usual_id(id));
  std::set<std::string> unmet = banned;
  for (const auto& [id, relay] : draft.relays) unmet.erase(usual_id(id));
  for (const std::string& id : unmet) draft.notes.push_back("there is no relay " + quoted_text(id) + " to exclude");
  std::erase_if(draft.relays, [&](const auto& relay) { return banned.contains(usual_id(relay.first)); });
  std::vector<std::string> lost;
  for (const auto& [id, relay] : basis.last) {
    if (!draft.relays.contains(id) && !banned.contains(usual_id(id))) lost.push_back(id);
  }
  return lost;
}

// Onionoo names a router for a week after it has stopped. So time does not explain one that it leaves out.
std::size_t unexplained(const std::vector<std::string>& lost, const TorConsensus& source) {
  if (!source.stopped) return 0;
  std::set<std::string_view> named(source.stopped->begin(), source.stopped->end());
  for (const TorRouter& router : source.routers) named.insert(router.fingerprint);
  return std::ranges::count_if(lost, [&](const std::string& id) { return !named.contains(id); });
}

void doubt_if_older(Draft& draft, std::string_view source, std::optional<WallTime> time, std::optional<WallTime> last) {
  if (!time || !last || *time >= *last) return;
  draft.doubts.push_back(fmt::format("{} is from {}, and the last edition had a newer one, from {}", source,
                                     utc_text(*time), utc_text(*last)));
}

// A cell too many moves the id to another column, and stray quotation marks make one cell of several rows.
void add_possible_ids(const CsvRow& bad_row, std::set<std::string>& ids) {
  for (const std::string& cell : bad_row.cells()) {
    std::set<std::string> words;
    ids.merge(boost::split(words, cell, [](char letter) { return std::string_view(",;\t\r\n\" ").contains(letter); }));
    ids.insert(cell);
  }
}

}  // namespace

Draft draft_from_tor(const TorConsensus& source, std::span<const EndorsedRequest> requests, const DraftBasis& basis,
                     WallTime now) {
  Draft draft{.skipped = source.skipped, .source_time = std::min(source.valid_after, now), .misdated = basis.misdated};
  if (now > source.valid_until) {
    draft.refusal = fmt::format(
        "Tor's list expired at {}. Get a new one: an idle Tor stops fetching them, unless its torrc has "
        "DormantTimeoutEnabled 0",
        utc_text(source.valid_until));
  }
  if (source.is_unchecked) draft.notes.emplace_back(kUncheckedConsensus);
  ListedRelays wishes = basis.last;
  for (const auto& [id, asked] : requests) {
    const std::pair dated(id, utc_text(asked.endorsed_at.value()));
    // If Tor's list is ahead too, this machine's clock may be the wrong one, so the request is not held to it later.
    if (asked.endorsed_at > std::max(now, source.valid_after) + kMostAhead) draft.misdated.insert(dated);
    if (asked.endorsed_at > now + kMostAhead || draft.misdated.contains(dated)) {
      draft.skipped.push_back(
          fmt::format("a request for {}: it was seen before its date, {}, so it was endorsed under a wrong clock",
                      quoted_text(id), dated.second));
      continue;
    }
    if (ListedRelay& wish = wishes[id]; asked.endorsed_at >= wish.endorsed_at) wish = asked;
  }
  std::map<std::string_view, Addresses> running;
  for (const TorRouter& router : source.routers) running.emplace(router.fingerprint, router.addresses);
  draft.network_size = running.size();

  for (const auto& [id, wish] : wishes) {
    const Addresses& asked = wish.listing.addresses;
    if (source.is_unchecked && has_public_address(asked)) {
      draft.refusal = fmt::format(
          "the consensus is a private network's, and relay {} is on the Internet. If that is meant, list that "
          "network's authorities in {}",
          quoted_text(id), kTorAuthoritiesVariable);
    }
    const auto router = running.find(id);
    const Addresses addresses = router == running.end() ? Addresses{} : router->second.only(asked.families());
    if (addresses.families() == 0) {
      draft.skipped.push_back(fmt::format("relay {}: Tor does not list it as running{}", quoted_text(id),
                                          router == running.end() ? "" : " at " + to_string(asked)));
      continue;
    }
    if (addresses != asked) {
      draft.notes.push_back(fmt::format("relay {} is listed at {}, where Tor has it, and not at {}", quoted_text(id),
                                        to_string(addresses), to_string(asked)));
    }
    draft.relays[id] = {{wish.listing.key, addresses}, wish.endorsed_at};
  }

  const std::vector<std::string> lost = settle_removals(draft, basis);
  const auto passed = source.valid_after - basis.last_source_time.value_or(source.valid_after);
  const std::size_t hours = std::clamp<std::int64_t>(passed / std::chrono::hours{1}, 1, kMostHoursOfLoss);
  const auto is_too_many = [&](std::size_t relays, std::size_t in_hours) {
    return relays > 1 && 100 * relays > in_hours * kMostLostPercentAnHour * basis.last.size();
  };
  if (is_too_many(lost.size(), hours) || is_too_many(unexplained(lost, source), 1)) {
    draft.doubts.push_back(fmt::format("{} of the last edition's {} relays are gone, so this may be only a part of Tor",
                                       lost.size(), basis.last.size()));
  }
  if (source.valid_after > now + kMostAhead) {
    draft.doubts.push_back(fmt::format("Tor's list is from {}, which is in the future", utc_text(source.valid_after)));
  } else {
    doubt_if_older(draft, "Tor's list", source.valid_after, basis.last_source_time);
  }
  return draft;
}

Draft draft_from_csv(std::string_view text, std::string_view name, const DraftBasis& basis, WallTime now) {
  Draft draft;
  const bool is_signed = edition_of(text, name).has_value();
  if (is_signed) {
    const Edition source = parse_directory(text, name).edition.value();
    refuse_future_edition(source, name, now);
    draft.source_time = source_times_of(text, name).tor_list;
    draft.copied_time = source.published_at;
    draft.valid_until = source.valid_until;
    if (now > draft.valid_until)
      draft.refusal = fmt::format("{} expired at {}. Get a newer edition", name, utc_text(*draft.valid_until));
  }
  std::set<std::string> named;
  std::set<std::string> disputed;
  std::string id;
  const auto skip = [&](const CsvRow& row, std::string cause) {
    draft.skipped.push_back(std::move(cause));
    add_possible_ids(row, named);
  };
  parse_csv(
      text, name, {.required = {"id", "key", "address"}, .optional = {kNetworkSizeColumn}, .skip = skip},
      [&](CsvRow& row) {
        draft.network_size = std::max(draft.network_size, network_size_in(row));
        id = row.text("id");
        named.insert(id);
        const Listing listing = listing_in(row);
        require(listing.key != PublicKey{}, "key: it is all zeros, which is no key");
        Description{id, listing.addresses, 1, 1, {{'Z', 'Z'}}}.check();  // With any ports and claim, it could enrol.
        if (draft.relays.emplace(id, ListedRelay{listing}).first->second.listing == listing) return;
        disputed.insert(id);
        throw Invalid("id {} has another row that differs, so neither is taken", quoted_text(id));
      });
  for (const std::string& each : disputed) draft.relays.erase(each);
  for (const auto& relay : basis.last) {
    if (named.contains(relay.first)) draft.relays.insert(relay);
  }

  const auto before = basis.last.find(id);
  const bool ends_in_a_change = before != basis.last.end() && before->second.listing != draft.relays.at(id).listing;
  const std::vector<std::string> lost = settle_removals(draft, basis);
  const auto is_alike = [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.listing == other.second.listing;
  };
  if (is_signed && std::ranges::equal(draft.relays, basis.last, is_alike)) {  // Then its age does no harm.
    draft.source_time = std::max(draft.source_time, basis.last_source_time);
    draft.copied_time = std::max(draft.copied_time, basis.last_copied_time);
  } else if (is_signed) {
    doubt_if_older(draft, "Tor's list", draft.source_time, basis.last_source_time);
    doubt_if_older(draft, name, draft.copied_time, basis.last_copied_time);
  } else if (!lost.empty()) {
    draft.doubts.push_back(fmt::format("{} may be cut short: it lacks {} of the relays listed so far, such as {}", name,
                                       lost.size(), quoted_text(lost.front())));
  } else if (ends_in_a_change && !text.ends_with('\n') && !text.ends_with('\r')) {
    draft.doubts.push_back(
        fmt::format("{} may be cut short: its last row changes {}, and has no line end", name, quoted_text(id)));
  }
  return draft;
}

std::string edition_rows(const ListedRelays& relays, std::uint32_t network_size) {
  CsvWriter csv;
  csv.cell("id").cell("key").cell("address").cell("endorsed");
  if (network_size != 0) csv.cell(kNetworkSizeColumn);
  csv.end_row();
  for (const auto& [id, relay] : relays) {
    csv.cell(id).cell(to_hex(relay.listing.key)).cell(to_string(relay.listing.addresses));
    csv.cell(relay.endorsed_at ? utc_text(*relay.endorsed_at) : "");
    // It changes hourly, so in every row it would make the patch large.
    if (network_size != 0) csv.cell(id == relays.begin()->first ? std::to_string(network_size) : "");
    csv.end_row();
  }
  return csv.take();
}

ListedRelays parse_edition_rows(std::string_view text, std::string_view name) {
  ListedRelays relays;
  parse_csv(text, name, {.required = {"id", "key", "address"}, .optional = {"endorsed"}}, [&](CsvRow& row) {
    const std::string_view time = row.optional_text("endorsed");
    relays.emplace(row.text("id"),
                   ListedRelay{listing_in(row), time.empty() ? std::nullopt : std::optional(parse_utc(time))});
  });
  return relays;
}

}  // namespace driftway
