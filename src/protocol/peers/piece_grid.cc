#include "protocol/peers/piece_grid.h"

namespace driftway {
namespace {

constexpr std::size_t kMostBytesStraightFromALeader = 64'000;  // To all members together.
constexpr std::size_t kSteps = 16;                             // Less than one of these is a trickle.
constexpr std::size_t kMostStepsCounted = 6;                   // The slowest route is longer than most by a third.
constexpr std::size_t kEarlyShare = 3;                         // A third. Far more than that comes whoever is silent.
constexpr std::size_t kSparesInOwnRow = 4;                     // All members wait for the one that asks the leader.
constexpr std::size_t kSparesInOtherRows = 1;

}  // namespace

PieceGrid::PieceGrid(Outbox& outbox, const Peers& peers, LinkId leader, const Bitmap& listers, std::size_t bytes)
    : outbox_(outbox), leader_(leader), longest_silence_(outbox.timeouts.hedge + outbox.line.earned_by(bytes)) {
  Bitmap own;
  for (const auto& [seat, key] : peers.overlay().roles().seats) own.add(seat.value);
  PieceRoutes routes(peers.overlay().context(), own, peers.all().at(leader).seats, listers);
  if (own.empty() || routes.machines() * bytes <= kMostBytesStraightFromALeader) return;
  routes_ = std::move(routes);
  for (const auto& [link, peer] : peers.all()) {
    for (const std::uint32_t seat : peer.seats.members()) {
      if (peer.progress) links_[{seat}] = link;
    }
  }
}

void PieceGrid::ask_for(std::uint32_t piece, bool of_leader_only, Requests& requests) {
  std::vector<LinkId> sources;
  for (const Seat seat : routes_.sources_of(piece)) {
    if (const auto link = links_.find(seat); link != links_.end()) sources.push_back(link->second);
  }
  sources.push_back(leader_);
  const auto ask = [&](std::size_t place, bool only_if_small) {
    if (place >= sources.size() || (of_leader_only && sources[place] != leader_)) return;
    const Source source{sources[place], only_if_small};
    if (!made_[source].has(piece)) requests[source].add(piece);
    made_[source].add(piece);
  };
  ask(0, false);
  const bool is_own = routes_.is_in_own_row(piece);
  const Round& round = is_own ? in_own_row_ : in_other_rows_;
  // One that has passed other pieces on is probably waiting for this one, and its row is asking again.
  if (round.number == 1 && !is_own && delivering_.contains(sources.front())) return;
  ask(round.number, false);
  const std::size_t spares = is_own ? kSparesInOwnRow : kSparesInOtherRows;
  for (std::size_t spare = 0; round.has_spares && spare < spares; ++spare) {
    const std::size_t place = 2 + (round.number - 1) * spares + spare;
    if (place > round.number) ask(place, true);
  }
}

// A silent source shows long before all else has come, so it is replaced meanwhile. Any later round may only have met
// a thin line, and so lasts as long as all before it.
void PieceGrid::begin_due_rounds() {
  const SteadyTime now = outbox_.now.steady;
  const bool all_are_late = outbox_.due(std::max(of_all_pieces_.begins_at, round_lasts_until_));
  const bool lines_have_room = gained_at_ > began_at_ && now < began_at_ + outbox_.timeouts.request;
  for (auto [round, lull] : {std::tie(in_own_row_, of_own_row_), std::tie(in_other_rows_, of_first_deliveries_)}) {
    if (!all_are_late && (round.number > 0 || !outbox_.due(lull.begins_at))) continue;
    round = {round.number + 1, lines_have_room};
    round_lasts_until_ = now + std::max<Milliseconds>(now - began_at_, outbox_.timeouts.hedge);
    outbox_.due(round_lasts_until_);
  }
}

PieceGrid::Requests PieceGrid::due_requests(const Bitmap& lacking, const Bitmap& needed) {
  begin_due_rounds();
  ever_needed_ |= needed;
  Requests requests;
  for (const std::uint32_t piece : lacking.members()) {
    if (!needed.has(piece) && !routes_.is_in_own_row(piece)) continue;
    ask_for(piece, !needed.has(piece) && routes_.rows() == 1, requests);
  }
  return requests;
}

void PieceGrid::put_off(Lull& lull, std::size_t progress, std::size_t goal) const {
  const SteadyTime now = outbox_.now.steady;
  const std::size_t in_a_step = goal / kSteps + 1;
  lull.made += progress;
  lull.toward_the_next += progress;
  if (lull.toward_the_next < in_a_step) return;
  lull.steps = std::min(lull.steps + lull.toward_the_next / in_a_step, kMostStepsCounted);
  lull.toward_the_next %= in_a_step;
  lull.begins_at = now + std::max<Milliseconds>(2 * (now - began_at_) / lull.steps, shortest_lull_);
  // Answers that share a line come together at the end, but for the few that had it to themselves.
  if (kEarlyShare * lull.made < goal) lull.begins_at = std::max(lull.begins_at, now + outbox_.timeouts.request);
}

void PieceGrid::on_gain(LinkId from, const Bitmap& pieces) {
  gained_at_ = outbox_.now.steady;
  if (shortest_lull_ == Milliseconds{}) shortest_lull_ = std::max(gained_at_ - began_at_, outbox_.timeouts.hedge / 3);
  const std::size_t own =
      std::ranges::count_if(pieces.members(), [this](std::uint32_t piece) { return routes_.is_in_own_row(piece); });
  put_off(of_all_pieces_, pieces.count(), ever_needed_.count());
  put_off(of_own_row_, own, ever_needed_.count() / routes_.rows());
  if (own < pieces.count() && delivering_.insert(from).second) put_off(of_first_deliveries_, 1, routes_.rows());
}

bool PieceGrid::is_flowing() const {
  return !outbox_.due(std::min(of_all_pieces_.begins_at, gained_at_ + 2 * outbox_.timeouts.hedge));
}

bool PieceGrid::has_failed() const { return outbox_.due(gained_at_ + outbox_.timeouts.request + longest_silence_); }

}  // namespace driftway
