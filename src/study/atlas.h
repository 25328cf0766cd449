// RIPE Atlas's files, as they are downloaded (docs/studies.md, "RIPE Atlas"). Both functions throw an Error that names
// the file and the cause.
#pragma once

#include <optional>

#include "study/files.h"

namespace driftway {

// One result, valid during the call that receives it.
struct AtlasPing {
  std::string probe;
  std::string_view target_address;
  std::string_view target_name;    // May be empty.
  std::optional<double> least_ms;  // Empty if no reply came.
  std::size_t line = 0;
};

// Results of other kinds, and those in which the probe sent nothing, are left out with a notice.
void parse_atlas_pings(std::string_view text, std::string_view name, const Notice& notice,
                       const std::function<void(const AtlasPing&)>& handle);

struct AtlasProbe {
  std::string id;
  Claim place;
  std::vector<std::string> aliases;  // Its addresses, and an anchor's host name.
};

// Reads the API's lists of probes or of anchors, or the daily archive. Probes without a place are left out with a
// notice.
std::vector<AtlasProbe> parse_atlas_probes(std::string_view text, std::string_view name, const Notice& notice);

}  // namespace driftway
