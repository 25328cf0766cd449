#include "protocol/sync/missed_release.h"

#include "log/memory_archive.h"

namespace driftway {
namespace {

constexpr Key kAskedIn{Table::kQuarantine, {}, 2};

}  // namespace

MissedRelease::MissedRelease(LocalState& local, Outbox& outbox, Peers& peers)
    : local_(local), outbox_(outbox), peers_(peers) {
  if (const std::optional<Bytes> stored = local.archive.get(kAskedIn)) asked_in_ = decode<Epoch>(*stored);
}

void MissedRelease::before_skip() {
  const Pool kept = read_journal(local_.archive, local_.head.epoch).items;
  local_.requests_before_skip = kept.copy({Kind::kChange}, kept.held({Kind::kChange}));
  if (local_.quarantine.keys.empty()) return;
  if (kept.held({Kind::kNonce}).empty() && kept.held({Kind::kChange}).empty()) return;
  fetch_.reset();
  asked_in_ = local_.head.epoch;
  outbox_.store({kAskedIn, encode(*asked_in_)});
}

void MissedRelease::on_message(LinkId link, const Message& message) {
  if (fetch_) fetch_->on_message(link, message);
}

void MissedRelease::advance(OpenEpoch& open, const Keepers& keepers) {
  if (!asked_in_ || !local_.caught_up_at) return;
  if (!local_.quarantine.keys.empty()) {
    local_.awaits_release = !outbox_.due(*local_.caught_up_at + outbox_.timeouts.silence);
    if (!fetch_) fetch_.emplace(outbox_, peers_, local_.archive, *asked_in_, true);
    if (!fetch_->advance(keepers) || !open.may_free_keys()) return;
    MemoryArchive fetched;
    fetched.commit(fetch_->writes());
    if (const auto block = fetched.load<Block>(Table::kBlock, *asked_in_)) {
      open.free_keys_by(fetched.load<State>(Table::kState, *asked_in_).value(), *block);
    }
  }
  fetch_.reset();
  asked_in_.reset();
  local_.awaits_release = false;
  outbox_.store({kAskedIn});
}

}  // namespace driftway
