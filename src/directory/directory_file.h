// The directory as a file: CSV of id,key,address, which may have a maintainer's signed line above it (docs/formats.md).
//
// That line comes first and holds the hash of the rest. So a signed file that is cut anywhere is refused, even by a
// reader who does not know the maintainer's key.
#pragma once

#include <filesystem>

#include "files/csv_reader.h"
#include "roster/directory.h"

namespace driftway {

inline constexpr std::size_t kLargestDirectoryBytes = 200 * kMostRelays;
inline constexpr std::size_t kLongestSignedLineBytes = 4096;  // With whatever comes before it.

// What the signed line says.
struct Edition {
  NetworkId network;
  WallTime published_at;  // In whole seconds, as is the next. Of two editions, the later replaces the earlier.
  WallTime valid_until;   // After this it is stale. Nodes go on using it, and say so.
  Digest rows;
  PublicKey signer;

  bool operator==(const Edition&) const = default;
};

// Below the header. A plain file shows that it is whole by one at its end, which readers of CSV pass over.
enum class EmptyLines : std::uint8_t { kNone, kOnlyAtEnd, kAmongRows };

struct DirectoryCopy {
  Directory directory;
  std::optional<Edition> edition;  // Empty for a plain CSV file.

  // Only of a plain file:
  std::vector<std::string> order;  // The ids, row by row.
  EmptyLines empty_lines{};
};

// What a reader demands of a copy.
struct DirectoryTrust {
  std::optional<NetworkId> network;  // A signed copy must be for this one.
  std::optional<PublicKey> signer;   // A copy must be signed, and with this key.
};

// These throw Error, naming the file. The first needs only kLongestSignedLineBytes of `text`.
std::optional<Edition> edition_of(std::string_view text, std::string_view name, const DirectoryTrust& trust = {});
DirectoryCopy parse_directory(std::string_view text, std::string_view name, const DirectoryTrust& trust = {});
Directory read_directory_file(const std::filesystem::path& file);
std::string read_directory_text(const std::filesystem::path& file);

// Throws Error if it is dated well after `now`. To take it would shut out every edition until that date.
void refuse_future_edition(const Edition& edition, std::string_view name, WallTime now);

std::string stale_directory_words(WallTime published_at);

Listing listing_in(const CsvRow& row);  // Ports after the addresses are dropped. Throws Invalid.

// A column that any row may fill, and whose greatest number counts. Nodes of release 0.4.0 ignore it.
inline constexpr const char* kNetworkSizeColumn = "network_size";
// 0 if it has none. Throws Error and not Invalid, since to skip that row would publish a false size.
std::uint32_t network_size_in(const CsvRow& row);

std::string directory_text(const Directory& directory);

// A maintainer's notes to itself in the signed line, which are not signed: how new the edition's sources were.
struct SourceTimes {
  std::optional<WallTime> tor_list;
  std::optional<WallTime> edition;  // When the one that it copies was published.
};

// Puts the signed line above `csv`. It fills in the edition's `rows` and `signer`.
std::string signed_directory_text(std::string_view csv, Edition edition, const SecretKey& key,
                                  const SourceTimes& sources = {});
SourceTimes source_times_of(std::string_view text, std::string_view name);

}  // namespace driftway
