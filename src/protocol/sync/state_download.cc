#include "protocol/sync/state_download.h"

#include "files/patch.h"
#include "protocol/common/usual_sizes.h"

namespace driftway {
namespace {

constexpr std::size_t kMostStateHelpers = 3;
constexpr std::uint32_t kPagesLeftToTheChosen = 4;  // It may have been asked for these before a helper's page comes.

}  // namespace

void StateDownload::expect(const Header& header) {
  if (std::exchange(epoch_, header.epoch) == header.epoch) return;
  awaited_.clear();
  helpers_.clear();
  pages_left_to_helpers_ = 0;
  trusted_bytes_ = 0;
  checked_ = header.has_paged_state ? std::optional(CheckedPages(header.state)) : std::nullopt;
  pages_.expect(header);
  usual_bytes_ = kLeastStateBytesPerRelay * header.relays;
}

void StateDownload::ask(LinkId link, std::uint32_t pages) {
  const SteadyTime now = outbox_.now.steady;
  const std::uint32_t first = next_page(link);
  Awaited& awaited = awaited_[link];
  if (awaited.next_page <= first || now >= awaited.since + outbox_.timeouts.silence) awaited = {now, first};
  while (awaited.next_page < first + pages) {
    const std::uint32_t page = awaited.next_page++;
    outbox_.send(link, GetState{epoch_.value(), checked_ && page == 0 ? GetState::kIndexAndFirstPage : page});
  }
}

void StateDownload::ask_for_help(std::vector<LinkId> others) {
  if (!checked_ || checked_->held().size() <= 2 * kPagesLeftToTheChosen) return;
  for (auto& [link, helper] : helpers_) {
    const bool is_of_use = helper.page > checked_->next_page() && std::ranges::count(others, link) != 0;
    if (!helper.ask_again_at || !is_of_use || !outbox_.due(*helper.ask_again_at)) continue;
    helper.ask_again_at.reset();
    outbox_.send(link, GetState{epoch_.value(), helper.page});
  }
  std::erase_if(others, [this](LinkId link) { return awaited_.contains(link) || helpers_.contains(link); });
  if (!others.empty() && helpers_.size() < kMostStateHelpers) ask_helper(others[outbox_.random.below(others.size())]);
}

void StateDownload::ask_helper(LinkId link) {
  const auto end = static_cast<std::uint32_t>(checked_->held().size()) - pages_left_to_helpers_;
  if (end <= checked_->next_page() + kPagesLeftToTheChosen) return;
  ++pages_left_to_helpers_;
  helpers_[link] = {end - 1};
  outbox_.send(link, GetState{epoch_.value(), end - 1});
}

// The next page is left to the chosen peer, since only its answer brings the next request.
bool StateDownload::take_from_helper(LinkId link, const StatePage& page) {
  const auto helper = helpers_.find(link);
  if (helper == helpers_.end() || page.epoch != epoch_ || page.page != helper->second.page) return false;
  if (page.page <= checked_->next_page()) return false;
  if (checked_->add(page.page, page.bytes) == StatePages::Result::kMore) ask_helper(link);
  return true;
}

bool StateDownload::on_message(LinkId link, const Message& message) {
  const auto* page = std::get_if<StatePage>(&message);
  if (page != nullptr && page->page >= StatePage::kPacked) {
    if (!checked_ || page->epoch != epoch_ || !(awaited_.contains(link) || helpers_.contains(link))) return false;
    return on_message(
        link, StatePage{page->epoch, page->page - StatePage::kPacked, apply_patch(page->bytes, {}, kPageBytes)});
  }
  if (page != nullptr && take_from_helper(link, *page)) return false;
  const auto* refusal = std::get_if<Unavailable>(&message);
  const bool is_refused = refusal != nullptr && refusal->epoch == epoch_;
  if (is_refused && helpers_.contains(link))
    helpers_[link].ask_again_at = outbox_.now.steady + outbox_.timeouts.request;
  if (!awaited_.contains(link)) return false;
  if (is_refused) {
    awaited_.erase(link);
    request_.give_up_on(link);
  }
  if (page == nullptr || page->epoch != epoch_ || page->page != next_page(link)) return false;
  const Milliseconds took = outbox_.now.steady - std::exchange(awaited_.at(link).since, outbox_.now.steady);
  const StatePages::Result result = checked_ ? checked_->add(page->bytes) : pages_.add(link, *page);
  if (result == StatePages::Result::kWrong) {
    awaited_.erase(link);
    request_.give_up_on(link);
  }
  if (result == StatePages::Result::kWhole) awaited_.clear();
  if (result != StatePages::Result::kMore) return result == StatePages::Result::kWhole;

  const bool is_furthest = checked_ || pages_.is_furthest(link);
  if (is_furthest && !checked_) trusted_bytes_ += kPageBytes;
  if (is_furthest && trusted_bytes_ <= 2 * usual_bytes_) {
    request_.renew(std::min(took, Timeouts::earned_by(kPageBytes)));
    gained_at_ = outbox_.now.steady;
  }
  // A page beyond the end would be refused, and that could pass for the answer to the caller's next request.
  const std::size_t least_bytes = checked_ ? checked_->least_bytes() : 3 * usual_bytes_ / 4;
  const bool goes_on = (next_page(link) + 1) * kPageBytes < least_bytes;
  // Two peers that overtake each other would both send everything.
  const bool leads = checked_ ? std::exchange(last_sender_, link).value_or(link) == link : is_furthest;
  if (is_furthest || request_.is_with(link)) ask(link, leads && goes_on ? 2 : 1);
  return false;
}

}  // namespace driftway
