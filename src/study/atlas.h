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
  std::string_view target_name;    // May be empty. Each probe may have looked it up for itself.
  std::optional<double> least_ms;  // Empty if no reply came.
  std::size_t line = 0;
};

// Results that say nothing of the way from a probe's listed place to the target are left out, and counted in notices.
void parse_atlas_pings(std::string_view text, std::string_view name, const ProbeLines& lines, const Notice& notice,
                       const std::function<void(const AtlasPing&)>& handle);

struct AtlasProbe {
  std::string id;
  std::optional<Claim> place;        // Empty if it has none that will do for this use.
  std::vector<std::string> aliases;  // The addresses at which it answers itself, and an anchor's host name.
  ProbeLine line;
};

// Reads the API's lists of probes or of anchors, or the daily archive. A notice counts the probes without a place.
std::vector<AtlasProbe> parse_atlas_probes(std::string_view text, std::string_view name, Places use,
                                           const Notice& notice);

}  // namespace driftway
