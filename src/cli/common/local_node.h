// What `status` and `doctor` ask of a running node.
#pragma once

#include "config/config.h"
#include "http/client/egress.h"
#include "http/json.h"

namespace driftway {

inline constexpr const char* kDefaultConfig = "/etc/driftway-audit/node.toml";
inline constexpr std::uint16_t kUsualPublicHttpPort = 7401;

struct LocalNode {
  Egress egress;
  Url url;
  Json status;  // The answer of /v1/status.
  Json relays;  // The list in that of /v1/relays.

  static LocalNode at(const Egress& egress, const Url& url);  // Throws Error if no node answers there.
  const Json* find(const NodeConfig& config,
                   const RelayConfig& relay) const;        // Null unless it runs with these settings.
  void require_network(const NetworkId& network) const;    // Throws Error if it is of another.
  void require_relays_of(const NodeConfig& config) const;  // Likewise, or if it hosts others.
  // Throws Error with all that its operator must see to or wait for, apart from failing relays.
  void require_health(const std::optional<NodeConfig>& config) const;
  std::string probe_handicaps() const;  // What its system withholds that good times need. Empty if nothing.

 private:
  void require_no_trouble() const;
  void require_file_of(const NodeConfig& config) const;
  void require_taking_part(const std::optional<TrustedCommittee>& checkpoint) const;
};

std::string local_url(const NodeConfig& config);  // Throws Error if it has neither local_http nor monitor_http.
bool is_passed_over(const Json& relay);           // It is verified, but clients prefer others of its country.
std::string condition_of(const Json& relay);
std::string describe(const Json& relay);  // One of `relays`.

}  // namespace driftway
