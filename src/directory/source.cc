#include "directory/source.h"

#include <algorithm>

#include "directory/directory_file.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

constexpr std::size_t kMostSpares = 64;

std::filesystem::path numbered_spare(const std::filesystem::path& folder, std::size_t place) {
  return folder / (place == 0 ? "last-good-directory.csv" : fmt::format("last-good-directory-{}.csv", place + 1));
}

std::optional<Edition> edition_in(const std::filesystem::path& spare) try {
  return edition_of(read_directory_text(spare), spare.string());
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

std::vector<PublicKey> parse_directory_keys(std::span<const std::string> texts) {
  std::vector<PublicKey> keys;
  for (const std::string& text : texts) {
    const auto key = from_hex<PublicKey>(text);
    if (std::ranges::count(keys, key) > 0) throw Invalid("{} appears twice, but a maintainer counts once", text);
    keys.push_back(key);
  }
  return keys;
}

std::vector<DirectorySource> directory_sources(std::span<const std::string> places, std::span<const PublicKey> keys) {
  require(!places.empty(), "expected a file or a URL");
  if (keys.size() != places.size() && (places.size() > 1 || keys.size() > 1)) {
    throw Invalid("expected one directory key for each, in the same order, but it names {} and the keys are {}",
                  places.size(), keys.size());
  }
  std::vector<DirectorySource> sources;
  for (const std::string& place : places) {
    require(std::ranges::count(places, place) == 1, "it names one place twice");
    const std::optional<PublicKey> key = keys.empty() ? std::nullopt : std::optional(keys[sources.size()]);
    if (!place.contains("://")) {
      sources.push_back({.file = place, .key = key});
      continue;
    }
    require(scheme_of(place) == "http" || scheme_of(place) == "https", "expected a file, or a URL of http or https");
    require(key.has_value(), "a URL needs the directory key too, which the network's maintainers publish");
    sources.push_back({.url = place, .key = key});
  }
  return sources;
}

std::vector<std::filesystem::path> spares_for(std::span<const DirectorySource> sources,
                                              const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> spares(sources.size());
  std::vector<WallTime> dates(sources.size(), WallTime::min());
  for (std::size_t place = 0; place < std::max(kMostSpares, sources.size()); ++place) {
    const std::optional<Edition> edition = edition_in(numbered_spare(folder, place));
    if (!edition) continue;
    const std::size_t owner = std::ranges::find(sources, edition->signer, &DirectorySource::key) - sources.begin();
    if (owner == sources.size() || edition->published_at <= dates[owner]) continue;
    spares[owner] = numbered_spare(folder, place);
    dates[owner] = edition->published_at;
  }
  for (std::size_t place = 0; std::filesystem::path & spare : spares) {
    while (spare.empty()) {
      const std::filesystem::path next = numbered_spare(folder, place++);
      if (std::ranges::count(spares, next) == 0) spare = next;
    }
  }
  return spares;
}

}  // namespace driftway
