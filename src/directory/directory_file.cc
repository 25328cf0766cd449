#include "directory/directory_file.h"

#include <boost/algorithm/string.hpp>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/csv_records.h"
#include "files/csv_writer.h"
#include "files/utc_time.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

constexpr std::string_view kSignedMark = "# driftway-directory ";
constexpr std::chrono::hours kMostClockError{1};
constexpr std::size_t kLongestAddressCellBytes = 1024;

Scope edition_scope(const NetworkId& network) { return {hash_of("directory", network), Purpose::kList, {}}; }

// The white space at a line's end does not count, since a checkout, a transfer or an editor may change it.
Digest hash_of_rows(std::string_view csv) {
  std::string lines;
  lines.reserve(csv.size() + 1);
  while (!csv.empty()) {
    const std::string_view line = csv.substr(0, first_line_size(csv));
    csv.remove_prefix(line.size());
    const std::size_t last = line.find_last_not_of(" \t\r\n");
    if (last != std::string_view::npos) lines.append(line.substr(0, last + 1)).push_back('\n');
  }
  return hash_bytes("directory rows", bytes_of(lines));
}

std::vector<std::string> words_in(std::string_view text, std::string_view separators) {
  std::vector<std::string> words;
  boost::split(words, text, [&](char letter) { return separators.contains(letter); });
  std::erase(words, "");
  return words;
}

constexpr std::string_view kBetweenFields = " \t\r\n,;\"";

std::optional<std::string> field_in(std::string_view line, std::string_view start) {
  for (const std::string& word : words_in(line, kBetweenFields)) {
    if (word.starts_with(start)) return word.substr(start.size());
  }
  return std::nullopt;
}

Edition parse_signed_line(std::string_view line) {
  require(field_in(line, "") == "1", "it is of a version that this program does not know");
  const auto field = [&](std::string_view start) {
    const std::optional<std::string> found = field_in(line, start);
    if (!found) throw Invalid("it lacks {}", start);
    return *found;
  };
  const Signed<Edition> edition{
      {from_hex<NetworkId>(field("network=")), parse_utc(field("published=")), parse_utc(field("valid-until=")),
       from_hex<Digest>(field("rows=")), from_hex<PublicKey>(field("signer="))},
      from_hex<Signature>(field("signature="))};
  require(edition.is_by(edition.body.signer, edition_scope(edition.body.network)), "its signature is wrong");
  return edition.body;
}

Addresses addresses_without_ports(std::string_view cell) {
  require(cell.size() <= kLongestAddressCellBytes, "it is too long");
  std::vector<std::string> words = words_in(cell, " \t\r\n");
  for (std::string& word : words) {
    if (word.contains("]:") || std::ranges::count(word, ':') == 1) word = to_string(parse_endpoint(word).ip);
    if (word.starts_with('[') && word.ends_with(']')) word = word.substr(1, word.size() - 2);
  }
  return parse_addresses(boost::join(words, " "));
}

template <typename Parse>
auto column(const CsvRow& row, std::string_view name, Parse parse) {
  const std::string_view cell = row.text(name);
  try {
    return parse(cell);
  } catch (const Invalid& cause) {
    throw Invalid("{}: {}", name, cause.what());
  }
}

// A spreadsheet may put the first line in quotes.
std::string_view from_first_word(std::string_view text, std::string_view name) {
  text = as_text(text, name);
  return text.substr(std::min(text.find_first_not_of(" \t\r\n\""), text.size()));
}

// Without its mark. Empty if there is none.
std::string_view signed_line(std::string_view text, std::string_view name) {
  const std::string_view start = from_first_word(text.substr(0, kLongestSignedLineBytes), name);
  if (!start.starts_with(kSignedMark)) return {};
  if (text.size() >= kLongestSignedLineBytes && start.find_first_of("\r\n") == std::string_view::npos) {
    throw Error("{}: its signed first line is longer than {} bytes", name, kLongestSignedLineBytes);
  }
  return start.substr(0, first_line_size(start)).substr(kSignedMark.size() - 1);
}

EmptyLines empty_lines_in(std::string_view text, std::size_t rows) {
  std::size_t in_last_block = 0;
  bool ends_empty = false;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, first_line_size(text));
    text.remove_prefix(line.size());
    const bool is_empty = line.find_first_not_of(" \t\r\n") == std::string_view::npos;
    if (is_empty && !line.ends_with('\n') && !line.ends_with('\r')) break;  // It may be the start of a row.
    if (!is_empty) in_last_block = ends_empty ? 1 : in_last_block + 1;
    ends_empty = is_empty;
  }
  if (in_last_block <= rows) return EmptyLines::kAmongRows;
  return ends_empty ? EmptyLines::kOnlyAtEnd : EmptyLines::kNone;
}

}  // namespace

std::optional<Edition> edition_of(std::string_view text, std::string_view name, const DirectoryTrust& trust) {
  const std::string_view line = signed_line(text, name);
  if (line.empty() && trust.signer) throw Error("{} is not a signed directory", name);
  if (line.empty()) return std::nullopt;
  Edition edition;
  try {
    edition = parse_signed_line(line);
  } catch (const Invalid& cause) {
    throw Error("{}: cannot use its signed first line: {}", name, cause.what());
  }
  if (trust.signer && edition.signer != trust.signer) {
    throw Error("{} is signed with key {}, and not with {}", name, to_hex(edition.signer), to_hex(*trust.signer));
  }
  if (trust.network && edition.network != trust.network) {
    throw Error("{} was made for another network, {}", name, to_hex(edition.network));
  }
  return edition;
}

DirectoryCopy parse_directory(std::string_view text, std::string_view name, const DirectoryTrust& trust) {
  DirectoryCopy copy{.edition = edition_of(text, name, trust)};
  const std::string_view part = from_first_word(text, name);
  if (copy.edition && hash_of_rows(part.substr(first_line_size(part))) != copy.edition->rows) {
    throw Error("{} is cut short or was edited: its rows are not the ones that were signed", name);
  }
  parse_csv(text, name, {.required = {"id", "key", "address"}, .optional = {kNetworkSizeColumn}}, [&](CsvRow& row) {
    copy.directory.network_size = std::max(copy.directory.network_size, network_size_in(row));
    const Listing listing = listing_in(row);
    if (copy.directory.by_id.size() == kMostRelays) throw Invalid("a directory has at most {} relays", kMostRelays);
    if (!copy.directory.by_id.emplace(row.text("id"), listing).second) {
      throw Invalid("id {} appears twice", quoted_text(row.text("id")));
    }
    if (!copy.edition) copy.order.emplace_back(row.text("id"));
  });
  if (copy.directory.by_id.empty()) throw Error("{} lists no relay", name);
  if (!copy.edition) copy.empty_lines = empty_lines_in(text, copy.order.size());
  return copy;
}

Directory read_directory_file(const std::filesystem::path& file) {
  return parse_directory(read_directory_text(file), file.string()).directory;
}

std::string read_directory_text(const std::filesystem::path& file) { return read_file(file, kLargestDirectoryBytes); }

void refuse_future_edition(const Edition& edition, std::string_view name, WallTime now) {
  if (edition.published_at <= now + kMostClockError) return;
  throw Error("{} is dated {}, which is in the future: this machine's clock is wrong, or its signer's was", name,
              utc_text(edition.published_at));
}

std::string stale_directory_words(WallTime published_at) {
  return fmt::format(
      "its directory is stale, so it may miss joins and bans. The newest that it has seen is from {}: "
      "check the setting `directory`, and tell the network's maintainers",
      utc_text(published_at));
}

Listing listing_in(const CsvRow& row) {
  return {column(row, "key", from_hex<PublicKey>), column(row, "address", addresses_without_ports)};
}

std::uint32_t network_size_in(const CsvRow& row) {
  const std::string_view cell = row.optional_text(kNetworkSizeColumn);
  if (cell.empty()) return 0;
  if (const auto size = parse_number<std::uint32_t>(cell)) return *size;
  throw Error("{} is {}, which is not a plain whole number", kNetworkSizeColumn, quoted_text(cell));
}

std::string directory_text(const Directory& directory) {
  CsvWriter csv;
  csv.row({"id", "key", "address"});
  for (const auto& [id, listing] : directory.by_id) csv.row({id, to_hex(listing.key), to_string(listing.addresses)});
  return csv.take();
}

SourceTimes source_times_of(std::string_view text, std::string_view name) {
  const std::string_view line = signed_line(text, name);
  return {field_in(line, "source=").transform(parse_utc), field_in(line, "copy-of=").transform(parse_utc)};
}

std::string signed_directory_text(std::string_view csv, Edition edition, const SecretKey& key,
                                  const SourceTimes& sources) {
  edition.published_at = std::chrono::floor<Seconds>(edition.published_at);
  edition.valid_until = std::chrono::floor<Seconds>(edition.valid_until);
  edition.rows = hash_of_rows(csv);
  edition.signer = key.public_key();
  return fmt::format("{}1 network={} published={} valid-until={} rows={} signer={} signature={}{}{}\n{}", kSignedMark,
                     to_hex(edition.network), utc_text(edition.published_at), utc_text(edition.valid_until),
                     to_hex(edition.rows), to_hex(edition.signer),
                     to_hex(key.sign(edition_scope(edition.network), encode(edition))),
                     sources.tor_list ? " source=" + utc_text(*sources.tor_list) : "",
                     sources.edition ? " copy-of=" + utc_text(*sources.edition) : "", csv);
}

}  // namespace driftway
