// recompute and export: checking the log without trusting the node that it came from.
#include <unistd.h>

#include "api/remote_archive.h"
#include "api/verdict_text.h"
#include "base/clock.h"
#include "base/quoted_text.h"
#include "cli/auditors/checked_export.h"
#include "cli/auditors/commands.h"
#include "cli/auditors/kept_epoch.h"
#include "client/checkpoint.h"
#include "config/node_files.h"
#include "files/content.h"
#include "files/whole_file.h"
#include "frozen/format1_tools/door.h"
#include "node/anchored_log.h"
#include "node/data_folder.h"
#include "node/epoch_export.h"
#include "node/inherit.h"
#include "store/sqlite_store.h"

#include "base/number_text.h"

namespace driftway {
namespace {

// Empty for "latest".
std::optional<Epoch> named_epoch(const LogOptions& options) {
  const std::string_view text = options.epoch;
  if (text == "latest") return std::nullopt;
  if (const auto number = parse_number<std::uint32_t>(text)) return Epoch{*number};
  throw Error("--epoch: {} is neither an epoch's number nor latest", quoted_text(text));
}

struct Source {
  std::unique_ptr<Archive> archive;
  Epoch epoch;
};

struct Inherited final : Archive {
  Inherited(std::unique_ptr<Archive> folder, Generation generation) : all(std::move(folder)), log(*all, generation) {}
  std::optional<Bytes> get(const Key& key) const override { return log.get(key); }

  std::unique_ptr<Archive> all;
  EarlierLog log;
};

Source open_folder(const LogOptions& options, const NetworkId& network, std::uint8_t format) {
  if (!options.node.empty()) throw Error("a log of format 1 is read from a node's folder: give --data, and not --node");
  std::optional<Epoch> epoch = named_epoch(options);
  std::unique_ptr<Archive> archive;
  try {
    archive = open_archive(options.data, format);
  } catch (const OfLaterFormat&) {  // It may have inherited the log.
    archive = open_archive(options.data);
  }
  if (const auto generation = find_earlier_log(*archive, network)) {
    if (!epoch)
      throw Error("{} holds that log from before a relaunch: name an epoch with --epoch", options.data.string());
    return {std::make_unique<Inherited>(std::move(archive), *generation), *epoch};
  }
  check_network_of(*archive, options.data, network);
  if (!epoch) epoch = start_of_head(*archive).last_complete;
  if (!epoch) throw Error("{} holds no complete epoch: name one with --epoch", options.data.string());
  return {std::move(archive), *epoch};
}

Source open_node(const Egress& egress, const LogOptions& options, const std::shared_ptr<const Network>& network) {
  const std::optional<Epoch> named = named_epoch(options);
  auto remote = std::make_unique<RemoteArchive>(egress, options.node, network->genesis.term_epochs);
  const auto checked = [&](Epoch claimed) {
    remote->check_reaches(*network, claimed);
    return claimed;
  };
  const Epoch epoch =
      named ? *named : checked(remote->last_complete([](const std::string& notice) { tell("{}", notice); }));
  if (remote->get({Table::kOpenings, epoch})) return {std::move(remote), epoch};
  const Epoch latest = checked(remote->last_complete());
  if (epoch >= latest) return {std::move(remote), epoch};
  tell("{} does not keep epoch {}: asking the nodes that do", options.node, epoch.value);
  return {with_epoch_from_keepers(egress, network, std::move(remote), latest, epoch), epoch};
}

Source open_source(const LogOptions& options, const std::shared_ptr<const Network>& network) {
  return options.node.empty() ? open_folder(options, network->id, kFormatVersion)
                              : open_node(options.egress(), options, network);
}

void show_epoch(Epoch epoch) { tell("checked epoch {}", epoch.value); }
void show_progress(const Outcome& outcome) { show_epoch(outcome.statement.epoch); }

auto check_file(const LogOptions& options, const NetworkId& network, const auto& check) {
  const std::optional<Epoch> wanted = named_epoch(options);
  const std::string bytes = read_file(options.file);
  try {
    Reader start(bytes_of(bytes));  // Every export starts with its format, its network and its epoch.
    start.get<std::uint8_t>();
    if (const auto found = start.get<NetworkId>(); found != network) {
      throw Invalid("it is of network {}, but the genesis file is that of {}", to_hex(found), to_hex(network));
    }
    if (const auto found = start.get<Epoch>(); wanted.value_or(found) != found)
      throw Invalid("it holds epoch {}", found.value);
    return check(bytes_of(bytes));
  } catch (const Invalid& cause) {
    throw Error("{} fails the check: {}", options.file.string(), binary_fault(bytes, cause));
  }
}

std::string summary_of(const auto& statement) {
  return fmt::format("epoch    {} ({})\nblock    {}\nverdict  {}\n", statement.epoch.value,
                     statement.complete ? "complete" : "incomplete", to_hex(statement.block),
                     to_hex(statement.verdict));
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

void tell_limits(const format1::Audit& checked) {
  tell(
      "epoch {} is of format 1, whose rule this program lacks: it passes the checks of seals, hashes and signatures, "
      "but is not judged again",
      checked.epoch.value);
  if (!checked.had_block) {
    tell("this copy does not hold its block");
  } else if (!checked.had_roster) {
    tell("this copy does not hold its roster, so only the committee's signatures vouch for its reports");
  }
}

void recompute_format1(const LogOptions& options, const format1::Network& network) {
  format1::Audit checked;
  if (options.file.empty()) {
    const Source source = open_folder(options, id_of(network), format1::kFormat);
    checked = format1::audit_log(network, *source.archive, source.epoch, show_epoch);
  } else {
    checked = check_file(options, id_of(network), [&](ByteView file) { return format1::audit_export(network, file); });
  }
  tell_limits(checked);
  write_result(options, summary_of(checked), [&] {
    const std::optional<Bytes>& verdict = checked.verdict_bytes;
    if (!verdict) {
      throw Error(
          "this copy holds the verdict's hash, but not the verdict. Use the data folder of a node that sealed "
          "the epoch, or release 0.1.0, which can judge it. To check this copy alone, use --format summary");
    }
    return options.format == "bytes" ? std::string(text_of(*verdict)) : format1::verdict_as(options.format, *verdict);
  });
}

std::optional<TrustedCommittee> checkpoint_of(const LogOptions& options, const Genesis& genesis) {
  std::optional<TrustedCommittee> trusted;
  if (!options.checkpoint.empty()) {
    if (!options.file.empty() && options.via.empty()) throw Error("--checkpoint with --file needs --via");
    const std::string undated = options.checkpoint.substr(0, options.checkpoint.find(' '));
    trusted = parse_option("--checkpoint", [&] { return parse_trusted_committee(undated); });
  }
  const std::int64_t epochs = trusted ? trusted->epoch.value : 0;
  if (SystemClock().now().wall > genesis.first_close + epochs * genesis.epoch_length + client::kLongestTrust) {
    tell(
        "by the count of epochs, this trusts a committee of over {} days ago, whose keys may have leaked. To rule that "
        "out, give a recent --checkpoint",
        client::kLongestTrust.count());
  }
  return trusted;
}

// Each returns the summary of the file that it has written.
std::string export_format1(const LogOptions& options, const format1::Network& network) {
  const Source source = open_folder(options, id_of(network), format1::kFormat);
  const auto [file, checked] = format1::export_file(network, *source.archive, source.epoch, show_epoch);
  tell_limits(checked);
  if (!checked.verdict_bytes) tell("this copy does not hold its verdict");
  write_file_atomically(options.out, text_of(file));
  return summary_of(checked);
}

EpochExport checked_export_of(const Source& source, const std::shared_ptr<const Network>& network,
                              const std::optional<TrustedCommittee>& trusted) {
  EpochExport exported = export_epoch(network, *source.archive, source.epoch, show_progress);
  const Outcome outcome = recompute(network, exported);
  if (trusted) check_against_checkpoint(*network, *source.archive, *trusted, outcome.statement);
  return exported;
}

std::string export_current(const LogOptions& options, const std::shared_ptr<const Network>& network) {
  const EpochExport exported = checked_export_of(open_source(options, network), network, {});
  write_file_atomically(options.out, text_of(encode(exported)));
  return summary_of(exported.record.seal.statement);
}

}  // namespace

void run_recompute(const LogOptions& options) {
  if (options.data.empty() && options.file.empty() && options.node.empty())
    throw Error("recompute needs --data or --file, or --node");
  if (const auto old = read_format1_genesis_file(options.genesis)) {
    if (!options.checkpoint.empty()) throw Error("a log of format 1 has no checkpoints");
    return recompute_format1(options, *old);
  }
  const std::shared_ptr<const Network> network = read_genesis_file(options.genesis);
  const std::optional<TrustedCommittee> trusted = checkpoint_of(options, network->genesis);
  Outcome outcome;
  Source source;
  if (options.file.empty()) {
    source = open_source(options, network);
    outcome = recompute(network, *source.archive, source.epoch, show_progress);
  } else {
    outcome =
        check_file(options, network->id, [&](ByteView file) { return recompute(network, decode<EpochExport>(file)); });
  }
  if (!options.via.empty())
    source.archive = std::make_unique<RemoteArchive>(options.egress(), options.via, network->genesis.term_epochs);
  if (trusted) check_against_checkpoint(*network, *source.archive, *trusted, outcome.statement);
  write_result(options, summary_of(outcome.statement), [&] {
    return options.format == "bytes" ? std::string(text_of(outcome.verdict))
                                     : verdict_as(options.format, decode<Verdict>(outcome.verdict));
  });
}

EpochExport checked_export(const Egress& egress, const LogOptions& options,
                           const std::shared_ptr<const Network>& network,
                           const std::optional<TrustedCommittee>& trusted) {
  return checked_export_of(open_node(egress, options, network), network, trusted);
}

void run_export(const LogOptions& options) {
  if (options.data.empty() && options.node.empty()) throw Error("export needs --data or --node");
  const auto old = read_format1_genesis_file(options.genesis);
  try {
    write_summary_of(options.out,
                     old ? export_format1(options, *old) : export_current(options, read_genesis_file(options.genesis)));
  } catch (const Invalid& cause) {
    throw Error("the log of {} fails the check against {}: {}",
                options.node.empty() ? options.data.string() : options.node.shown(), options.genesis.string(),
                cause.what());
  }
}

}  // namespace driftway
