#include "directory/source.h"

#include <algorithm>

#include "http/client/url_text.h"

namespace driftway {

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

}  // namespace driftway
