#include "protocol/peers/gossip.h"

#include "protocol/common/items.h"
#include "protocol/peers/collectors.h"
#include "protocol/peers/short_lists.h"

namespace driftway {
namespace {

constexpr std::size_t kMostRequests = 4096;
constexpr std::size_t kMostAskedTwice = 64;
constexpr int kTimesSlowerOnAThinLine = 5;
// Members send each other their own items, so announcements between them only make up for what was lost. Each then goes
// to so many in turn, besides the neighbours. To all at once, they would be most of the messages after the close.
constexpr std::size_t kOthersToldAtOnce = 16;
// Small, so that each link shows its progress even on a thin line that many share.
constexpr std::size_t kItemsPageBytes = 8000;

// A few items are asked of several members at once, and many of one. Nobody more is asked while an eighth come in time.
constexpr std::size_t kCopiesInsistedOn = 512;
constexpr std::size_t kMostCopiesOfEach = 4;
constexpr std::size_t kOneComesIn = 8;

// Takes about a page of parts off the front.
std::vector<Part> take_page(std::span<Part>& parts) {
  std::vector<Part> page;
  for (std::size_t bytes = 0; !parts.empty() && bytes < kItemsPageBytes; parts = parts.subspan(1)) {
    bytes += parts.front().bytes.size();
    page.push_back(std::move(parts.front()));
  }
  return page;
}

}  // namespace

void Gossip::on_have(LinkId link, const Have& have, const Progress& own) {
  for (const auto& [topic, slots] : have.topics) {
    if (!takes_topic(own, topic)) continue;
    require(slots.bound() <= slots_on(peers_.overlay().context(), topic), "a slot that does not exist is announced");
    Exchange& exchange = exchange_with(link, topic);
    exchange.offered |= slots;
    ask(link, topic, exchange, own);
  }
}

void Gossip::on_want(LinkId link, const Want& want) {
  const Topic topic = want.wanted.topic;
  if (pool_.held(topic).empty()) return;
  Exchange& exchange = exchange_with(link, topic);
  // A leader may have set a change aside for another in its slot, and then find that it is due.
  if (topic.kind == Kind::kChange) exchange.served = exchange.served - want.wanted.slots;
  exchange.owed |= (want.wanted.slots & pool_.held(topic)) - exchange.served;
  serve(link, topic, exchange);
}

void Gossip::on_items(LinkId link, const Items& items) {
  if (items.topic.kind == Kind::kDealing && !items.parts.empty()) {
    const auto request = std::ranges::find_if(requests_, [&](const Request& each) {
      return each.link == link && each.topic == items.topic && each.slots.has(items.parts.front().slot);
    });
    if (request == requests_.end()) return;
    request->slots.remove(items.parts.front().slot);
    dealings_.on_answer(outbox_.now.steady - request->made_at);
  }
  if (items.topic.kind != Kind::kReport) return;
  Exchange& exchange = exchange_with(link, items.topic);
  exchange.brought |= slots_of(items.parts);
  exchange.told = exchange.told - exchange.brought;
  announced_ = 0;
}

void Gossip::on_new_item(LinkId link, Topic topic, const Part& item) {
  list_forms_.on_new_item(topic);
  gained_ += item.bytes.size();
  gained_by_[link] += item.bytes.size();
}

Gossip::Exchange& Gossip::exchange_with(LinkId link, Topic topic) {
  if (!links_.contains(link)) {
    peers_.forget_closed(links_);
    peers_.forget_closed(gained_by_);
  }
  return links_[link][topic];
}

bool Gossip::may_serve(LinkId link) const {
  return peers_.may_serve(link) && (!peers_.is_probing() || while_probing_.available(outbox_.now.steady));
}

void Gossip::serve(LinkId link, Topic topic, Exchange& exchange) {
  if (!exchange.owed.empty() && may_serve(link)) {
    exchange.owed = exchange.owed & pool_.held(topic);
    std::vector<Part> parts = pool_.copy(topic, exchange.owed);
    for (std::span rest(parts); !rest.empty() && may_serve(link);) {
      Items page{epoch_, topic, take_page(rest)};
      exchange.served |= slots_of(page.parts);
      const std::size_t bytes = outbox_.send(std::span(&link, 1), std::move(page));
      peers_.charge(link, bytes);
      if (peers_.is_probing()) while_probing_.spend(outbox_.now.steady, bytes);
    }
    exchange.owed = exchange.owed - exchange.served;
  }
  round_is_needed_ |= !exchange.owed.empty();
}

void Gossip::advance(const Progress& own) {
  expire_requests();
  if (std::exchange(asked_in_, own.view) != own.view || (round_is_needed_ && outbox_.due(round_at_))) go_round(own);
  if (announced_ != pool_.additions() && outbox_.due(announce_at_)) announce(own);
}

void Gossip::postpone(LinkId link, Topic topic, std::uint32_t slot) {
  Bitmap slots;
  slots.add(slot);
  awaited_[{true, topic}] |= slots;
  await({.is_relied_on = true, .topic = topic, .slots = std::move(slots), .link = link});
}

void Gossip::insist_on(Topic topic, const Bitmap& slots) {
  const Bitmap lacking = slots - pool_.held(topic);
  Insistence& insistence = insistence_[topic];
  if (lacking.empty()) insistence = {};
  if (lacking.empty() || !outbox_.due(insistence.look_at)) return;
  const std::size_t count = lacking.count();
  const std::size_t before = std::exchange(insistence.lacking, count);
  const bool are_coming = before == 0 ? count > kCopiesInsistedOn : count + before / kOneComesIn < before;
  // On a thin line they only seem not to come, so the copies must grow rarer.
  if (!are_coming) insistence.pause = std::min(insistence.pause + outbox_.timeouts.hedge, outbox_.timeouts.request);
  insistence.look_at = outbox_.now.steady + std::max(insistence.pause, outbox_.timeouts.hedge);
  if (are_coming) return;
  std::vector<LinkId> order = members();
  outbox_.random.shuffle(order);
  std::vector copies(std::clamp<std::size_t>(kCopiesInsistedOn / count, 1, kMostCopiesOfEach), lacking);
  for (const LinkId link : order) {
    Exchange& exchange = exchange_with(link, topic);
    Bitmap wanted;
    for (Bitmap& copy : copies) {
      const Bitmap its_part = (copy & exchange.offered) - exchange.asked - wanted;
      wanted |= its_part;
      copy = copy - its_part;
    }
    exchange.asked |= wanted;
    if (!wanted.empty()) outbox_.send(link, Want{epoch_, {topic, wanted}});
  }
}

void Gossip::ask_again(Topic topic) {
  for (auto& [link, topics] : links_) {
    if (topics.contains(topic)) topics.at(topic).asked = {};
  }
  round_is_needed_ = true;
}

Bitmap Gossip::seats_linked_besides(LinkId link) const {
  Bitmap linked;
  for (const auto& [other, peer] : peers_.all()) {
    if (other != link) linked |= peer.seats;
  }
  return linked;
}

// A seat sends its votes to the members that need them, and another's word of them may overtake that.
Bitmap Gossip::postpone_pushed(LinkId link, Topic topic, const Bitmap& seats) {
  const Bitmap pushed = (seats & seats_linked_besides(link)) - asked_once_[topic];
  asked_once_[topic] |= pushed;
  awaited_[{true, topic}] |= pushed;
  if (!pushed.empty()) await({.is_relied_on = true, .topic = topic, .slots = pushed, .link = link});
  return pushed;
}

void Gossip::await(Request request) {
  request.expires = outbox_.now.steady + outbox_.timeouts.request;
  request.gained_by_all = gained_;
  request.gained_by_link = gained_by_[request.link];
  requests_.push_back(std::move(request));
}

// While the line is busy with new items, and this peer sends its part of them, asking another would only add copies.
//
// A dealing is a page by itself, and those of many links arrive together. So for them only the whole line counts.
bool Gossip::is_being_answered(const Request& request) {
  if (request.topic.kind == Kind::kDealing && dealings_.is_needed()) {
    const std::size_t at_once = std::clamp<std::size_t>(dealings_on_their_way(), 1, peers_.all().size() + 1);
    const std::size_t bytes = at_once * peers_.overlay().context().keys.size() * sizeof(Digest);
    return outbox_.now.steady < request.made_at + outbox_.line.time_for(bytes + gained_ - request.gained_when_made);
  }
  return Timeouts::earned_by(gained_ - request.gained_by_all) >= outbox_.timeouts.request &&
         gained_by_[request.link] >= request.gained_by_link + kItemsPageBytes;
}

// Only reports and lists count for or against a peer: other items may go unheld because this node has no use for them.
void Gossip::expire_requests() {
  for (; !requests_.empty() && outbox_.due(requests_.front().expires); requests_.pop_front()) {
    const Request& request = requests_.front();
    const Bitmap& held = pool_.held(request.topic);
    if ((request.slots - held).empty()) continue;
    if (is_being_answered(request)) {
      await(request);
      continue;
    }
    if (request.topic.kind == Kind::kReport || request.topic.kind == Kind::kList) peers_.on_let_down(request.asked_of);
    if (request.topic.kind == Kind::kDealing && request.is_relied_on) dealings_.on_overdue(request.slots);
    lapsed_.push_back(request);
    round_is_needed_ = true;
  }
}

std::size_t Gossip::dealings_on_their_way() const {
  if (!dealings_.is_needed()) return 0;
  const auto awaited = awaited_.find({true, {Kind::kDealing}});
  return awaited == awaited_.end() ? 0 : (awaited->second - pool_.held({Kind::kDealing}) - dealings_.overdue()).count();
}

bool Gossip::awaits_reports() const {
  return std::ranges::any_of(awaited_, [this](const auto& awaited) {
    return awaited.first.second.kind == Kind::kReport && !(awaited.second - pool_.held({Kind::kReport})).empty();
  });
}

std::vector<LinkId> Gossip::members() const {
  return peers_.where([&](const Progress& theirs) { return theirs.epoch == epoch_ && theirs.member; });
}

void Gossip::push_to_members(const Outline& outline, Seat leader) const {
  outbox_.send(members(), shortest_form_of(outline, leader, pool_));
}

// Packed lists come together, and a whole one is many times as long. So they get the time that a thin line takes for
// them all, before any is asked for.
void Gossip::note_list_pushed(const std::vector<LinkId>& links, std::size_t packed_bytes) {
  const Milliseconds on_a_thin_line = kTimesSlowerOnAThinLine * Timeouts::usual_for(links.size() * packed_bytes);
  lists_are_pushed_until_ = outbox_.now.steady + outbox_.timeouts.pushed_lists + on_a_thin_line;
  if (has_tight_lists(peers_.overlay().context())) listed_to_.insert(links.begin(), links.end());
}

void Gossip::push_to_members(Topic topic, std::vector<Part> parts) {
  const bool has_time = judging_ends_ > outbox_.now.steady + outbox_.timeouts.collected_round;
  const std::vector<LinkId> links = has_time ? narrowed_to_collectors(peers_, members(), topic) : members();
  if (topic.kind == Kind::kList) {
    const auto smaller = list_forms_.to_push(parts);
    note_list_pushed(links, smaller && std::holds_alternative<PackedLists>(*smaller) ? encode(*smaller).size() : 0);
    if (smaller) return void(outbox_.send(links, *smaller));
  }
  for (std::span rest(parts); !rest.empty();) outbox_.send(links, Items{epoch_, topic, take_page(rest)});
}

bool Gossip::pass_on(Topic collected, const Message& result) {
  std::vector<LinkId> links = served_as_collector(peers_, members(), collected);
  const Stage past_it = collected.holds_votes() ? Stage::kDecided : Stage::kSealed;
  std::erase_if(links, [&](LinkId link) { return peers_.all().at(link).progress->stage >= past_it; });
  if (links.empty()) return false;
  outbox_.send(links, result);
  return true;
}

bool Gossip::has_spread(Topic topic, const Bitmap& slots) const {
  return peers_.most_neighbours([&](LinkId link) {
    const auto known = links_.find(link);
    return known != links_.end() && known->second.contains(topic) && (slots - known->second.at(topic).offered).empty();
  });
}

// After the close members also compare with each other, so that a leader can get every report that the lists name.
bool Gossip::carries_reports(const Peer& peer) const {
  return peer.overlay || peer.progress->overlay || (peer.progress->member && peer.progress->stage == Stage::kClosed);
}

void Gossip::announce(const Progress& own) {
  announced_ = pool_.additions();
  announce_at_ = outbox_.now.steady +
                 (own.stage == Stage::kOpen ? outbox_.timeouts.announce : outbox_.timeouts.announce_after_close);
  std::vector<LinkId> order = peers_.where([this](const Progress& theirs) { return theirs.epoch == epoch_; });
  if (order.size() > kOthersToldAtOnce) outbox_.random.shuffle(order);
  for (std::size_t others = 0; const LinkId link : order) {
    const Peer& peer = peers_.all().at(link);
    const bool is_neighbour = peer.overlay || peer.progress->overlay;
    if (!is_neighbour && others == kOthersToldAtOnce) {
      announced_ = 0;
      outbox_.due(announce_at_);
      continue;
    }
    peers_.on_behalf_of(link, [&] { others += announce_to(link, peer) && !is_neighbour ? 1 : 0; });
  }
}

// A member takes a list as its signer's offer of what it names, and a block needs nothing else of those kinds.
// Neighbours are told all the same, so that every item spreads whatever becomes of the lists.
bool Gossip::announce_to(LinkId link, const Peer& peer) {
  Have have{epoch_};
  const bool has_own_list =
      listed_to_.contains(link) && !peer.seats.empty() && !peer.overlay && !peer.progress->overlay;
  for (const auto& [topic, slots] : pool_.topics()) {
    if (!takes_topic(*peer.progress, topic) || (topic.is_for_everyone() && !carries_reports(peer))) continue;
    if (has_own_list && topic.is_named_by_lists()) continue;
    Exchange& exchange = exchange_with(link, topic);
    if (peer.overlay && originated_.contains(topic)) {
      exchange.owed |= originated_.at(topic) - exchange.offered - exchange.served;
      serve(link, topic, exchange);
    }
    if (exchange.told == slots.held) continue;
    // A peer that has sent an item waits to hear that it has spread.
    Bitmap news = slots.held - std::exchange(exchange.told, slots.held) -
                  (exchange.offered - std::exchange(exchange.brought, {}));
    if (!news.empty()) have.topics.push_back({topic, std::move(news)});
  }
  if (!have.topics.empty()) outbox_.send(link, have);
  return !have.topics.empty();
}

// After the close each seat offers its own dealing to the members. Only it is relied on for that, so colluders who
// offer every dealing hold up no more than their own.
void Gossip::ask(LinkId link, Topic topic, Exchange& exchange, const Progress& own) {
  const Peer& peer = peers_.all().at(link);
  const bool is_relied_on = (peer.overlay || !peer.is_guest()) && !peers_.has_let_us_down(peer);
  const Bitmap lacking = exchange.offered - pool_.held(topic) - exchange.asked;
  if (lacking.empty() || !wants(topic)) return;
  const bool has_dealers = topic.kind == Kind::kDealing && own.member && own.stage == Stage::kClosed;
  const Bitmap of_others = has_dealers ? lacking & seats_linked_besides(link) : Bitmap{};
  ask_for(link, {topic, lacking - of_others}, is_relied_on, own);
  ask_for(link, {topic, of_others}, false, own);
}

void Gossip::ask_for(LinkId link, const TopicSlots& offered, bool is_relied_on, const Progress& own) {
  const Topic topic = offered.topic;
  Bitmap slots = offered.slots - awaited_[{true, topic}];
  if (!is_relied_on) slots = slots - awaited_[{false, topic}];
  if (topic.kind == Kind::kProposal) {
    Bitmap current;
    current.add(std::min(own.view.value, kMostViews - 1));
    slots = slots & current;
  }
  // The other members are sending theirs too, and a copy that is asked for comes whole.
  if (topic.kind == Kind::kList && !slots.empty() && outbox_.now.steady < lists_are_pushed_until_) {
    const Bitmap unpushed = slots - seats_linked_besides(link) - peers_.all().at(link).seats;
    round_is_needed_ |= std::exchange(slots, unpushed) != unpushed;
  }
  if (topic.holds_votes() && !slots.empty()) slots = slots - postpone_pushed(link, topic, slots);
  if (topic.kind == Kind::kDealing && !slots.empty() && dealings_.is_needed() && !own.needs_dealings &&
      !peers_.uses_go_betweens()) {
    const Bitmap worth = dealings_.worth_asking(slots, pool_.held(topic), awaited_[{true, topic}], own.stage);
    round_is_needed_ |= std::exchange(slots, worth) != worth;
  }
  if (slots.empty()) return;
  exchange_with(link, topic).asked |= slots;
  outbox_.send(link, Want{epoch_, {topic, slots}});
  if (requests_.size() >= kMostRequests) return;  // The slots may then be asked of several peers at once.
  // After the close a block may be waiting for them, so a few reports are asked of a second peer too.
  const bool asks_two = own.stage == Stage::kClosed && topic.is_for_everyone() && slots.count() <= kMostAskedTwice;
  awaited_[{is_relied_on, topic}] |= asks_two ? slots & asked_once_[topic] : slots;
  if (asks_two) asked_once_[topic] |= slots;
  await({.asked_of = peers_.all().at(link).name(),
         .is_relied_on = is_relied_on,
         .topic = topic,
         .slots = std::move(slots),
         .link = link,
         .made_at = outbox_.now.steady,
         .gained_when_made = gained_});
}

// Neighbours first, and in random order, so that peers who offer and never deliver cannot line up ahead of an honest
// one.
void Gossip::go_round(const Progress& own) {
  round_is_needed_ = false;
  round_at_ = outbox_.now.steady + outbox_.timeouts.announce_after_close;
  std::vector<LinkId> order = peers_.where([this](const Progress& theirs) { return theirs.epoch == epoch_; });
  std::erase_if(order, [this](LinkId link) { return !links_.contains(link); });
  outbox_.random.shuffle(order);
  std::ranges::partition(order, [this](LinkId link) { return peers_.all().at(link).overlay; });
  for (const Request& request : std::exchange(lapsed_, {})) {
    Bitmap& awaited = awaited_[{request.is_relied_on, request.topic}];
    awaited = awaited - request.slots;
  }
  for (const LinkId link : order) {
    std::map<Topic, Exchange>& topics = links_.at(link);
    std::erase_if(topics, [&](const auto& entry) {
      return entry.first.holds_votes() && entry.first.view < oldest_view_kept(own.view);
    });
    peers_.on_behalf_of(link, [&] {
      for (auto& [topic, exchange] : topics) {
        serve(link, topic, exchange);
        if (takes_topic(own, topic)) ask(link, topic, exchange, own);
      }
    });
  }
  if (!requests_.empty()) outbox_.due(requests_.front().expires);
  if (round_is_needed_) outbox_.due(round_at_);
}

}  // namespace driftway
