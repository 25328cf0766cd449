#include "protocol/quarantine/door.h"

#include "log/memory_archive.h"
#include "protocol/epoch/held_tickets.h"
#include "protocol/quarantine/picked_changes.h"
#include "protocol/quarantine/quarantine_guard.h"

namespace driftway {
namespace {

template <typename Made, typename Base, typename... Given>
std::unique_ptr<Base> make_as(Given... given) {
  return std::make_unique<Made>(given...);
}

}  // namespace

OldEpochParts old_epoch_parts() { return {make_as<QuarantineGuard>, make_as<PickedChanges>}; }

OldGuard::OldGuard(LocalState& local, Outbox& outbox, Peers& peers) : local_(local), outbox_(outbox), peers_(peers) {
  if (const std::optional<Bytes> stored = local.archive.get(kAskedForReleaseIn))
    local.asked_for_release_in = decode<Epoch>(*stored);
}

void OldGuard::on_start(const Context& context) {
  if (!local_.tickets) quarantine_new_keys(local_, outbox_, context);
}

void OldGuard::on_skip(const Context& left, const Context& reached) {
  if (local_.tickets) return;
  const Pool kept = read_journal(local_.archive, left.epoch()).items;
  local_.requests_before_skip = kept.copy({Kind::kChange}, kept.held({Kind::kChange}));
  const bool has_asked = !kept.held({Kind::kNonce}).empty() || !kept.held({Kind::kChange}).empty();
  if (has_asked && !local_.quarantine.keys.empty()) {
    fetch_.reset();
    local_.asked_for_release_in = left.epoch();
    outbox_.store({kAskedForReleaseIn, encode(left.epoch())});
  }
  quarantine_keys_that_a_skip_hides(local_, outbox_, left, reached);
}

void OldGuard::on_new_epoch(const Context& context, bool has_skipped) {
  if (local_.tickets) return;
  quarantine_keys_that_reported_elsewhere(local_, outbox_, context);
  if (!context.has_tickets()) return;
  // Free keys get the blank ticket. A skip may have hidden another store that got it too, so it is then suspended.
  HeldTickets& tickets = local_.tickets.emplace();
  for (const PublicKey& key : local_.head.hosted.value()) tickets.push_back({key, kBlankTicket, {}, has_skipped});
  for (const PublicKey& key : local_.suspended_keys) tickets.push_back({key, kBlankTicket, {}, true});
  forget_quarantine(local_, outbox_);
  store_tickets(local_, outbox_);
}

void OldGuard::on_message(LinkId link, const Message& message) {
  if (fetch_) fetch_->on_message(link, message);
}

void OldGuard::advance(OpenEpoch& open, const Keepers& keepers) {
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
