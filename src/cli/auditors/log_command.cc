#include "cli/auditors/log_command.h"

#include <unistd.h>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/whole_file.h"
#include "frozen/format1/door.h"
#include "log/earlier_logs.h"
#include "node/data_folder.h"
#include "node/epoch_export.h"
#include "store/sqlite_store.h"

namespace driftway {
namespace {

struct StartOfHead {  // In every format.
  NetworkId network;
  Epoch epoch;
  std::optional<Epoch> last_complete;
};

std::shared_ptr<const Archive> find_earlier_log(const std::shared_ptr<const Archive>& all, const NetworkId& network) {
  for (std::uint32_t generation = 1; generation <= UINT32_MAX / kEpochsAGeneration; ++generation) {
    auto log = std::make_shared<const EarlierLog>(all, generation);
    const std::optional<Bytes> ending = log->ending();
    if (!ending) break;
    if (format1::network_ended_in(*ending) == network) return log;
  }
  return nullptr;
}

}  // namespace

void require_a_source(const LogOptions& options) {
  if (options.data.empty() && options.file.empty() && options.node.empty())
    throw Error("recompute needs --data or --file, or --node");
}

std::optional<Epoch> named_epoch(const LogOptions& options) {
  const std::string_view text = options.epoch;
  if (text == "latest") return std::nullopt;
  if (const auto number = parse_number<std::uint32_t>(text)) return Epoch{*number};
  throw Error("--epoch: {} is neither an epoch's number nor latest", quoted_text(text));
}

Source open_folder(const LogOptions& options, const NetworkId& network, std::uint8_t format) {
  if (!options.node.empty()) throw Error("a log of format 1 is read from a node's folder: give --data, and not --node");
  std::optional<Epoch> epoch = named_epoch(options);
  std::shared_ptr<const Archive> archive;
  try {
    archive = open_archive(options.data, format);
  } catch (const OfLaterFormat&) {  // It may have inherited the log.
    archive = open_archive(options.data);
  }
  if (auto earlier = find_earlier_log(archive, network)) {
    if (!epoch)
      throw Error("{} holds that log from before a relaunch: name an epoch with --epoch", options.data.string());
    return {std::move(earlier), *epoch};
  }
  check_network_of(*archive, options.data, network);
  if (!epoch) epoch = Reader(archive->get({Table::kHead}).value()).get<StartOfHead>().last_complete;
  if (!epoch) throw Error("{} holds no complete epoch: name one with --epoch", options.data.string());
  return {std::move(archive), *epoch};
}

void show_epoch(Epoch epoch) { tell("checked epoch {}", epoch.value); }

void check_file(const LogOptions& options, const NetworkId& network, const std::function<void(ByteView)>& check) {
  const std::optional<Epoch> wanted = named_epoch(options);
  const std::string bytes = read_file(options.file, kLargestExportBytes);
  try {
    Reader start(bytes_of(bytes));  // Every export starts with its format, its network and its epoch.
    start.get<std::uint8_t>();
    if (const auto found = start.get<NetworkId>(); found != network) {
      throw Invalid("it is of network {}, but the genesis file is that of {}", to_hex(found), to_hex(network));
    }
    if (const auto found = start.get<Epoch>(); wanted.value_or(found) != found)
      throw Invalid("it holds epoch {}", found.value);
    check(bytes_of(bytes));
  } catch (const Invalid& cause) {
    throw Error("{} fails the check: {}", options.file.string(), binary_fault(bytes, cause));
  }
}

void write_result(const LogOptions& options, const std::string& summary, const std::function<std::string()>& verdict) {
  const auto wanted = [&] { return options.format == "summary" ? summary : verdict(); };
  if (!options.out.empty()) write_file_atomically(options.out, wanted());
  if (!options.out.empty() || options.format == "summary" ||
      (options.format == "bytes" && isatty(STDOUT_FILENO) != 0)) {
    return write_summary_of(options.out, summary);
  }
  write_notice(summary);
  write_output(verdict());
}

void write_export(const LogOptions& options, const std::function<std::string()>& write) {
  if (options.data.empty() && options.node.empty()) throw Error("export needs --data or --node");
  try {
    write_summary_of(options.out, write());
  } catch (const Invalid& cause) {
    throw Error("the log of {} fails the check against {}: {}",
                options.node.empty() ? options.data.string() : options.node.shown(), options.genesis.string(),
                cause.what());
  }
}

}  // namespace driftway
