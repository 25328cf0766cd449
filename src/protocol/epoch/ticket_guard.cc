#include "protocol/epoch/ticket_guard.h"

#include "protocol/epoch/held_tickets.h"

namespace driftway {

void TicketGuard::advance() {
  if (!local_.caught_up_at) return;
  const bool seats_are_due =
      !has_drawn_for_seats_ && outbox_.due(cutoff_.expected_close() - outbox_.timeouts.report_slack);
  if (has_drawn_for_the_needy_ && !seats_are_due) return;
  if (!std::exchange(has_drawn_for_the_needy_, true) && !held_back_.empty()) {
    outbox_.warn(
        fmt::format("epoch {}: {} of this node's seats may have voted on another node or a lost disk, and abstain",
                    context_.epoch().value, held_back_.count()));
  }
  has_drawn_for_seats_ |= seats_are_due;
  draw(seats_are_due);
}

void TicketGuard::draw(bool for_seats) {
  constexpr Topic kTickets{Kind::kNonce};
  const std::map<std::string, Epoch> signed_elsewhere = local_.key_watch.signed_elsewhere(context_.epoch());
  std::map<PublicKey, Ticket> drawn;
  std::vector<Part> parts;
  for (const HostedRelay& relay : local_.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    const std::optional<std::uint32_t> slot = ticket_slot_of(context_, key);
    if (!slot || pool_.held(kTickets).has(*slot)) continue;
    const bool is_needy = !std::ranges::binary_search(local_.head.hosted.value(), key) ||
                          context_.state.tickets.empty() || context_.state.tickets[*slot] == kBlankTicket ||
                          signed_elsewhere.contains(relay.description.id);
    const bool is_seat = *slot < context_.keys.size() || std::ranges::count(context_.next_keys, key) != 0;
    if (!is_needy && !(for_seats && is_seat)) continue;
    const Ticket ticket{Reader(local_.fresh_entropy().bytes).get<std::uint64_t>() | 1U};  // Never blank.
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

std::string TicketGuard::why_seats_are_held_back() const {
  return "wait until a block holds a new ticket. Should the log pause for want of them, it takes their old disks, "
         "--moved if the folder is sound, or a relaunch";
}

}  // namespace driftway
