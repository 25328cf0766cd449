#pragma once

#include "base/address.h"
#include "http/client/client.h"

namespace driftway::lab {

// The body of the answer to an HTTP GET. Empty if there is none in time: in the lab, nodes are often down.
inline std::optional<std::string> try_download(const Endpoint& server, std::string_view path, Milliseconds longest) {
  try {
    return download(Egress::of_environment(), to_string(server), path, longest).body;
  } catch (const Error&) {
    return std::nullopt;
  }
}

inline std::string verdict_path(Epoch epoch) { return fmt::format("/v1/epochs/{}/verdict", epoch.value); }

}  // namespace driftway::lab
