#include "protocol/sync/format1_fetch.h"

namespace driftway {
namespace {

constexpr std::size_t kMostBytes = 1536 * format1::kLargestRoster;  // A report, an entry and a finding for each.
constexpr int kMostAttempts = 16;  // Each is longer, and goes on where the last left off.

}  // namespace

Format1Fetch::Format1Fetch(Outbox& outbox, Peers& peers, const Archive& archive, Epoch epoch, LinkId holder,
                           const LogName& log)
    : outbox_(outbox),
      peers_(peers),
      request_(outbox, peers),
      log_(log),
      epoch_(epoch),
      committee_(EarlierLog(archive, log.generation)
                     .load<CommitteeKeys>(Table::kCommittee, peers.overlay().context().genesis().term_start(epoch))
                     .value()),
      holder_(holder) {
  // The check takes too long for this thread.
  pages_.expect(filed_under(log.generation, epoch), kMostBytes, {}, [](ByteView /*whole*/) { return true; });
}

void Format1Fetch::on_message(LinkId link, const Message& message) {
  request_.on_message(link, message);
  const auto* page = std::get_if<StatePage>(&message);
  if (page == nullptr || !request_.is_with(link) || !pages_.is_next(link, *page)) return;
  if (pages_.add(link, *page) == StatePages::Result::kMore) return request_.ask(pages_.request(link));
  request_.give_up_on(link);
  check(pages_.bytes());
}

void Format1Fetch::check(Bytes stored) {
  checking_ = true;
  outbox_.run(
      lifetime_,
      [stored = std::move(stored), log = log_, epoch = epoch_, committee = committee_] {
        std::vector<Write> writes;
        objection_to([&] {
          writes = writes_of_fetched_epoch(*log.format1, committee, filed_under(log.generation, epoch), stored);
        });
        return writes;
      },
      [this](std::vector<Write> writes) {
        is_checked_ = true;
        writes_ = std::move(writes);
      });
}

bool Format1Fetch::advance() {
  if (checking_) return is_checked_;
  if (!peers_.all().contains(holder_) || request_.attempts() > kMostAttempts) return true;
  if (request_.choose({holder_})) request_.ask(pages_.request(request_.link()));
  return false;
}

}  // namespace driftway
