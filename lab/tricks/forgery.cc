#include "lab/tricks/forgery.h"

#include "log/inclusion.h"
#include "log/tickets.h"

namespace driftway::sim {
namespace {

// The colluders' parts, and as many honest ones as make up `size`.
std::optional<std::vector<Part>> topped_up(std::vector<Part> own, const Pool& honest, Topic topic, std::size_t size) {
  for (Part& part : honest.copy(topic, honest.held(topic) - slots_of(own))) own.push_back(std::move(part));
  if (own.size() < size) return std::nullopt;
  own.resize(size);
  std::ranges::sort(own, {}, &Part::slot);
  return own;
}

}  // namespace

const Items& Forger::votes(const Vote& vote) {
  if (!votes_.contains(vote)) votes_[vote] = from_every_seat(Topic::of(vote), Purpose::kVote, vote);
  return votes_.at(vote);
}

const Items& Forger::dealings(bool valid) {
  const auto [found, is_new] = dealings_.try_emplace(valid, context_.epoch(), Topic{Kind::kDealing});
  if (!is_new) return found->second;
  Random secret(draw_digest(dice_), "dealing");
  for (const auto& [seat, key] : roles.seats) {
    Dealing dealing = deal(context_.sharing, seat, secret);
    if (!valid) dealing.encrypted.shares[dice_.below(context_.keys.size())] = dealing.encrypted.dealer_key;
    found->second.parts.push_back(sign(*key, Purpose::kDealing, seat.value, dealing));
  }
  return found->second;
}

const Items& Forger::reports(bool fast) {
  const auto [found, is_new] = reports_.try_emplace(fast, context_.epoch(), Topic{Kind::kReport});
  if (!is_new || !context_.takes_reports()) return found->second;
  for (const auto& [relay, key] : roles.relays) {
    const RoundTrip every = RoundTrip::of(Milliseconds(fast ? 5 : 300));
    const Report report{context_.epoch(), relay, {1}, std::vector(context_.schedule.partners_of(relay).size(), every)};
    found->second.parts.push_back(sign(*key, Purpose::kReport, relay.value, report));
  }
  return found->second;
}

Items Forger::idle_changes() const {
  Items items{context_.epoch(), {Kind::kChange}};
  for (const auto& [relay, key] : roles.relays) {
    const Description& own = context_.state.roster[relay.value].entry.description;
    items.parts.push_back(
        sign(*key, Purpose::kChange, change_slot(context_, own.id), Change{Enrolment::of(*key, own)}));
  }
  return items;
}

Items Forger::pledges() const {
  Items items{context_.epoch(), {Kind::kPledge}};
  for (const auto& [relay, key] : roles.relays) {
    if (context_.electorate.has(relay.value))
      items.parts.push_back(sign(*key, Purpose::kPledge, relay.value, BarePledge{}));
  }
  return items;
}

Items Forger::nonces(const Digest& nonce) const {
  Items items{context_.epoch(), {Kind::kNonce}};
  for (const auto& [relay, key] : roles.relays) {
    for (const TicketRank rank : {TicketRank::kUsual, TicketRank::kReplacement, TicketRank::kReclaim}) {
      const std::optional<std::uint32_t> slot = ticket_slot_of(context_, key->public_key(), rank);
      if (slot)
        items.parts.push_back(sign(*key, Purpose::kNonce, *slot, with_rank(Reader(nonce.bytes).get<Ticket>(), rank)));
    }
  }
  std::ranges::sort(items.parts, {}, &Part::slot);
  return items;
}

Bitmap Forger::in_some_country(const Bitmap& relays) {
  const std::vector<std::uint32_t> members = relays.members();
  if (members.empty()) return {};
  const auto country_of = [this](std::uint32_t relay) {
    return context_.state.roster[relay].entry.description.claim.country;
  };
  const Country victim = country_of(members[dice_.below(members.size())]);
  Bitmap chosen;
  for (const std::uint32_t relay : members) {
    if (country_of(relay) == victim) chosen.add(relay);
  }
  return chosen;
}

List Forger::falsified(List list) {
  if (dice_.chance(0.3)) {
    list.reports = {};
  } else if (dice_.chance(0.5)) {
    list.reports = list.reports - in_some_country(list.reports);
  } else {
    for (std::uint32_t relay = 0; relay < context_.state.roster.size(); ++relay) list.reports.add(relay);
  }
  list.time += std::chrono::days(dice_.chance(0.5) ? 400 : -400);
  list.listed = {};
  list.nonces = list.reports;
  list.previous_was_late = true;
  const auto first_join = static_cast<std::uint32_t>(context_.state.roster.size());
  std::erase_if(list.changes, [&](const ChangeName& name) { return name.slot >= first_join; });
  for (std::uint32_t join = 0; !list.listings && join < ChangeQuota::of(context_).of_joins; ++join) {
    list.changes.push_back({first_join + join, ChangeName::kPlainTags + join});  // Nobody has asked for it.
  }
  return list;
}

std::optional<Body> Forger::valid_body(const Pool& honest_items, std::uint32_t variant, const Bitmap& also_listed) {
  const Topic lists{Kind::kList};
  if (honest_items.held(lists).empty()) return std::nullopt;
  auto list = body_of<List>(honest_items.find(lists, honest_items.held(lists).bound() - 1)->bytes);
  list.time += Milliseconds(variant);
  list.reports |= also_listed;
  list.nonces = list.nonces - reclaims_among(context_, list.nonces);
  auto quorum =
      topped_up(from_every_seat(lists, Purpose::kList, list).parts, honest_items, lists, context_.thresholds.quorum());
  if (!quorum) return std::nullopt;
  auto enough = topped_up(dealings(true).parts, honest_items, {Kind::kDealing}, context_.sharing.threshold);
  if (!enough) return std::nullopt;

  Body body;
  body[Section::kLists] = std::move(*quorum);
  body[Section::kDealings] = std::move(*enough);
  const Inclusion inclusion = inclusion_of(context_, body[Section::kLists]);
  body[Section::kNonces] = honest_items.copy({Kind::kNonce}, inclusion.nonces);
  if (slots_of(body[Section::kNonces]) != inclusion.nonces) return std::nullopt;
  body[Section::kChanges] = honest_items.copy({Kind::kChange}, inclusion.changed_slots());
  const Bitmap& named = inclusion.reports;
  std::vector<Part> own = reports(variant % 2 == 0).parts;
  std::erase_if(own, [&](const Part& report) { return !named.has(report.slot); });
  body[Section::kReports] = honest_items.copy({Kind::kReport}, named - slots_of(own));
  std::ranges::move(own, std::back_inserter(body[Section::kReports]));
  return slots_of(body[Section::kReports]) == named ? std::optional(std::move(body)) : std::nullopt;
}

std::optional<Block> Forger::block(const Pool& honest_items, Trick trick, std::uint32_t variant) {
  const Bitmap late = trick == Trick::kSlipInLate ? slots_of(reports(true).parts) : Bitmap{};
  std::optional<Body> body = valid_body(honest_items, variant, late);
  if (!body) return std::nullopt;
  std::vector<Part>& held = (*body)[Section::kReports];
  if (trick == Trick::kDropCountry) {
    const Bitmap victims = in_some_country(slots_of(held));
    std::erase_if(held, [&](const Part& report) { return victims.has(report.slot); });
    (*body)[Section::kNonces].clear();
  } else if (trick == Trick::kSlipInLate) {
    const Bitmap in_time = slots_of(held);
    std::ranges::copy_if(reports(true).parts, std::back_inserter(held),
                         [&](const Part& report) { return !in_time.has(report.slot); });
  } else if (trick == Trick::kFalseDealings) {
    for (Part& dealing : (*body)[Section::kDealings]) {
      if (const Part* forged = find_part(dealings(false).parts, dealing.slot)) dealing = *forged;
    }
  }
  std::ranges::sort(held, {}, &Part::slot);
  return make_block(context_, std::move(*body));
}

}  // namespace driftway::sim
