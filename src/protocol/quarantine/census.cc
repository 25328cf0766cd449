#include "protocol/quarantine/census.h"

namespace driftway {

Census::Census(const Context& context, const Roles& roles, Outbox& outbox, const Pool& pool, const Gossip& gossip,
               const Publisher& publisher)
    : context_(context), roles_(roles), outbox_(outbox), pool_(pool), gossip_(gossip), publisher_(publisher) {
  for (const PublicKey& key : context.keys) relays_.push_back(context.relay_with(key));
}

void Census::on_answers(std::span<const Part> parts) {
  for (const Part& part : parts) {
    auto named = body_of<Bitmap>(part.bytes);
    require(part.slot < relays_.size() && named.bound() <= relays_.size(), "there is no such seat");
    if (!is_news(part.slot, named)) continue;
    checked_from_seat<Bitmap>(context_, Purpose::kCensus, {part.slot}, part.bytes);
    keep({std::move(named), part});
  }
}

bool Census::is_news(std::uint32_t seat, const Bitmap& named) const {
  if (declared_by_answer_.has(seat)) return false;
  if (named.has(seat)) return !relays_[seat];
  return !answered_.has(seat) || named.count() > answers_.at(seat).named.count();
}

void Census::keep(Answer answer) {
  const std::uint32_t seat = answer.part.slot;
  answered_.add(seat);
  if (answer.named.has(seat)) declared_by_answer_.add(seat);
  answers_[seat] = std::move(answer);
  for (auto& [link, seats] : told_) seats.remove(seat);
}

Bitmap Census::declared() const {
  Bitmap seats = declared_by_answer_;
  const Bitmap& nonces = pool_.held({Kind::kNonce});
  for (std::uint32_t seat = 0; !nonces.empty() && seat < relays_.size(); ++seat) {
    if (relays_[seat] && nonces.has(relays_[seat]->value)) seats.add(seat);
  }
  return seats;
}

Bitmap Census::that_remember_and_name(const Bitmap& seats) const {
  Bitmap naming;
  for (const auto& [seat, answer] : answers_) {
    if (!answer.named.has(seat) && (seats - answer.named).empty()) naming.add(seat);
  }
  return naming;
}

void Census::sign(Seat seat, const Bitmap& named) {
  if (is_news(seat.value, named)) {
    keep({named, publisher_.sign(*roles_.seats.at(seat), Purpose::kCensus, seat.value, named)});
  }
}

void Census::declare(const Bitmap& own_seats) {
  for (const std::uint32_t seat : own_seats.members()) sign({seat}, own_seats);
}

void Census::answer(const Bitmap& in_quarantine) {
  for (const auto& [seat, key] : roles_.seats) {
    if (!in_quarantine.has(seat.value)) sign(seat, in_quarantine);
  }
}

void Census::spread(bool declarations_only) {
  const Bitmap& seats = declarations_only ? declared_by_answer_ : answered_;
  if (seats.empty() || !outbox_.due(spread_at_)) return;
  spread_at_ = outbox_.now.steady + outbox_.timeouts.announce_after_close;
  std::map<LinkId, Bitmap> told;
  for (const LinkId link : gossip_.members()) {
    Items news{context_.epoch(), kAnswers};
    for (const std::uint32_t seat : (seats - told_[link]).members()) news.parts.push_back(answers_.at(seat).part);
    if (!news.parts.empty()) outbox_.send(link, news);
    (told[link] = told_[link]) |= seats;
  }
  told_ = std::move(told);
}

}  // namespace driftway
