// The commands of those who run relays.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/common/local_node.h"
#include "cli/common/telling.h"
#include "http/client/egress.h"
#include "log/genesis.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace driftway {

void add_operator_commands(CLI::App& program);
void add_watch_command(CLI::App& program);
// For a command line that did not parse. A `node --recover` in it still counts as the operator's word about the store.
void note_malformed_recovery(std::span<char* const> words);

void run_keygen(const std::filesystem::path& key_file);

struct InitOptions {
  std::filesystem::path folder = ".";
  std::filesystem::path data = "data";
  std::vector<std::string> directories{"directory.csv"};  // Or URLs.
  std::vector<std::string> directory_keys;
  std::filesystem::path key;     // Empty: make one.
  std::string network;           // Empty unless the relay is a founder.
  std::filesystem::path relays;  // CSV of many, instead of the next five.
  std::string id;
  std::string address;
  std::string country;
  double latitude = 0;
  double longitude = 0;
  std::filesystem::path fleet;  // Like `relays`, with a machine for each.
  std::string machine;          // The one of those to make. Empty: all.
  bool restore = false;         // The log has the relays, and the next two say where to read it.
  std::filesystem::path checkpoint;
  std::vector<std::string> sources;
  std::string monitor;
  std::uint16_t port = 7400;
  std::optional<std::uint16_t> public_http_port;
  std::uint16_t local_http_port = 7402;
  bool force = false;

  bool makes_whole_fleet() const { return !fleet.empty() && machine.empty(); }
  Egress egress() const {
    std::vector<Url> named(sources.begin(), sources.end());
    named.insert(named.end(), directories.begin(), directories.end());
    return Egress::of_environment(named);
  }
};
void run_init(const InitOptions& options);

struct RequestOptions {
  std::filesystem::path config = kDefaultConfig;
  std::string network;
  std::vector<std::string> tor_keys;
};
void run_request(const RequestOptions& options);

struct NodeOptions {
  std::filesystem::path config = kDefaultConfig;
  bool is_new = false;
  bool recover = false;
  bool moved = false;
  bool never_restored = false;
  std::optional<std::uint32_t> lost_before_close;
  bool prepare_only = false;
};
void run_node_command(const NodeOptions& options);

struct HealthOptions {
  std::filesystem::path config = kDefaultConfig;
  Url node;
  std::filesystem::path fleet;
  std::string format = "text";
};
void run_status(const HealthOptions& options);
void run_fleet_status(const HealthOptions& options);  // Without `fleet`, of the one node.
void run_doctor(const HealthOptions& options);

}  // namespace driftway
