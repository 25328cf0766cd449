// The command `history`, whose subcommands each list one kind of thing.
#pragma once

#include <map>

#include "cli/auditors/commands.h"

namespace driftway {

struct HistoryOptions {
  AskedNodes asked;
  std::string format = "text";
  std::string epoch;                         // Empty if it was not given.
  std::map<std::string, std::string> query;  // By the route's parameter. Those not given are empty.
  std::filesystem::path genesis;
  std::filesystem::path groups;
  std::string verdicts;  // A file to write.
};

// `path` is a route's, less ".csv" or ".json". Of several nodes it takes the one that lacks the fewest epochs.
void print_sheet(const HistoryOptions& options, const std::string& asked_path);

struct ListedEpochs {
  std::vector<Epoch> epochs;
  bool is_whole = false;  // The node that listed them knows all of the period.
};
ListedEpochs epochs_in_period(const HistoryOptions& options);

// From each epoch's block, which it downloads and checks. That is far smaller than the route's text.
void print_round_trips(const HistoryOptions& options);

}  // namespace driftway
