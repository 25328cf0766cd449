#include "config/founding.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <ranges>
#include <set>

#include "base/parallel.h"
#include "base/quoted_text.h"
#include "directory/directory_file.h"
#include "files/claim_csv.h"
#include "files/csv_writer.h"
#include "files/relay_name.h"
#include "files/utc_time.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

constexpr std::chrono::sys_days kLatestEndorsement = std::chrono::year{3000} / 1 / 1;
// Tor began then. Missing dates are written as the zero of some calendar, of which the latest is 2001.
constexpr std::chrono::sys_days kEarliestListing = std::chrono::year{2002} / 1 / 1;
constexpr std::size_t kLargestRequestFileBytes = 64 << 20;  // Some 50,000 requests.
constexpr std::size_t kRequestBytesCheckedTogether = 4 << 20;
constexpr std::size_t kMostNamedSkips = 10'000;

struct RequestRow {
  explicit RequestRow(const CsvRow& row)
      : where(row.where()),
        id(row.text("id")),
        listing(listing_in(row)),
        request(row.text("request")),
        endorsement(row.optional_text("endorsement")) {}

  std::string where;
  std::string id;
  Listing listing;
  std::string request;
  std::string endorsement;
};

template <typename Value>
Value decoded_cell(std::string_view hex, std::string_view otherwise) {
  try {
    return decode<Value>(from_hex(hex));
  } catch (const Invalid& cause) {
    throw Invalid("{}: {}", otherwise, cause.what());
  }
}

FoundingRequest signed_request(std::string_view network_name, const RequestRow& row) {
  const auto request = decoded_cell<FoundingRequest>(row.request, "request is not as `init` wrote it");
  const Entry& entry = request.body.entry;
  if (!request.is_by(entry.key, founding_scope(network_name))) {
    throw Invalid("request is altered, or was signed for a network other than {}", quoted_text(network_name));
  }
  // People review these columns, so they must not say something other than what was signed.
  require(row.id == entry.description.id, "id is not the signed one");
  require(row.listing.key == entry.key, "key is not the signed one");
  require(row.listing.addresses == entry.description.addresses, "address is not the signed one");
  return request;
}

// It covers the request's own signature, and so the network's name.
Digest endorsed_digest(const FoundingRequest& request) { return hash_of("endorsed request", request); }

EndorsedRequest endorsed_request(std::string_view network_name, const RequestRow& row) {
  require(!row.endorsement.empty(), "nothing shows that it is from this id's owner, who must use `request --tor-key`");
  const auto endorsement = decoded_cell<Endorsement>(row.endorsement, "endorsement is not as `request` wrote it");
  endorsement.check(row.id, endorsed_digest(signed_request(network_name, row)));
  require(endorsement.made_at > WallTime{} && endorsement.made_at < kLatestEndorsement,
          "it was endorsed under a wrong clock");
  return {row.id, {row.listing, std::chrono::floor<Seconds>(endorsement.made_at)}};
}

void add_files_under(const std::filesystem::path& path, std::set<std::filesystem::path>& files,
                     std::vector<std::string>& skipped) {
  try {
    if (is_regular_file(path)) files.insert(path);
    if (!is_directory(symlink_status(path))) return;
    for (const auto& found : std::filesystem::directory_iterator(path)) add_files_under(found.path(), files, skipped);
  } catch (const std::filesystem::filesystem_error& cause) {
    skipped.push_back(fmt::format("{}: {}", path.string(), cause.code().message()));
  }
}

std::set<std::filesystem::path> files_under(std::span<const std::filesystem::path> paths,
                                            std::vector<std::string>& skipped) {
  std::set<std::filesystem::path> files;
  for (const std::filesystem::path& path : paths) {
    if (!exists(path)) throw Error("there is no file or folder {}", path.string());
    if (!is_directory(path)) {
      files.insert(path);
      continue;
    }
    for (const auto& found : std::filesystem::directory_iterator(path)) add_files_under(found.path(), files, skipped);
  }
  return files;
}

CsvWriter& request_cells(CsvWriter& csv, const FoundingRequest& request) {
  const Entry& entry = request.body.entry;
  csv.cell(entry.description.id).cell(to_hex(entry.key)).cell(to_string(entry.description.addresses));
  return csv.cell(to_hex(encode(request)));
}

}  // namespace

FoundingRequest founding_request(std::string_view network_name, const SecretKey& key, Description description) {
  return FoundingRequest::by(key, founding_scope(network_name), Enrolment::of(key, std::move(description)));
}

std::string requests_text(std::span<const FoundingRequest> requests) {
  CsvWriter csv;
  csv.row({"id", "key", "address", "request"});
  for (const FoundingRequest& request : requests) request_cells(csv, request).end_row();
  return csv.take();
}

std::string endorsed_requests_text(std::span<const FoundingRequest> requests, std::span<const TorIdentity> identities,
                                   WallTime now) {
  std::map<std::string, const TorIdentity*> by_id;
  for (const TorIdentity& identity : identities) by_id.emplace(identity.fingerprint(), &identity);
  CsvWriter csv;
  csv.row({"id", "key", "address", "request", "endorsement"});
  for (const FoundingRequest& request : requests) {
    const std::string& id = request.body.entry.description.id;
    if (!by_id.contains(id)) {
      throw Error("a relay's id must be its Tor fingerprint, but {} is not that of any key given: {}", quoted_text(id),
                  fmt::join(std::views::keys(by_id), ", "));
    }
    request_cells(csv, request).row({to_hex(encode(by_id[id]->endorse(endorsed_digest(request), now)))});
  }
  return csv.take();
}

std::vector<EndorsedRequest> read_endorsed_requests(std::string_view network_name,
                                                    std::span<const std::filesystem::path> paths,
                                                    std::vector<std::string>& skipped) {
  std::vector<EndorsedRequest> requests;
  // Only what passes its check is kept for long, so junk cannot add up.
  std::vector<RequestRow> rows;
  std::size_t row_bytes = 0;
  std::size_t skips = 0;
  const auto skip = [&](std::string cause) {
    if (++skips <= kMostNamedSkips) skipped.push_back(std::move(cause));
  };
  const auto check_rows = [&] {
    using Checked = std::variant<EndorsedRequest, std::string>;
    const auto check = [&](std::uint32_t index) -> Checked {
      try {
        return endorsed_request(network_name, rows[index]);
      } catch (const Invalid& cause) {
        return fmt::format("{}, for {}: {}", rows[index].where, quoted_text(rows[index].id), cause.what());
      }
    };
    for (Checked& checked : map_indices(rows.size(), check)) {
      if (auto* request = std::get_if<EndorsedRequest>(&checked)) requests.push_back(std::move(*request));
      if (auto* cause = std::get_if<std::string>(&checked)) skip(std::move(*cause));
    }
    rows.clear();
    row_bytes = 0;
  };
  const CsvColumns columns{.required = {"id", "key", "address", "request"},
                           .optional = {"endorsement"},
                           .skip = [&](const CsvRow& /*row*/, std::string cause) { skip(std::move(cause)); }};
  for (const std::filesystem::path& file : files_under(paths, skipped)) {
    try {
      parse_csv(read_file(file, kLargestRequestFileBytes), file.string(), columns, [&](CsvRow& row) {
        const RequestRow& added = rows.emplace_back(row);
        row_bytes += sizeof(added) + added.id.size() + added.request.size() + added.endorsement.size();
        if (row_bytes > kRequestBytesCheckedTogether) check_rows();
      });
    } catch (const Error& cause) {
      skip(fmt::format("the rest of a file: {}", cause.what()));
    }
  }
  check_rows();
  if (skips > kMostNamedSkips) skipped.push_back(fmt::format("{} more rows or files", skips - kMostNamedSkips));
  return requests;
}

Roster read_founders(std::string_view network_name, std::span<const std::filesystem::path> request_files) {
  std::vector<RequestRow> rows;
  for (const std::filesystem::path& file : request_files) {
    const std::size_t before = rows.size();
    read_csv(file, {.required = {"id", "key", "address", "request"}}, [&](CsvRow& row) { rows.emplace_back(row); });
    if (rows.size() == before) throw Error("{} holds no request", file.string());
  }
  if (rows.size() > kMostRelays) {
    throw Error("there are {} requests, and a network can have at most {} relays", rows.size(), kMostRelays);
  }
  Roster founders(rows.size());
  const std::vector<std::string> faults = map_indices(rows.size(), [&](std::uint32_t index) -> std::string {
    try {
      const Enrolment enrolment = signed_request(network_name, rows[index]).body;
      enrolment.check();
      founders[index].entry = enrolment.entry;
      return {};
    } catch (const Invalid& cause) {
      return cause.what();
    }
  });
  std::map<std::string_view, std::string_view> where_id;
  std::map<PublicKey, std::string_view> where_key;
  for (std::size_t index = 0; const RequestRow& row : rows) {
    if (const std::string& fault = faults[index++]; !fault.empty()) throw Error("{}: {}", row.where, fault);
    if (const auto [first, fresh] = where_id.emplace(row.id, row.where); !fresh) {
      throw Error("{}: id {} is also in {}", row.where, quoted_text(row.id), first->second);
    }
    if (const auto [first, fresh] = where_key.emplace(row.listing.key, row.where); !fresh) {
      throw Error("{}: the same key is in {}", row.where, first->second);
    }
  }
  std::ranges::sort(founders, {}, &Relay::id);
  return founders;
}

std::map<std::string, std::string> grant_standing(Roster& founders, const std::filesystem::path& history,
                                                  WallTime before) {
  const auto folded = [](std::string_view id) { return boost::to_lower_copy(std::string(id), std::locale::classic()); };
  std::map<std::string, std::string> denied;
  std::map<std::string, std::string> strangers;  // By their ids in lower case.
  std::set<std::string> seen;
  read_csv(history, {.required = {"id", "country", "since"}}, [&](CsvRow& row) {
    const std::string_view name = row.optional_text("id");
    std::optional<RelayIndex> index;
    for (const std::string& meant : ids_meant_by(name)) index = index ? index : find_relay(founders, meant);
    if (!index) {
      strangers.emplace(folded(name), name);
      return;
    }
    Relay& founder = founders[index->value];
    const std::string& id = founder.id();
    if (!seen.insert(id).second) throw Invalid("id {} appears twice", quoted_text(id));
    const Country country = parse_country(row.text("country"));
    const WallTime since = parse_utc(row.text("since"));
    if (const Country claimed = founder.entry.description.claim.country; claimed != country) {
      denied[id] = fmt::format("it claims {}, but {} has {}", claimed.text(), row.where(), country.text());
    } else if (since < kEarliestListing) {
      denied[id] = fmt::format("{} has it there since {}, which is how programs write that they do not know",
                               row.where(), utc_text(since));
    } else if (since >= before) {
      denied[id] = fmt::format("{} has it there only since {}", row.where(), utc_text(since));
    } else {
      founder.standing = KeptStanding::of_founder();
    }
  });
  for (const Relay& founder : founders) {
    if (seen.contains(founder.id())) continue;
    const auto similar = strangers.find(folded(founder.id()));
    denied[founder.id()] =
        fmt::format("{} has no row for it{}", history.string(),
                    similar == strangers.end() ? "" : ", but has one for " + quoted_text(similar->second));
  }
  return denied;
}

}  // namespace driftway
