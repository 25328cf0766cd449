#include "node/restart_trigger.h"

#include <spdlog/spdlog.h>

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

void RestartTrigger::warn_once(std::string warning) {
  if (warnings_.size() == kMostWarningsAnEpoch) return;
  if (const auto [kept, is_new] = warnings_.insert(std::move(warning)); is_new) spdlog::warn("{}", *kept);
}

void RestartTrigger::see(const NodeView& view, Now now) {
  if (std::exchange(open_, view.epoch) != view.epoch) {
    overdue_since_.reset();
    warnings_.clear();
  }
  if (!overdue_since_ && (view.stage != Stage::kOpen || now.wall >= view.closes_at)) overdue_since_ = now.steady;
  is_stalled_ = view.rules >= kFirstRulesWithAttendance && view.stage != Stage::kSealed && overdue_since_ &&
                now.steady >= *overdue_since_ + time_to_stall(network_->genesis);
  if (is_stalled_ && view.newest_heard <= view.epoch) {
    warn_once(fmt::format("epoch {} has stalled{}. {}", view.epoch.value,
                          view.restart.lacks_pledges ? ", and waits for pledges" : "", kWhatEndsAStall));
  }
  const std::optional<std::uint32_t> pledged = view.restart.last_pledged_percent;
  const bool are_few = pledged && *pledged < kAmplePledgesPercent;
  if (!std::exchange(has_few_pledges_, are_few) && are_few) spdlog::warn("{}", few_pledges_words(*pledged));
}

std::optional<RestartRecord> RestartTrigger::due(const NodeView& view, std::span<const RestartFile> files) {
  if (!is_stalled(view.epoch)) return std::nullopt;
  if (!std::ranges::equal(files, files_)) {
    files_.assign(files.begin(), files.end());
    notices_.clear();
    for (const auto& [name, text] : files) {
      try {
        notices_.push_back(RestartNotice::parse(text, name, network_->id, network_->genesis.term_epochs));
      } catch (const Error& cause) {
        warn_once(cause.what());
      }
    }
  }
  std::optional<RestartRecord> record = signed_by_most(notices_, maintainers_, view.epoch);
  return record == view.restart.endorsed ? std::nullopt : record;
}

void RestartTrigger::on_answer(const RestartRecord& record, const Admission& answer) {
  if (answer.kind == Admission::Kind::kPending || answer.kind == Admission::Kind::kSealed) return;
  warn_once(
      fmt::format("most of the maintainers have signed a restart at epoch {}, but this node does not endorse it: {}",
                  record.first_epoch().value, answer.cause));
}

}  // namespace driftway
