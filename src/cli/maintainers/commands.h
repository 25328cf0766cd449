// The commands of those who launch a network and keep its directory.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/common/local_node.h"
#include "cli/common/telling.h"
#include "http/client/url.h"
#include "log/genesis.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace driftway {

void add_maintainer_commands(CLI::App& program);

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
  std::filesystem::path standing_from;
  std::filesystem::path old_genesis;
  bool trust_every_founder = false;
  bool force = false;
};
void run_genesis(const GenesisOptions& options);

struct DirectoryOptions {
  std::filesystem::path consensus;  // One of these three.
  std::filesystem::path onionoo;
  std::filesystem::path directory;
  std::vector<std::string> requests;
  std::vector<std::string> exclude;
  std::string network;            // Before there is a genesis.
  std::filesystem::path genesis;  // `out` needs it, and `key`.
  std::filesystem::path key;
  std::filesystem::path out;
  std::uint32_t valid_epochs = 24;
  Url node;
  std::uint32_t silent_epochs = 30 * 24;
  std::string format = "csv";
  bool force = false;
};
void run_directory(const DirectoryOptions& options);

struct RestartOptions {
  std::filesystem::path record;  // Without one, it proposes one.
  std::filesystem::path key;
  std::filesystem::path out;
  std::filesystem::path config = kDefaultConfig;
  Url node;
  bool force = false;
};
void run_restart(const RestartOptions& options);

}  // namespace driftway
