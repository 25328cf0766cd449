// What `status` and `doctor` ask of a running node.
#pragma once

#include "config/config.h"
#include "http/client/url.h"
#include "http/json.h"

namespace driftway {

struct LocalNode {
  Url url;
  Json status;  // The answer of /v1/status.
  Json relays;  // The list in that of /v1/relays.

  static LocalNode at(const Url& url);  // Throws Error if no node answers there.
  const Json* find(const NodeConfig& config,
                   const RelayConfig& relay) const;      // Null unless it runs with these settings.
  void require_network(const NetworkId& network) const;  // Throws Error if it is of another.
  void require_file_of(const NodeConfig& config) const;  // Throws Error if that was edited since its start.
  void require_no_trouble() const;  // Throws Error with what its operator must see to, apart from failing relays.
};

std::string local_url(const NodeConfig& config);  // Throws Error if it has neither local_http nor monitor_http.
std::string describe(const Json& relay);          // One of `relays`.

}  // namespace driftway
