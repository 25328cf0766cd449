#include "protocol/sync/state_download.h"

#include "protocol/common/usual_sizes.h"

namespace driftway {

void StateDownload::expect(const Header& header, Generation generation) {
  const Epoch filed = filed_under(generation, header.epoch);
  if (std::exchange(filed_, filed) != filed) awaited_.clear();
  pages_.expect(header, generation);
  usual_bytes_ = kUsualStateBytesPerRelay * header.relays;
}

void StateDownload::ask(LinkId link, std::uint32_t pages) {
  const SteadyTime now = outbox_.now.steady;
  const std::uint32_t first = pages_.request(link).page;
  Awaited& awaited = awaited_[link];
  if (awaited.next_page <= first || now >= awaited.since + outbox_.timeouts.silence) awaited = {now, first};
  while (awaited.next_page < first + pages) outbox_.send(link, GetState{filed_.value(), awaited.next_page++});
}

bool StateDownload::on_message(LinkId link, const Message& message) {
  if (!awaited_.contains(link)) return false;
  if (const auto* refusal = std::get_if<Unavailable>(&message); refusal != nullptr && refusal->epoch == filed_) {
    awaited_.erase(link);
    request_.give_up_on(link);
  }
  const auto* page = std::get_if<StatePage>(&message);
  if (page == nullptr || !pages_.is_next(link, *page)) return false;
  const Milliseconds took = outbox_.now.steady - std::exchange(awaited_.at(link).since, outbox_.now.steady);
  const StatePages::Result result = pages_.add(link, *page);
  if (result == StatePages::Result::kWrong) {
    awaited_.erase(link);
    request_.give_up_on(link);
  }
  if (result == StatePages::Result::kWhole) awaited_.clear();
  if (result != StatePages::Result::kMore) return result == StatePages::Result::kWhole;

  const bool is_furthest = pages_.is_furthest(link);
  const std::size_t bytes = pages_.request(link).page * kPageBytes;
  if (is_furthest && bytes <= 2 * usual_bytes_) request_.renew(std::min(took, Timeouts::earned_by(kPageBytes)));
  // A page beyond the end would be refused, and that could pass for the answer to the caller's next request.
  const bool goes_on = bytes + kPageBytes < 3 * usual_bytes_ / 4;
  if (is_furthest || request_.is_with(link)) ask(link, is_furthest && goes_on ? 2 : 1);
  return false;
}

}  // namespace driftway
