#include "protocol/sync/state_download.h"

#include "protocol/common/usual_sizes.h"

namespace driftway {

void StateDownload::expect(const Header& header, Generation generation) {
  const Epoch filed = filed_under(generation, header.epoch);
  if (std::exchange(filed_, filed) != filed) awaited_since_.clear();
  pages_.expect(header, generation);
  likely_bytes_ = 2 * kUsualStateBytesPerRelay * header.relays;
}

void StateDownload::ask(LinkId link) {
  const auto awaited = awaited_since_.find(link);
  const SteadyTime now = outbox_.now.steady;
  if (awaited != awaited_since_.end() && now < awaited->second + outbox_.timeouts.silence) return;
  awaited_since_[link] = now;
  outbox_.send(link, pages_.request(link));
}

bool StateDownload::on_message(LinkId link, const Message& message) {
  if (!awaited_since_.contains(link)) return false;
  if (const auto* refusal = std::get_if<Unavailable>(&message); refusal != nullptr && refusal->epoch == filed_) {
    awaited_since_.erase(link);
    request_.give_up_on(link);
  }
  const auto* page = std::get_if<StatePage>(&message);
  if (page == nullptr || !pages_.is_next(link, *page)) return false;
  const Milliseconds took = outbox_.now.steady - awaited_since_.extract(link).mapped();
  const StatePages::Result result = pages_.add(link, *page);
  if (result == StatePages::Result::kWrong) request_.give_up_on(link);
  if (result == StatePages::Result::kWhole) awaited_since_.clear();
  if (result != StatePages::Result::kMore) return result == StatePages::Result::kWhole;

  const bool is_furthest = pages_.is_furthest(link);
  if (is_furthest && pages_.request(link).page * kPageBytes <= likely_bytes_) {
    request_.renew(std::min(took, Timeouts::earned_by(kPageBytes)));
  }
  if (is_furthest || request_.is_with(link)) ask(link);
  return false;
}

}  // namespace driftway
