// recompute and export: checking the log without trusting the node that it came from.

#include "api/remote_archive.h"
#include "api/verdict_text.h"
#include "base/clock.h"
#include "cli/auditors/checked_export.h"
#include "cli/auditors/commands.h"
#include "cli/auditors/kept_epoch.h"
#include "cli/auditors/log_command.h"
#include "cli/common/program.h"
#include "client/checkpoint.h"
#include "config/node_files.h"
#include "files/whole_file.h"
#include "frozen/format1/door.h"
#include "node/anchored_log.h"
#include "node/epoch_export.h"

namespace driftway {
namespace {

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
  const Gaps gaps = Gaps::of(*remote);
  const bool is_skipped = gaps.that_skips(epoch) != nullptr;
  if (is_skipped && !gaps.may_be_orphan(epoch))
    throw Error("there is no epoch {}: a restart has skipped that number", epoch.value);
  const Epoch latest = checked(remote->last_complete());
  if (epoch >= latest) return {std::move(remote), epoch};
  if (is_skipped) {
    tell("a restart has skipped epoch {}, so no node has it unless it was sealed as an orphan: asking for one",
         epoch.value);
  } else {
    tell("{} does not keep epoch {}: asking the nodes that do", options.node, epoch.value);
  }
  return {with_epoch_from_keepers(egress, network, std::move(remote), latest, epoch), epoch};
}

Source telling_of_orphan(Source source) {
  if (const Gaps gaps = Gaps::of(*source.archive); const Gap* gap = gaps.that_skips(source.epoch)) {
    tell("the restart at epoch {} left epoch {} out of the log. If it was sealed, it is an orphan",
         gap->record.first_epoch().value, source.epoch.value);
  }
  return source;
}

Source open_source(const LogOptions& options, const std::shared_ptr<const Network>& network) {
  return telling_of_orphan(options.node.empty() ? open_folder(options, network->id, kFormatVersion)
                                                : open_node(options.egress(), options, network));
}

void show_progress(const Outcome& outcome) { show_epoch(outcome.statement.epoch); }

// Even an archive's folder may lack epochs, and the user must not take a part of the log for all of it.
Outcome recompute_telling_extent(const std::shared_ptr<const Network>& network, const Source& source) {
  const Gaps gaps = Gaps::of(*source.archive);
  Epoch first;
  std::optional<Epoch> last;
  Outcome outcome = recompute(network, *source.archive, source.epoch, [&](const Outcome& each) {
    show_progress(each);
    const Epoch epoch = each.statement.epoch;
    if (epoch != Epoch{0} && gaps.before(epoch) != last) first = epoch;
    last = epoch;
  });
  if (first == Epoch{0}) {
    tell("every epoch since the genesis was replayed");
  } else {
    tell(
        "the log was replayed only from epoch {} on, since this copy lacks earlier ones. What those established rests "
        "on the seal",
        first.value);
  }
  return outcome;
}

std::shared_ptr<const Network> network_to_check(const LogOptions& options) {
  if (format1::is_genesis(bytes_of(read_file(options.genesis)))) throw NeedsThePast();
  std::shared_ptr<const Network> network = read_genesis_file(options.genesis);
  need_rules(network->genesis.first_rules());
  return network;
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

CheckedExport checked_export_of(const Source& source, const std::shared_ptr<const Network>& network,
                                const std::optional<TrustedCommittee>& trusted) {
  EpochExport exported = export_epoch(network, *source.archive, source.epoch, show_progress);
  Outcome outcome = recompute(network, exported);
  if (trusted) check_against_checkpoint(*network, *source.archive, *trusted, outcome.statement);
  return {network, std::move(exported), std::move(outcome)};
}

std::string export_current(const LogOptions& options, const std::shared_ptr<const Network>& network) {
  const EpochExport exported = checked_export_of(open_source(options, network), network, {}).exported;
  write_file_atomically(options.out, text_of(encode(exported)));
  return summary_of(exported.record.seal.statement);
}

}  // namespace

void run_recompute(const LogOptions& options) {
  require_a_source(options);
  const std::shared_ptr<const Network> network = network_to_check(options);
  const std::optional<TrustedCommittee> trusted = checkpoint_of(options, network->genesis);
  Outcome outcome;
  Source source;
  if (options.file.empty()) {
    source = open_source(options, network);
    outcome = recompute_telling_extent(network, source);
  } else {
    check_file(options, network->id, [&](ByteView file) { outcome = recompute(network, decode<EpochExport>(file)); });
  }
  if (!options.via.empty())
    source.archive = std::make_unique<RemoteArchive>(options.egress(), options.via, network->genesis.term_epochs);
  if (trusted) check_against_checkpoint(*network, *source.archive, *trusted, outcome.statement);
  write_result(options, summary_of(outcome.statement), [&] {
    return options.format == "bytes" ? std::string(text_of(outcome.verdict))
                                     : verdict_as(options.format, decode<Verdict>(outcome.verdict));
  });
}

CheckedExport checked_export(const Egress& egress, const LogOptions& options,
                             const std::shared_ptr<const Network>& network,
                             const std::optional<TrustedCommittee>& trusted) {
  need_rules(network->genesis.first_rules());
  return checked_export_of(telling_of_orphan(open_node(egress, options, network)), network, trusted);
}

void run_export(const LogOptions& options) {
  write_export(options, [&] { return export_current(options, network_to_check(options)); });
}

}  // namespace driftway
