// The commands of operators, maintainers and auditors, apart from the parsing of their options. Each throws Error.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/asked_nodes.h"
#include "cli/study.h"
#include "files/whole_file.h"
#include "http/client/url.h"
#include "log/genesis.h"

namespace driftway {

void run_keygen(const std::filesystem::path& key_file);

inline constexpr std::uint16_t kUsualPublicHttpPort = 7401;

struct InitOptions {
  std::filesystem::path folder = ".";
  std::filesystem::path data = "data";
  std::string directory = "directory.csv";  // Or a URL.
  std::string directory_key;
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
};
void run_init(const InitOptions& options);

struct RequestOptions {
  std::filesystem::path config = kDefaultConfig;
  std::string network;
  std::vector<std::string> tor_keys;
};
void run_request(const RequestOptions& options);

struct GenesisOptions {
  Genesis genesis;  // Its name and whole-number parameters.
  std::vector<std::string> requests;
  std::filesystem::path out;
  std::string seed;
  std::string first_close;
  std::int64_t epoch_length_s = genesis.epoch_length.count();
  std::int64_t deadline_s = genesis.deadline.count();
  std::filesystem::path directory;
  std::filesystem::path model;
  std::filesystem::path history;
  std::string standing_before;
  bool trust_every_founder = false;
  bool force = false;
};
void run_genesis(const GenesisOptions& options);

struct DirectoryOptions {
  std::filesystem::path consensus;  // One of these three.
  std::filesystem::path onionoo;
  std::filesystem::path directory;
  std::vector<std::string> requests;
  std::filesystem::path exclude;
  std::string network;            // Before there is a genesis.
  std::filesystem::path genesis;  // `out` needs it, and `key`.
  std::filesystem::path key;
  std::filesystem::path out;
  std::uint32_t valid_epochs = 24;
  std::string format = "csv";
  bool force = false;
};
void run_directory(const DirectoryOptions& options);

struct NodeOptions {
  std::filesystem::path config = kDefaultConfig;
  bool is_new = false;
  bool recover = false;
  bool moved = false;
  bool never_restored = false;
  bool prepare_only = false;
};
void run_node_command(const NodeOptions& options);

struct LogOptions {
  std::filesystem::path genesis;
  std::filesystem::path data;  // One of these three.
  std::filesystem::path file;
  Url node;
  std::string epoch = "latest";
  std::filesystem::path out;
  std::string format = "bytes";
  std::string checkpoint;
  Url via;
};
void run_recompute(const LogOptions& options);
void run_export(const LogOptions& options);

struct HealthOptions {
  std::filesystem::path config = kDefaultConfig;
  Url node;
  std::filesystem::path fleet;
  std::string format = "text";
};
void run_status(const HealthOptions& options);
void run_fleet_status(const HealthOptions& options);  // Without `fleet`, of the one node.
void run_doctor(const HealthOptions& options);

struct ExplainOptions {
  std::string relay;
  AskedNodes asked;
  std::string epoch = "latest";
  bool all = false;
  std::string format = "text";
  StudyOptions study;  // With round trips, no node is asked.
};
void run_explain(const ExplainOptions& options);

// Puts the option's name before the message of any Invalid that `parse` throws.
template <typename Parse>
auto parse_option(std::string_view name, Parse parse) {
  try {
    return parse();
  } catch (const Invalid& cause) {
    throw Error("{}: {}", name, cause.what());
  }
}

template <typename... Arguments>
void tell(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_notice(fmt::format("driftway-audit: {}\n", fmt::format(format, std::forward<Arguments>(arguments)...)));
}

}  // namespace driftway
