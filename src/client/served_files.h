// The files that mirrors serve, within bounds that no mirror can choose.
#pragma once

#include <functional>

#include "client/bundle.h"
#include "client/refresh_file.h"
#include "log/gaps.h"
#include "log/restart_proof.h"

namespace driftway::client {

// Returns the file at a path such as "/v1/epochs/latest/bundle". Throws Error if it cannot, and Invalid if the source
// may merely lack that file.
using Source = std::function<Bytes(const std::string& path)>;

// A mirror's cause for not serving `latest`. It serves the newest verdict that it has as `held`.
inline constexpr const char* kNotCaughtUp = "this node has not yet caught up with its peers";
std::string held_path(std::string latest_path);

inline constexpr const char* kRestartsPath = "/v1/restarts/index";
inline std::string path_of(const Gap& gap) { return fmt::format("/v1/restarts/{}", gap.proven_under.value); }

// No honest file there is longer (docs/formats.md, "Limits"). A signed checkpoint has an empty path.
std::size_t largest_bytes_of(std::string_view path);

// Each throws Invalid unless the file is of that kind. None checks a signature.
Statement statement_at(const Source& source, const std::string& path);
RefreshFile refresh_file_at(const Source& source, const std::string& path);
Bundle bundle_at(const Source& source, const std::string& path);
std::vector<Handover> handovers_at(const Source& source, const std::string& path);
Gaps gaps_at(const Source& source, const std::string& path);
RestartProof restart_at(const Source& source, const std::string& path);

}  // namespace driftway::client
