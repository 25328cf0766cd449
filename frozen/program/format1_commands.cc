// recompute and export for a log of format 1. No later release has its rule, so it is checked and not judged again.
#include "cli/auditors/log_command.h"
#include "files/whole_file.h"
#include "frozen/format1/audit.h"
#include "frozen/format1/door.h"
#include "frozen/program/commands.h"
#include "frozen/program/format1_text.h"

namespace driftway::past {
namespace {

using format1::CheckedEpoch;

// Empty if it is of a later format.
std::optional<format1::Network> format1_network_in(const std::filesystem::path& file) {
  const std::string bytes = read_file(file);
  if (!format1::is_genesis(bytes_of(bytes))) return std::nullopt;
  try {
    return format1::Network(bytes_of(bytes));
  } catch (const Invalid& cause) {
    throw Error("{} is not a genesis file: {}", file.string(), cause.what());
  }
}

void tell_limits(const CheckedEpoch& checked) {
  tell(
      "epoch {} is of format 1, whose rule this program lacks: it passes the checks of seals, hashes and signatures, "
      "but is not judged again",
      checked.stored.seal.statement.epoch.value);
  if (!checked.stored.contents) {
    tell("this copy does not hold its block");
  } else if (!checked.had_roster) {
    tell("this copy does not hold its roster, so only the committee's signatures vouch for its reports");
  }
}

void recompute_format1(const LogOptions& options, const format1::Network& network) {
  if (!options.checkpoint.empty()) throw Error("a log of format 1 has no checkpoints");
  CheckedEpoch checked;
  if (options.file.empty()) {
    const Source source = open_folder(options, network.id, format1::kFormat);
    checked = check_log(network, *source.archive, source.epoch, show_epoch);
  } else {
    check_file(options, network.id,
               [&](ByteView file) { checked = check_export(network, format1::Export::from_file(file)); });
  }
  tell_limits(checked);
  write_result(options, summary_of(checked.stored.seal.statement), [&] {
    const std::optional<Bytes>& verdict = checked.stored.verdict;
    if (!verdict) {
      throw Error(
          "this copy holds the verdict's hash, but not the verdict. Use the data folder of a node that sealed "
          "the epoch, or release 0.1.0, which can judge it. To check this copy alone, use --format summary");
    }
    return options.format == "bytes" ? std::string(text_of(*verdict)) : format1::verdict_as(options.format, *verdict);
  });
}

std::string export_format1(const LogOptions& options, const format1::Network& network) {
  const Source source = open_folder(options, network.id, format1::kFormat);
  const format1::Export exported = export_of(network, *source.archive, source.epoch);
  CheckedEpoch checked = check_export(network, exported);
  if (!checked.had_roster) checked = check_log(network, *source.archive, source.epoch, show_epoch);
  tell_limits(checked);
  if (!checked.stored.verdict) tell("this copy does not hold its verdict");
  write_file_atomically(options.out, text_of(encode(exported)));
  return summary_of(checked.stored.seal.statement);
}

}  // namespace

void run_recompute(const LogOptions& options) {
  require_a_source(options);
  const std::optional<format1::Network> old = format1_network_in(options.genesis);
  old ? recompute_format1(options, *old) : driftway::run_recompute(options);
}

void run_export(const LogOptions& options) {
  const std::optional<format1::Network> old = format1_network_in(options.genesis);
  old ? write_export(options, [&] { return export_format1(options, *old); }) : driftway::run_export(options);
}

}  // namespace driftway::past
