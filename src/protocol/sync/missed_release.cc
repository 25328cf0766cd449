#include "protocol/sync/missed_release.h"

#include "log/memory_archive.h"
#include "protocol/epoch/quarantine.h"

namespace driftway {

MissedRelease::MissedRelease(LocalState& local, Outbox& outbox, Peers& peers)
    : local_(local), outbox_(outbox), peers_(peers) {
  if (const std::optional<Bytes> stored = local.archive.get(kAskedForReleaseIn))
    local.asked_for_release_in = decode<Epoch>(*stored);
}

void MissedRelease::before_skip() {
  const Pool kept = read_journal(local_.archive, local_.head.epoch).items;
  local_.requests_before_skip = kept.copy({Kind::kChange}, kept.held({Kind::kChange}));
  if (local_.quarantine.keys.empty()) return;
  if (kept.held({Kind::kNonce}).empty() && kept.held({Kind::kChange}).empty()) return;
  fetch_.reset();
  local_.asked_for_release_in = local_.head.epoch;
  outbox_.store({kAskedForReleaseIn, encode(local_.head.epoch)});
}

void MissedRelease::on_message(LinkId link, const Message& message) {
  if (fetch_) fetch_->on_message(link, message);
}

void MissedRelease::advance(OpenEpoch& open, const Keepers& keepers) {
  if (!local_.asked_for_release_in) return fetch_.reset();
  if (!local_.caught_up_at) return;
  const Epoch asked_in = *local_.asked_for_release_in;
  if (!local_.quarantine.keys.empty()) {
    local_.awaits_release = !outbox_.due(*local_.caught_up_at + outbox_.timeouts.silence);
    if (!fetch_) fetch_.emplace(outbox_, peers_, local_.archive, asked_in, true);
    if (!fetch_->advance(keepers) || !open.may_free_keys()) return;
    MemoryArchive fetched;
    fetched.commit(fetch_->writes());
    if (const auto block = fetched.load<Block>(Table::kBlock, asked_in)) {
      open.free_keys_by(fetched.load<State>(Table::kState, asked_in).value(), *block);
    }
  }
  fetch_.reset();
  give_up_missed_release(local_, outbox_);
}

}  // namespace driftway
