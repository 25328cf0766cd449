#include "protocol/epoch/ticket_guard.h"

#include "protocol/epoch/held_tickets.h"

namespace driftway {
namespace {

constexpr int kCallsForTwins = 4;  // One can fail on a colluder, or on a node that has yet to enter the epoch.
constexpr int kCallsBeforeDrawing = 2;

// Two bits of a ticket are not random. The second decides nothing, but lets every node say why the log has paused.
constexpr std::uint64_t kNotBlank = 1;
constexpr std::uint64_t kLacksTheNamedOne = 2;

constexpr Topic kTickets{Kind::kNonce};

}  // namespace

void TicketGuard::advance() {
  roll_call_.votes_for(free_);
  if (!local_.caught_up_at) return;
  look_for_twins();
  const bool seats_are_due =
      !has_drawn_for_seats_ && outbox_.due(cutoff_.expected_close() - outbox_.timeouts.report_slack);
  const bool may_have_twins = !held_back_.empty() && calls_ <= kCallsBeforeDrawing;
  if ((has_drawn_for_the_needy_ || may_have_twins) && !seats_are_due) return;
  if (!std::exchange(has_drawn_for_the_needy_, true) && !held_back_.empty()) {
    outbox_.warn(
        fmt::format("epoch {}: {} of this node's seats may have voted on another node or a lost disk, and abstain",
                    context_.epoch().value, held_back_.count()));
  }
  has_drawn_for_seats_ |= seats_are_due;
  draw(seats_are_due);
}

void TicketGuard::look_for_twins() {
  if (const Bitmap found = roll_call_.take_twins() - twins_; !found.empty()) give_way(found);
  const bool may_be_an_image = context_.epoch() <= local_.caught_up_in + 1;
  Bitmap sought = held_back_;
  if (may_be_an_image) sought |= free_;
  if (sought.empty()) return;
  if (calling_since_ < local_.caught_up_at) {
    calling_since_ = outbox_.now.steady;
    calls_ = 0;
  }
  const auto is_due = [this](int call) { return outbox_.due(*calling_since_ + call * outbox_.timeouts.request); };
  for (; calls_ < kCallsForTwins && is_due(calls_); ++calls_) roll_call_.call_twins(sought, local_.fresh_entropy());
  awaits_twins_ = may_be_an_image && !is_due(1);
}

void TicketGuard::give_way(const Bitmap& seats) {
  std::set<PublicKey> keys;
  for (const std::uint32_t seat : seats.members()) {
    if (free_.has(seat)) keys.insert(context_.keys[seat]);  // Any other key may have a new ticket on its way.
    local_.key_watch.on_twin(context_.state.committee[seat].description.id, context_.epoch());
  }
  if (twins_.empty()) {
    outbox_.warn(fmt::format("epoch {}: another node votes for seats of this one. Stop one of the two.",
                             context_.epoch().value));
  }
  twins_ |= seats;
  suspend_tickets(local_, outbox_, keys);
  sort_seats();
  roll_call_.votes_for(free_);
  has_drawn_for_the_needy_ = false;
}

void TicketGuard::draw(bool for_seats) {
  const std::map<std::string, Epoch> signed_elsewhere = local_.key_watch.signed_elsewhere(context_.epoch());
  std::map<PublicKey, Ticket> drawn;
  std::vector<Part> parts;
  for (const HostedRelay& relay : local_.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    const std::optional<std::uint32_t> slot = ticket_slot_of(context_, key);
    if (!slot || pool_.held(kTickets).has(*slot)) continue;
    const Ticket named = context_.state.tickets.empty() ? kBlankTicket : context_.state.tickets[*slot];
    if (twins_.has(*slot)) {
      if (named != kBlankTicket) parts.push_back(publisher_.sign(relay.key, Purpose::kNonce, *slot, named));
      continue;
    }
    const bool lacks_it = !std::ranges::binary_search(local_.head.hosted.value(), key);
    // Not for an older sign: a twin signs only into an empty slot, and the alarm would lapse.
    const auto sign = signed_elsewhere.find(relay.description.id);
    const bool has_a_twin = sign != signed_elsewhere.end() && sign->second + 1 >= context_.epoch();
    const bool is_needy = lacks_it || named == kBlankTicket || has_a_twin;
    const bool is_seat = *slot < context_.keys.size() || std::ranges::count(context_.next_keys, key) != 0;
    if (!is_needy && !(for_seats && is_seat)) continue;
    const std::uint64_t random = Reader(local_.fresh_entropy().bytes).get<std::uint64_t>() << 2;
    const Ticket ticket{random | kNotBlank | (lacks_it ? kLacksTheNamedOne : 0)};
    drawn.emplace(key, ticket);
    parts.push_back(publisher_.sign(relay.key, Purpose::kNonce, *slot, ticket));
  }
  hold_tickets(local_, outbox_, drawn);
  std::ranges::sort(parts, {}, &Part::slot);
  publisher_.publish(kTickets, std::move(parts));
}

void TicketGuard::hold_every_key_back() {
  erase_tickets(local_, outbox_);
  sort_seats();
  has_drawn_for_the_needy_ = false;
}

std::string TicketGuard::reason_to_pause() const {
  const std::size_t seats = context_.keys.size();
  const Bitmap& listed = pool_.held({Kind::kList});
  Bitmap lacking = held_back_;
  for (std::uint32_t seat = 0; seat < seats; ++seat) {
    const Part* drawn = pool_.find(kTickets, seat);
    if (drawn != nullptr && (body_of<Ticket>(drawn->bytes).value & kLacksTheNamedOne) != 0) lacking.add(seat);
  }
  const std::size_t count = (lacking - listed).count();
  const std::size_t quorum = context_.thresholds.quorum();
  if (seats - count < quorum) {
    return fmt::format(
        "{} of the {} seats lack their tickets, too many to go on without risking a fork: the log is paused until a "
        "relaunch, unless their old disks return, or sound folders that were taken for copies are started with --moved",
        count, seats);
  }
  if (held_back_.empty() || listed.count() >= quorum) return {};
  return fmt::format(
      "this node has heard from {} of the {} seats, and it takes {}. Its own lack their tickets: if its folder is "
      "sound, start it with --moved",
      listed.count(), seats, quorum);
}

std::string TicketGuard::why_seats_are_held_back() const {
  return "wait until a block holds a new ticket. Should the log pause for want of them, it takes their old disks, "
         "--moved if the folder is sound, or a relaunch";
}

}  // namespace driftway
