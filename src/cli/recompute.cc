// recompute and export: checking the log without trusting the node that it came from.
#include <unistd.h>

#include <charconv>

#include "api/remote_archive.h"
#include "api/verdict_text.h"
#include "cli/operator_commands.h"
#include "files/csv_reader.h"
#include "files/whole_file.h"
#include "io/sqlite_store.h"
#include "node/data_folder.h"
#include "node/epoch_export.h"
#include "node/node_files.h"

namespace driftway {
namespace {

// Empty for "latest".
std::optional<Epoch> named_epoch(const LogOptions& options) {
  const std::string_view text = options.epoch;
  if (text == "latest") return std::nullopt;
  Epoch epoch;
  const auto parsed = std::from_chars(text.begin(), text.end(), epoch.value);
  if (parsed.ec != std::errc{} || parsed.ptr != text.end()) {
    throw Error("--epoch: {} is neither an epoch's number nor latest", quoted_text(text));
  }
  return epoch;
}

struct Source {
  std::unique_ptr<Archive> archive;
  Epoch epoch;
};

Source open_source(const LogOptions& options, const Network& network) {
  std::optional<Epoch> epoch = named_epoch(options);
  if (!options.node.empty()) {
    auto remote = std::make_unique<RemoteArchive>(options.node, network.genesis.term_epochs);
    if (!epoch) epoch = remote->last_complete();
    return {std::move(remote), *epoch};
  }
  std::unique_ptr<Archive> archive = open_archive(options.data);
  check_network_of(*archive, options.data, network);
  if (!epoch) epoch = archive->load<Head>(Table::kHead)->last_complete;
  if (!epoch) throw Error("{} holds no complete epoch: name one with --epoch", options.data.string());
  return {std::move(archive), *epoch};
}

void show_progress(const Outcome& outcome) { tell("checked epoch {}", outcome.statement.epoch.value); }

Outcome recompute_file(const LogOptions& options, const std::shared_ptr<const Network>& network) {
  const std::optional<Epoch> wanted = named_epoch(options);
  const std::string bytes = read_file(options.file);
  try {
    const auto exported = decode<EpochExport>(bytes_of(bytes));
    if (wanted && *wanted != exported.epoch) throw Invalid("it holds epoch {}", exported.epoch.value);
    return recompute(network, exported);
  } catch (const Invalid& cause) {
    throw Error("{} fails the check: {}", options.file.string(), cause.what());
  }
}

std::string summary_of(const Statement& statement) {
  return fmt::format("epoch    {} ({})\nblock    {}\nverdict  {}\n", statement.epoch.value,
                     statement.complete ? "complete" : "incomplete", to_hex(statement.block),
                     to_hex(statement.verdict));
}

std::string verdict_in(std::string_view format, const Bytes& verdict) {
  return format == "bytes" ? std::string(text_of(verdict)) : verdict_as(format, decode<Verdict>(verdict));
}

}  // namespace

void run_recompute(const LogOptions& options) {
  if (options.data.empty() && options.file.empty()) throw Error("recompute needs --data or --file");
  const std::shared_ptr<const Network> network = read_genesis_file(options.genesis);
  Outcome outcome;
  if (options.file.empty()) {
    const Source source = open_source(options, *network);
    outcome = recompute(network, *source.archive, source.epoch, show_progress);
  } else {
    outcome = recompute_file(options, network);
  }

  if (!options.out.empty()) write_file_atomically(options.out, verdict_in(options.format, outcome.verdict));
  if (!options.out.empty() || (options.format == "bytes" && isatty(STDOUT_FILENO) != 0)) {
    return write_output(summary_of(outcome.statement));
  }
  fmt::print(stderr, "{}", summary_of(outcome.statement));
  write_output(verdict_in(options.format, outcome.verdict));
}

void run_export(const LogOptions& options) {
  if (options.data.empty() && options.node.empty()) throw Error("export needs --data or --node");
  const std::shared_ptr<const Network> network = read_genesis_file(options.genesis);
  const Source source = open_source(options, *network);
  try {
    const EpochExport exported = export_epoch(network, *source.archive, source.epoch, show_progress);
    const Statement statement = recompute(network, exported).statement;
    write_file_atomically(options.out, text_of(encode(exported)));
    write_output(summary_of(statement));
  } catch (const Invalid& cause) {
    throw Error("the log of {} fails the check against {}: {}",
                options.node.empty() ? options.data.string() : options.node, options.genesis.string(), cause.what());
  }
}

}  // namespace driftway
