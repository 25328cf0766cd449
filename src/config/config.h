// A node's TOML file (docs/operating.md). Nothing in it can change a verdict.
#pragma once

#include <filesystem>

#include "directory/source.h"
#include "http/client/url.h"
#include "probe/pacing.h"
#include "roster/entry.h"
#include "roster/trusted_committee.h"

namespace driftway {

struct RelayConfig {
  Description description;  // Its peer port is that of `peer_listen`, and `name_mirror` sets its mirror port.
  std::filesystem::path key_file;
  std::vector<Endpoint> probe_listen;  // Behind a NAT. Empty: the description's own addresses and probe port.
  bool leaving = false;

  bool operator==(const RelayConfig&) const = default;
  std::vector<Endpoint> probe_endpoints() const;  // What it listens at.
};

struct NodeConfig {
  std::filesystem::path genesis;
  std::filesystem::path data;
  std::vector<DirectorySource> directories;  // One for each maintainer. Only a node with no relays may have none.
  std::vector<Endpoint> peer_listen;         // All on one port.
  std::vector<Endpoint> public_http;         // The read-only routes.
  std::vector<Endpoint> local_http;          // Every route. Loopback only.
  std::vector<Endpoint> monitor_http;        // Status and metrics, for the operator's other machines.
  std::vector<Endpoint> seeds;
  std::optional<std::uint16_t> mirror_port;  // To give clients in place of `public_http`'s. 0: none.
  bool public_page = false;                  // Serves the page at public_http too.
  bool archive = false;
  std::uint32_t recent_epochs = 48;
  std::uint32_t worker_threads = 2;
  std::uint32_t probes_per_second = Pacing{}.machine_questions_per_second;
  std::uint32_t http_mbit = 5;          // Half of the slowest line that is planned for. 0: no limit.
  std::uint32_t http_gb_a_month = 100;  // What Tor asks of a relay. 0: no limit.
  std::optional<TrustedCommittee> checkpoint;
  std::vector<RelayConfig> relays;
  Digest file_digest;  // Of the keys and values that it was read from, whatever their order, spaces and comments.

  bool operator==(const NodeConfig&) const = default;
  Families families() const;  // That the node has an address of, and so can dial. It may be none.
  // What to bind for the relay. It shares another relay's wildcard socket on the same port, as both cannot be bound.
  std::vector<Endpoint> probe_sockets(const RelayConfig& relay) const;
};

// Gives the mirror port to the first relay that is not leaving, and to no other: a node's line does not grow with its
// relays, so its share of the clients must not.
void name_mirror(NodeConfig& config);

// Paths in the file are relative to its folder. Throws Error, naming the line.
NodeConfig read_config(const std::filesystem::path& file);
NodeConfig parse_config(std::string_view text, const std::filesystem::path& file);

// What any line of the file sets `data` to, however wrong the other lines are. Throws Error if it cannot be read.
std::vector<std::filesystem::path> data_folders_named_in(const std::filesystem::path& file);

// The text of a file, with comments, that reads back as `config`.
std::string config_text(const NodeConfig& config);

// The text of `file` with the relays and listeners of `wanted`, which is what read_config gave, with changes. Comments
// and all other lines stay. A relay is known by its key file. Throws Error if the result would not be valid.
std::string edited_config_text(const std::filesystem::path& file, const NodeConfig& wanted);

}  // namespace driftway
