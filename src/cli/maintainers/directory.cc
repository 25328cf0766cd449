// directory: a maintainer makes the next edition of the directory.
#include "api/remote_archive.h"
#include "base/clock.h"
#include "base/quoted_text.h"
#include "cli/common/doubts.h"
#include "cli/maintainers/commands.h"
#include "config/founding.h"
#include "config/node_files.h"
#include "directory/onionoo.h"
#include "files/content.h"
#include "files/csv_writer.h"
#include "files/patch.h"
#include "files/utc_time.h"
#include "http/json.h"
#include "log/gaps.h"

namespace driftway {
namespace {

using ListedRows = std::vector<std::vector<std::string>>;

Draft draft_of(const DirectoryOptions& options, std::string_view network_name, const DraftBasis& basis, WallTime now) {
  if (!options.directory.empty()) {
    return draft_from_csv(read_directory_text(options.directory), options.directory.string(), basis, now);
  }
  const TorConsensus source =
      options.onionoo.empty()
          ? parse_tor_consensus(read_file(options.consensus, kLargestConsensusBytes), options.consensus)
          : parse_onionoo_details(read_text_file(options.onionoo, kLargestOnionooBytes), options.onionoo.string());
  std::vector<std::string> skipped;
  const std::vector<std::filesystem::path> paths(options.requests.begin(), options.requests.end());
  Draft draft = draft_from_tor(source, read_endorsed_requests(network_name, paths, skipped), basis, now);
  draft.skipped.insert(draft.skipped.begin(), skipped.begin(), skipped.end());
  return draft;
}

MisdatedRequests read_misdated(const std::filesystem::path& file) {
  MisdatedRequests requests;
  if (!exists(file)) return requests;
  read_csv(file, {.required = {"id", "endorsed"}},
           [&](CsvRow& row) { requests.emplace(row.text("id"), row.text("endorsed")); });
  return requests;
}

std::string misdated_text(const MisdatedRequests& requests) {
  CsvWriter csv;
  csv.row({"id", "endorsed"});
  for (const auto& [id, date] : requests) csv.row({id, date});
  return csv.take();
}

std::vector<std::string> cells_of_relay(const ListedRelays::value_type& relay, std::string_view last_cell) {
  const Listing& listing = relay.second.listing;
  return {relay.first, to_hex(listing.key), to_string(listing.addresses), std::string(last_cell)};
}

ListedRows changes_between(const ListedRelays& last, const ListedRelays& next) {
  ListedRows rows;
  for (const auto& relay : next) {
    const auto before = last.find(relay.first);
    if (before == last.end()) {
      rows.push_back(cells_of_relay(relay, "added"));
    } else if (const Listing& was = before->second.listing; was != relay.second.listing) {
      rows.push_back(cells_of_relay(relay, was.key == relay.second.listing.key ? "moved" : "new-key"));
    }
  }
  for (const auto& relay : last) {
    if (!next.contains(relay.first)) rows.push_back(cells_of_relay(relay, "removed"));
  }
  return rows;
}

std::string listed_rows_as(std::string_view format, const ListedRows& rows, std::string_view last_column,
                           const Draft& draft) {
  const std::array<std::string_view, 4> names{"id", "key", "address", last_column};
  const std::size_t columns = names.size() - (last_column.empty() ? 1 : 0);
  if (format == "csv") {
    CsvWriter csv;
    csv.row(std::span(names).first(columns));
    for (const auto& row : rows) csv.row(std::span(row).first(columns));
    return csv.take();
  }
  Json relays = Json::array();
  for (const auto& row : rows) {
    Json& relay = relays.emplace_back();
    for (std::size_t column = 0; column < columns; ++column) relay[std::string(names.at(column))] = row[column];
  }
  return json_text({{"relays", std::move(relays)}, {"skipped", draft.skipped}}) + "\n";
}

// Silence takes no place away, so only the maintainers can keep the dead from adding up to a stall. This is advice, on
// one node's word, so a failure does not hold up the edition.
void tell_of_silent_relays(const DirectoryOptions& options, const Network& network, const ListedRelays& listed) try {
  const RemoteArchive node(Egress::of_environment({options.node}), options.node, network.genesis.term_epochs);
  const Epoch last = node.last_complete();
  require(node.load_required<Seal>(Table::kSeal, last, "seal").statement.network == network.id,
          "it serves another network");
  const Epoch since = Gaps::of(node).back_from(last, options.silent_epochs);
  for (const Relay& relay : node.load_required<State>(Table::kState, last, "state").roster) {
    const Epoch heard = relay.last_report.value_or(relay.last_change);
    if (heard >= since || !listed.contains(relay.id())) continue;
    tell("relay {:?} has been silent since epoch {}: add it to --exclude", relay.id(), heard.value);
  }
} catch (const Error& cause) {
  tell("cannot tell which relays are silent: {}", cause.what());
}

}  // namespace

void run_directory(const DirectoryOptions& options) {
  const auto network = options.genesis.empty() ? nullptr : read_genesis_file(options.genesis);
  const auto key = options.out.empty() ? std::nullopt : std::optional(read_key_file(options.key));
  std::optional<UpdateLock> lock;
  if (key) lock.emplace(options.out);
  const WallTime now = SystemClock().now().wall;
  WallTime published_at = now;
  const std::filesystem::path misdated_file = options.out.parent_path() / "misdated-requests.csv";
  DraftBasis basis;
  if (key) basis.misdated = read_misdated(misdated_file);
  std::string text;  // Of the last edition.
  if (key && std::filesystem::is_regular_file(options.out)) {
    text = read_file(options.out);
    const std::string name = options.out.string();
    try {
      const Edition last = parse_directory(text, name, {network->id, key->public_key()}).edition.value_or(Edition{});
      refuse_future_edition(last, name, now);
      const SourceTimes sources = source_times_of(text, name);
      basis.last_source_time = sources.tor_list;
      basis.last_copied_time = sources.edition.value_or(last.published_at);
      published_at = std::max(now, last.published_at + Seconds{1});
    } catch (const Error& cause) {
      throw Error("{}. --out must hold the last edition: restore that, or move the file away to start afresh",
                  cause.what());
    }
    basis.last = parse_edition_rows(text, name);
  }
  for (const std::filesystem::path file : options.exclude) {
    read_csv(file, {.required = {"id"}}, [&](CsvRow& row) {
      const std::string_view id = row.text("id");
      if (options.directory.empty() && !tor_fingerprint(id))
        throw Invalid("{} is no Tor fingerprint, so it would ban nobody", quoted_text(id));
      if (!std::ranges::all_of(id, [](char letter) { return letter >= ' ' && letter <= '~'; }))
        throw Invalid("{} is not printable ASCII, as every id is, so it would ban nobody", quoted_text(id));
      basis.excluded.emplace(id);
    });
  }

  const Draft draft = draft_of(options, network ? network->genesis.name : options.network, basis, now);
  for (const std::string& cause : draft.skipped) tell("skipped {}", cause);
  for (const std::string& note : draft.notes) tell("{}", note);
  if (key && draft.misdated != basis.misdated) write_file_atomically(misdated_file, misdated_text(draft.misdated));
  if (draft.refusal) throw Error("nothing was written, since {}", *draft.refusal);
  if (draft.relays.empty()) throw Error("the directory would list no relay, so nothing was written");
  Doubts doubts;
  for (const std::string& doubt : draft.doubts) doubts.add(doubt);
  doubts.settle(options.force);
  if (draft.network_size == 0) {
    tell("{} relays are listed. The source states no {}, so nobody can tell what share of the network that is",
         draft.relays.size(), kNetworkSizeColumn);
  } else {
    tell("{} of the network's {} relays are listed", draft.relays.size(), draft.network_size);
  }

  if (!options.node.empty()) tell_of_silent_relays(options, *network, draft.relays);

  if (!key) {
    ListedRows rows;
    for (const auto& relay : draft.relays) rows.push_back(cells_of_relay(relay, std::to_string(draft.network_size)));
    const char* end_mark = options.format == "csv" ? "\n" : "";  // So that a node can tell a ban from a cut.
    return write_output(listed_rows_as(options.format, rows, draft.network_size == 0 ? "" : kNetworkSizeColumn, draft) +
                        end_mark);
  }
  const WallTime valid_until = published_at + options.valid_epochs * network->genesis.epoch_length;
  const Edition edition{network->id, published_at, std::min(valid_until, draft.valid_until.value_or(valid_until))};
  const std::string next = signed_directory_text(edition_rows(draft.relays, draft.network_size), edition, *key,
                                                 {draft.source_time, draft.copied_time});
  parse_directory(next, "the new edition", {network->id, key->public_key()});  // As a node will.
  if (next.size() > kLargestDirectoryBytes) throw Error("the new edition is longer than any node takes");
  if (!text.empty()) {
    write_file_atomically(options.out.string() + kPatchSuffix, text_of(make_patch(bytes_of(next), bytes_of(text))));
  }
  write_file_atomically(options.out, next);
  tell("wrote {} with {} relays, valid until {}. Nodes follow it with directory_key = \"{}\"", options.out.string(),
       draft.relays.size(), utc_text(edition.valid_until), to_hex(key->public_key()));
  write_summary_of(options.out,
                   listed_rows_as(options.format, changes_between(basis.last, draft.relays), "change", draft));
}

}  // namespace driftway
