#include "protocol/peers/list_forms.h"

#include "protocol/peers/short_lists.h"

namespace driftway {
namespace {

// While so many items are still spreading, most members have a holding of their own.
constexpr std::size_t kArrivalsThatSplit = 4;
constexpr std::size_t kMostBytesOfALooseListPushed = 4000;

}  // namespace

void ListForms::on_new_item(Topic topic) {
  if (!topic.is_named_by_lists()) return;
  if (last_arrivals_.size() == kArrivalsThatSplit) last_arrivals_.pop_front();
  last_arrivals_.push_back(outbox_.now.steady);
}

const Catalogue& ListForms::own_catalogue() {
  const std::shared_ptr<const Directory>& directory = peers_.overlay().directory();
  if (!own_ || (!has_pushed_packed_ && catalogued_.lock() != directory)) {
    own_.emplace(peers_.overlay().context(), *directory);
    catalogued_ = directory;
  }
  return *own_;
}

std::optional<Message> ListForms::packed(const std::vector<Part>& lists) {
  auto list = body_of<List>(lists.front().bytes);
  if (!list.is_tight || tags_in(list) <= kFewTags) return std::nullopt;
  PackedLists message = own_catalogue().packed(std::move(list));
  if (message.places.set.count() <= kFewTags) return std::nullopt;
  message.epoch = epoch_;
  for (const Part& each : lists) message.signers.push_back({{each.slot}, signature_of(each)});
  return message;
}

std::optional<Message> ListForms::to_push(const std::vector<Part>& own_lists) {
  if (std::optional<Message> message = packed(own_lists)) {
    has_pushed_packed_ = true;
    return message;
  }
  const bool are_split = last_arrivals_.size() == kArrivalsThatSplit &&
                         outbox_.now.steady < last_arrivals_.front() + outbox_.timeouts.request;
  const Bytes& list = own_lists.front().bytes;
  const bool can_go_whole = list.size() <= kMostBytesOfALooseListPushed || body_of<List>(list).is_tight;
  if (!is_worth_shortening(own_lists) || (are_split && can_go_whole && own_lists.size() == 1)) return std::nullopt;
  return shortened(epoch_, own_lists);
}

std::size_t ListForms::packed_size(const Part& list) {
  const std::optional<Message> message = packed({list});
  return message ? encode(*message).size() : list.bytes.size();
}

}  // namespace driftway
