#include "protocol/peers/short_lists.h"

#include <bit>

#include "files/patch.h"

namespace driftway {
namespace {

constexpr Topic kListTopic{Kind::kList};
constexpr std::size_t kMostBytesOfLists = 64'000;
constexpr std::size_t kLongListBytes = 400;  // Up to this, the bytes cost less than the risk of a round trip.

ByteView holding_of(const Part& list) {
  return ByteView(list.bytes).first(list.bytes.size() - sizeof(Signature)).subspan(sizeof(WallTime));
}

Digest holding_hash(ByteView holding) { return hash_bytes("holding", holding); }

Part whole_list(const ShortLists::Short& list, ByteView holding) {
  Writer writer;
  writer.put(list.time);
  writer.raw(holding);
  writer.put(list.signature);
  return {list.seat.value, writer.take()};
}

void toggle(Bitmap& slots, const Bitmap& listed) {
  const Bitmap only_listed = listed - slots;
  slots = slots - listed;
  slots |= only_listed;
}

}  // namespace

Signature signature_of(const Part& list) { return decode<Signature>(ByteView(list.bytes).last(sizeof(Signature))); }

bool is_worth_shortening(const std::vector<Part>& lists) {
  return std::ranges::any_of(lists, [](const Part& list) { return list.bytes.size() > kLongListBytes; });
}

ShortLists shortened(Epoch epoch, const std::vector<Part>& lists) {
  ShortLists message{.epoch = epoch};
  for (const Part& list : lists) {
    message.lists.push_back(
        {{list.slot}, Reader(list.bytes).get<WallTime>(), holding_hash(holding_of(list)), signature_of(list)});
  }
  return message;
}

// The block may be a proposal that nobody has checked.
std::optional<Message> lists_of(const Block& block, const Context& open) {
  const std::vector<Part>& lists = block.body[Section::kLists];
  const auto is_tight = [](const Part& list) {
    return !objection_to([&] { require(body_of<List>(list.bytes).is_tight, "it is loose"); });
  };
  if (has_tight_lists(open) && std::ranges::any_of(lists, is_tight)) {
    BlockLists message{block.header.hash(), make_patch(encode(lists), {})};
    return encode(Message(message)).size() <= kLargestMessageBytes ? std::optional(std::move(message)) : std::nullopt;
  }
  const auto is_cut_short = [](const Part& list) { return list.bytes.size() < sizeof(WallTime) + sizeof(Signature); };
  if (encode(lists).size() > ShortLists::kMostExpandedBytes || std::ranges::any_of(lists, is_cut_short)) return {};
  ShortLists message = shortened(block.header.epoch, lists);
  message.block = block.header.hash();
  std::set<Digest> sent;
  for (std::size_t index = 0; index < lists.size(); ++index) {
    const ByteView holding = holding_of(lists[index]);
    if (sent.insert(message.lists[index].holding).second) message.holdings.emplace_back(holding.begin(), holding.end());
  }
  return encode(message).size() <= kMostBytesOfLists ? std::optional(std::move(message)) : std::nullopt;
}

// An honest peer may be passing on an invalid proposal, so lists that are too long are no fault.
std::vector<Part> expanded(const BlockLists& of_a_block, std::size_t seats, std::size_t most_bytes_of_one) {
  std::vector<Part> lists;
  objection_to(
      [&] { lists = decode<std::vector<Part>>(apply_patch(of_a_block.frame, {}, seats * most_bytes_of_one)); });
  return lists.size() <= seats ? lists : std::vector<Part>();
}

std::vector<Part> expanded(const ShortLists& of_a_block, std::size_t seats, std::size_t most_bytes_of_one) {
  const auto is_too_long = [&](const Bytes& holding) { return holding.size() > most_bytes_of_one; };
  if (of_a_block.lists.size() > seats || std::ranges::any_of(of_a_block.holdings, is_too_long)) return {};
  std::map<Digest, ByteView> holdings;
  require(of_a_block.holdings.size() <= kMostSeats, "there are too many holdings");
  for (const Bytes& holding : of_a_block.holdings) holdings.emplace(holding_hash(holding), holding);
  std::vector<Part> lists;
  std::size_t bytes = 0;
  for (const ShortLists::Short& list : of_a_block.lists) {
    require(holdings.contains(list.holding), "a list's holding is missing");
    bytes += lists.emplace_back(whole_list(list, holdings.at(list.holding))).bytes.size();
    require(bytes <= ShortLists::kMostExpandedBytes, "the lists are too long");
  }
  return lists;
}

Outline toggled_by(const Part& list, Outline outline) {
  const auto named = body_of<List>(list.bytes);
  toggle(outline.slots[Section::kReports], named.reports);
  if (named.is_tight) toggle(outline.slots[Section::kChanges], named.changed_slots());
  return outline;
}

Message shortest_form_of(const Outline& outline, Seat leader, const Pool& pool) {
  const Part* list = pool.find(kListTopic, leader.value);
  if (list == nullptr || !is_worth_shortening({*list})) return outline;
  const Outline toggled = toggled_by(*list, outline);
  if (!body_of<List>(list->bytes).is_tight) return ShortOutline{toggled, leader};
  TightOutline tight{.header = outline.header, .leader = leader};
  for (const Section section : kSections) tight.slots[section] = {toggled.slots[section]};
  return tight;
}

std::optional<Outline> outline_in(const Message& message, const Pool& pool) {
  ShortOutline pushed;
  if (const auto* tight = std::get_if<TightOutline>(&message)) {
    pushed = {{tight->header}, tight->leader};
    for (const Section section : kSections) pushed.outline.slots[section] = tight->slots[section].set;
  } else if (const auto* loose = std::get_if<ShortOutline>(&message)) {
    pushed = *loose;
  } else {
    return std::nullopt;
  }
  const Part* list = pool.find(kListTopic, pushed.leader.value);
  return list == nullptr ? std::nullopt : std::optional(toggled_by(*list, std::move(pushed.outline)));
}

std::vector<Part> ListExpander::on_short_lists(LinkId link, const ShortLists& message) {
  std::vector<Part> whole;
  Bitmap wanted;
  for (const ShortLists::Short& list : message.lists) {
    const std::uint32_t seat = list.seat.value;
    if (!peers_.all().at(link).seats.has(seat) || heard_.has(seat) || pool_.held(kListTopic).has(seat)) continue;
    heard_.add(seat);
    if (const auto alike = pooled_.find(list.holding); alike != pooled_.end()) {
      whole.push_back(whole_list(list, holding_of(*pool_.find(kListTopic, alike->second.value))));
      continue;
    }
    waiting_.emplace(list.holding, list);
    gossip_.postpone(link, kListTopic, seat);
    // The first senders may be colluders who do not answer.
    if (wanted.empty() && std::has_single_bit(waiting_.count(list.holding))) wanted.add(seat);
  }
  if (!wanted.empty()) outbox_.send(link, Want{message.epoch, {kListTopic, wanted}});
  return whole;
}

std::vector<Part> ListExpander::on_pooled(const Part& list) {
  const Digest hash = holding_hash(holding_of(list));
  pooled_.emplace(hash, Seat{list.slot});
  std::vector<Part> whole;
  while (const auto waited = waiting_.extract(hash)) whole.push_back(whole_list(waited.mapped(), holding_of(list)));
  return whole;
}

}  // namespace driftway
