#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/signing.h"
#include "http/client/egress.h"

namespace driftway {

// One maintainer's directory, as a node's settings name it.
struct DirectorySource {
  std::filesystem::path file;  // This or the next.
  Url url;
  std::optional<PublicKey> key;  // Whose signature it must have.

  bool operator==(const DirectorySource&) const = default;
};

// Both throw Invalid. The second pairs files or URLs with those keys, in order. Only a lone file may have no key.
std::vector<PublicKey> parse_directory_keys(std::span<const std::string> texts);
std::vector<DirectorySource> directory_sources(std::span<const std::string> places, std::span<const PublicKey> keys);

// Where in `folder` each one's last good copy is kept. That goes with its key, wherever the settings now name it.
std::vector<std::filesystem::path> spares_for(std::span<const DirectorySource> sources,
                                              const std::filesystem::path& folder);

}  // namespace driftway
