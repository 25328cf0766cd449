// What `recompute` and `export` do alike for a log of any format: find its copy, and write their result.
#pragma once

#include <functional>

#include "cli/auditors/commands.h"
#include "log/archive.h"

namespace driftway {

void require_a_source(const LogOptions& options);
std::optional<Epoch> named_epoch(const LogOptions& options);  // Empty for "latest".

struct Source {
  std::shared_ptr<const Archive> archive;
  Epoch epoch;
};

Source open_folder(const LogOptions& options, const NetworkId& network, std::uint8_t format);

// Calls `check` with the export's bytes, if it is of that network and the wanted epoch.
void check_file(const LogOptions& options, const NetworkId& network, const std::function<void(ByteView)>& check);

void show_epoch(Epoch epoch);

std::string summary_of(const auto& statement) {
  return fmt::format("epoch    {} ({})\nblock    {}\nverdict  {}\n", statement.epoch.value,
                     statement.complete ? "complete" : "incomplete", to_hex(statement.block),
                     to_hex(statement.verdict));
}

void write_result(const LogOptions& options, const std::string& summary, const std::function<std::string()>& verdict);

// `write` writes the file, and returns its summary.
void write_export(const LogOptions& options, const std::function<std::string()>& write);

}  // namespace driftway
