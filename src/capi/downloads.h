// How the functions of driftway_audit.h reach their sources.
#pragma once

#include <stop_token>

#include "capi/core/handle.h"
#include "capi/driftway_audit.h"

namespace driftway::capi {

std::unique_ptr<client::Transport> transport_over(driftway_download download, void* user, Milliseconds patience,
                                                  std::stop_token stop = {});

// The library's own HTTP: libcurl in the shared library, and static/plain_http.cc in the static one.
// `named` are the sources that the user gave. Throws a Failure rather than go around a proxy.
std::unique_ptr<client::Transport> own_transport(const EgressOptions& egress, const std::vector<Url>& named,
                                                 Milliseconds patience);

}  // namespace driftway::capi
