#include "node/restart_trigger.h"

#include <spdlog/spdlog.h>

#include "directory/majority.h"
#include "explain/restart_words.h"
#include "protocol/common/timeouts.h"

namespace driftway {
namespace {

constexpr int kStallsAnEpoch = 6;
constexpr std::size_t kMostWarningsAnEpoch = 32;  // A hostile maintainer can serve another file each time.

}  // namespace

Milliseconds time_to_stall(const Genesis& genesis) {
  const Timeouts timeouts(genesis.epoch_length);
  return std::max(timeouts.epoch / kStallsAnEpoch, timeouts.overdue);
}

RestartTrigger::RestartTrigger(std::shared_ptr<const Network> network, std::span<const DirectoryFeed> feeds)
    : network_(std::move(network)) {
  for (const DirectoryFeed& feed : feeds) maintainers_.push_back(feed.trust.signer);
}

void RestartTrigger::warn_once(const std::string& source, std::string warning) {
  std::set<std::string>& given = warnings_[source];
  if (given.size() == kMostWarningsAnEpoch) return;
  if (const auto [kept, is_new] = given.insert(std::move(warning)); is_new) spdlog::warn("{}", *kept);
}

void RestartTrigger::see(const NodeView& view, Now now) {
  if (std::exchange(open_, view.epoch) != view.epoch) {
    overdue_since_.reset();
    warnings_.clear();
    read({});
  }
  if (!overdue_since_ && (view.stage != Stage::kOpen || now.wall >= view.closes_at)) overdue_since_ = now.steady;
  is_stalled_ = allows_restart(view.rules, view.epoch) && view.stage != Stage::kSealed && overdue_since_ &&
                now.steady >= *overdue_since_ + time_to_stall(network_->genesis);
  if (is_stalled_ && view.waits_with_its_peers()) {
    const bool lacks_pledges = view.restart.lacks_pledges;
    warn_once({}, fmt::format("epoch {} has stalled{}. {}", view.epoch.value,
                              lacks_pledges ? ", and waits for pledges" : "", what_ends_a_stall(lacks_pledges)));
  }
  const std::optional<std::uint32_t> pledged = view.restart.last_pledged_percent;
  const bool are_few = pledged && *pledged < kAmplePledgesPercent;
  if (!std::exchange(has_few_pledges_, are_few) && are_few) spdlog::warn("{}", few_pledges_words(*pledged));
}

std::string RestartTrigger::words_on(const RestartNotice& notice) const {
  const RestartRecord& record = notice.record();
  if (record.stalled_epoch() != open_) {
    return fmt::format("is for a stall in epoch {}, and this node waits in epoch {}", record.stalled_epoch().value,
                       open_.value);
  }
  const std::size_t strangers = notice.signers() - maintainers_behind(record, {&notice, 1}, maintainers_);
  return fmt::format(
      "has record {:.8}, which begins at epoch {}. {} of this node's {} maintainers signed that, and it takes {}{}",
      to_hex(record.hash()), record.first_epoch().value, maintainers_behind(record, notices_, maintainers_),
      maintainers_.size(), majority_of(maintainers_.size()),
      strangers == 0 || strangers > notice.signers()
          ? ""
          : fmt::format(". {} of its signatures are by keys that are not in `directory_key`", strangers));
}

void RestartTrigger::read(std::span<const RestartFile> files) {
  files_.assign(files.begin(), files.end());
  notices_.clear();
  findings_.clear();
  for (const auto& [name, text, failure] : files) {
    std::string& problem = findings_.emplace_back(failure.empty() ? "" : "no restart is asked for: " + failure);
    try {
      if (problem.empty())
        notices_.push_back(RestartNotice::parse(text, name, network_->id, network_->genesis.term_epochs));
    } catch (const Error& cause) {
      problem = cause.what();
    }
  }
  for (std::size_t file = 0, notice = 0; file < files.size(); ++file) {
    if (findings_[file].empty()) findings_[file] = fmt::format("{} {}", files[file].name, words_on(notices_[notice++]));
    warn_once(files[file].name, findings_[file]);
  }
}

std::optional<RestartRecord> RestartTrigger::due(const NodeView& view, std::span<const RestartFile> files) {
  if (!is_stalled(view.epoch)) return std::nullopt;
  if (!std::ranges::equal(files, files_)) read(files);
  std::optional<RestartRecord> record = signed_by_most(notices_, maintainers_, view.epoch);
  return record == view.restart.endorsed ? std::nullopt : record;
}

void RestartTrigger::on_answer(const RestartRecord& record, const Admission& answer) {
  if (answer.kind == Admission::Kind::kPending || answer.kind == Admission::Kind::kSealed) return;
  warn_once({}, fmt::format(
                    "most of the maintainers have signed a restart at epoch {}, but this node does not endorse it: {}",
                    record.first_epoch().value, answer.cause));
}

}  // namespace driftway
