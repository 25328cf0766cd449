#include "protocol/peers/piece_fetch.h"

#include <cmath>

namespace driftway {
namespace {

constexpr std::size_t kPiecesQueuedAtAPeer = 1024;     // For all members together.
constexpr std::size_t kMembersPerHolder = 4;           // With more, they would be swamped.
constexpr std::size_t kBytesOfferedOfAPiece = 96'000;  // In all its copies.
constexpr std::size_t kLeastOffers = 6;
constexpr std::size_t kMostOffers = 48;
constexpr Milliseconds kBetweenLooks{10};  // A look at every source, in every step, would be most of a member's work.
constexpr Milliseconds kRestAfterAFailure{20};
constexpr int kMostGuidesCounted = 4;
constexpr int kMostFailuresCounted = 50;
constexpr int kHedgesBetweenOpenRounds = 3;

constexpr int kSoundSource = 0;
constexpr int kDoubtfulSource = 1;
constexpr int kRankOfItsOwn = kDoubtfulSource + kMostFailuresCounted + 1;

}  // namespace

void PieceFetch::on_guide() {
  const SteadyTime now = gained_at_ = silent_since_ = outbox_.now.steady;
  next_guide_at_ = now + std::min(++guides_, kMostGuidesCounted) * outbox_.timeouts.request + pace_.patience();
  if (open_round_at_) return;
  open_round_at_ = now + kHedgesBetweenOpenRounds * outbox_.timeouts.hedge;
  began_at_ = lots_drawn_at_ = now;
  has_news_ = true;
}

bool PieceFetch::needs_guide() const { return !puzzle_.has_guide() || outbox_.due(next_guide_at_); }

std::vector<LinkId> PieceFetch::sources() const {
  std::vector<LinkId> links;
  for (const auto& [link, source] : sources_) {
    if (source.has_delivered) links.push_back(link);
  }
  return links;
}

std::size_t PieceFetch::members() const {
  return peers_.where([](const Progress& theirs) { return theirs.member; }).size();
}

int PieceFetch::rank(LinkId link) const {
  const Peer& peer = peers_.all().at(link);
  const Source& source = sources_.at(link);
  if (source.failures > 0) return kDoubtfulSource + source.failures;
  const bool is_doubtful = (peer.is_guest() && !peer.overlay) || peers_.has_let_us_down(peer);
  return is_doubtful && !source.has_delivered ? kDoubtfulSource : kSoundSource;
}

void PieceFetch::advance(const std::vector<LinkId>& holders, bool is_final, std::optional<LinkId> proposer) {
  if (proposer) proposer_ = proposer;
  if (puzzle_.lacking().empty() || !outbox_.due(look_at_)) return;
  const Bitmap lacking = puzzle_.likely_to_differ();
  look_at_ = outbox_.now.steady + kBetweenLooks;
  peers_.forget_closed(sources_);
  withdraw_requests();
  follow_grid(proposer, lacking);
  const bool has_grid = grid_ && !grid_->has_failed();
  if (has_grid && grid_->is_flowing()) return;
  if (!has_grid) offer_news(is_final);
  if (outbox_.due(silent_since_ + 2 * pace_.patience())) {
    pace_.on_silence();
    silent_since_ = outbox_.now.steady;
  }
  if (!has_grid || holders.size() * kMembersPerHolder >= members()) {
    for (const LinkId link : holders) sources_[link].offered = lacking;
  }

  const bool is_open_round = outbox_.due(open_round_at_.value());
  if (is_open_round) open_round_at_ = outbox_.now.steady + kHedgesBetweenOpenRounds * outbox_.timeouts.hedge;
  // The last few pieces are mostly with peers that will never send them, and the line has room for copies.
  const bool is_ending = 2 * lacking.count() <= gained_pieces_ &&
                         2 * lacking.count() * gained_bytes_ <= pace_.window_bytes() * gained_pieces_;
  Bitmap wanted = lacking;
  std::size_t room_bytes = pace_.window_bytes();
  std::map<int, std::pair<Offers, Bitmap>> by_rank;  // The idle, and all that is offered.
  for (auto& [link, source] : sources_) {
    // A busy node may drop a request that it has held back.
    if (source.request && outbox_.due(source.request->made_at + outbox_.timeouts.silence + 4 * pace_.patience())) {
      on_failure(source);
    }
    if (source.request && is_overdue(*source.request, is_ending)) continue;
    if (source.request) {
      wanted = wanted - source.request->pieces;
      room_bytes -= std::min(room_bytes, source.request->expected_bytes);
    }
    const Bitmap useful = source.offered & lacking;
    if (useful.empty() || !outbox_.due(source.rests_until)) continue;
    auto& [idle, offered] = by_rank[is_open_round && link == proposer_ ? kRankOfItsOwn : rank(link)];
    offered |= useful;
    if (!source.request) idle.emplace_back(link, useful);
  }
  for (auto& [its_rank, offers] : by_rank) {
    if (is_open_round && its_rank != by_rank.begin()->first) {
      wanted = lacking;
      room_bytes = pace_.window_bytes();
    }
    if (!wanted.empty() && room_bytes > 0) {
      outbox_.random.shuffle(offers.first);
      if (is_ending)
        std::ranges::stable_partition(offers.first,
                                      [this](const auto& offer) { return sources_.at(offer.first).has_delivered; });
      ask_among(offers.first, wanted, room_bytes);
    }
    wanted = wanted - offers.second;
  }
}

bool PieceFetch::is_overdue(const Request& request, bool is_ending) const {
  return outbox_.due(request.made_at + (is_ending ? std::max(outbox_.timeouts.hedge, pace_.patience() / 2)
                                                  : request.queued + pace_.patience()));
}

void PieceFetch::follow_grid(std::optional<LinkId> proposer, const Bitmap& needed) {
  if (grid_ && grid_->leader() != proposer) grid_.reset();
  if (!proposer) return;
  if (!grid_) {
    std::size_t bytes = 0;
    for (const std::uint32_t number : needed.members()) bytes += puzzle_.expected_bytes(number);
    grid_.emplace(outbox_, peers_, *proposer, puzzle_.listers(), bytes);
  }
  const Bitmap lacking = puzzle_.lacking();
  Bitmap unproven = puzzle_.outline_that_needs_tags() != nullptr ? PieceTree::numbers_in(lacking, true)
                                                                 : lacking - puzzle_.fit_to_pass_on();
  for (const auto& [source, pieces] : grid_->due_requests(unproven |= needed, needed)) {
    if (peers_.all().contains(source.link)) ask_standing(source, pieces);
  }
}

void PieceFetch::ask_standing(PieceGrid::Source source, const Bitmap& pieces) {
  sources_[source.link].standing |= pieces;
  for (Bitmap rest = pieces; !rest.empty(); rest = rest - rest.lowest(GetPieces::kMostPieces)) {
    GetPieces message{epoch_, hash_, outbox_.random.next(), {}, source.only_if_small};
    for (const std::uint32_t number : rest.lowest(GetPieces::kMostPieces).members()) {
      message.pieces.push_back(puzzle_.request(number, message.salt));
    }
    outbox_.send(source.link, message);
  }
}

void PieceFetch::withdraw_requests() {
  for (auto& [link, source] : sources_) {
    const Bitmap needless = (source.standing - source.withdrawn) & puzzle_.checked();
    if (needless.empty() || !peers_.all().contains(link)) continue;
    source.withdrawn |= needless;
    outbox_.send(link, HavePieces{hash_, needless});
  }
}

void PieceFetch::send(LinkId link, const std::vector<std::uint32_t>& numbers, std::size_t queued_bytes) {
  GetPieces message{epoch_, hash_, outbox_.random.next()};
  Source& source = sources_.at(link);
  source.request = {.made_at = outbox_.now.steady, .queued = Timeouts::usual_for(queued_bytes)};
  for (const std::uint32_t number : numbers) {
    message.pieces.push_back(puzzle_.request(number, message.salt));
    source.request->expected_bytes += puzzle_.expected_bytes(number);
    for (Bitmap* pieces : {&source.request->pieces, &source.asked, &ever_asked_}) pieces->add(number);
  }
  outbox_.send(link, message);
  outbox_.due(outbox_.now.steady + source.request->queued + pace_.patience());
}

// The pieces go round the idle sources, so each has a like share.
void PieceFetch::ask_among(const Offers& idle, Bitmap& wanted, std::size_t& room_bytes) {
  if (idle.empty()) return;
  const std::size_t most = std::clamp<std::size_t>(kPiecesQueuedAtAPeer / (members() + 1), 1, GetPieces::kMostPieces);
  Bitmap offered;
  for (const auto& offer : idle) offered |= offer.second;
  std::map<LinkId, std::vector<std::uint32_t>> requests;
  std::size_t turn = 0;
  for (const std::uint32_t number : in_order_of_need(wanted & offered)) {
    for (std::size_t tried = 0; tried < idle.size() && room_bytes > 0; ++tried) {
      const auto& [link, its_pieces] = idle[turn++ % idle.size()];
      if (!its_pieces.has(number)) continue;
      if (requests[link].size() == most) continue;
      requests[link].push_back(number);
      room_bytes -= std::min(room_bytes, puzzle_.expected_bytes(number));
      wanted.remove(number);
      break;
    }
  }
  for (const auto& [link, numbers] : requests) send(link, numbers, pace_.window_bytes() - room_bytes);
}

// What most guides lack comes first, since a false one can name any number of pieces. Next is what nobody has been
// asked for, so a line that is merely slow carries nothing twice until the end.
std::vector<std::uint32_t> PieceFetch::in_order_of_need(const Bitmap& pieces) {
  std::vector<std::uint32_t> order = pieces.members();
  outbox_.random.shuffle(order);
  std::ranges::stable_partition(order, [this](std::uint32_t number) { return !ever_asked_.has(number); });
  std::ranges::stable_sort(order, std::greater{},
                           [this](std::uint32_t number) { return puzzle_.guides_that_lack(number); });
  return order;
}

bool PieceFetch::on_message(LinkId link, const Message& message) {
  const auto* offer = std::get_if<HavePieces>(&message);
  const Peer& peer = peers_.all().at(link);
  if (offer != nullptr && offer->block == hash_ && (peer.progress->member || !peer.is_guest())) {
    require(offer->pieces.empty() || PieceRange::exists(offer->pieces.bound() - 1), "there is no such piece");
    if (!sources_.contains(link)) peers_.forget_closed(sources_);
    sources_[link].offered |= offer->pieces;
  }
  const auto found = sources_.find(link);
  if (found == sources_.end()) return false;
  const auto* refusal = std::get_if<Unavailable>(&message);
  if (refusal != nullptr && refusal->epoch == epoch_ && found->second.request) on_failure(found->second);
  const auto* reply = std::get_if<Pieces>(&message);
  return reply != nullptr && reply->block == hash_ && on_pieces(link, *reply);
}

bool PieceFetch::on_pieces(LinkId link, const Pieces& reply) {
  Source& source = sources_.at(link);
  std::size_t bytes = 0;
  Bitmap gained;
  Bitmap wrong;
  bool has_failed = reply.pieces.empty() && source.standing.empty();
  bool is_answer = false;  // To `source.request`.
  bool is_proven = false;
  bool is_disputed = false;
  for (const Piece& piece : reply.pieces) {
    const bool was_asked = source.asked.has(piece.number);
    has_failed |= !was_asked && !source.standing.has(piece.number);
    if (!was_asked && !source.standing.has(piece.number)) continue;
    is_answer |= was_asked;
    (was_asked ? source.asked : source.standing).remove(piece.number);
    const PiecePuzzle::Fit fit = puzzle_.add(piece);
    is_disputed |= fit == PiecePuzzle::Fit::kDisputed;
    has_failed |= fit == PiecePuzzle::Fit::kWrong;
    if (fit == PiecePuzzle::Fit::kWrong && !was_asked) wrong.add(piece.number);
    if (fit != PiecePuzzle::Fit::kNew) continue;
    gained.add(piece.number);
    is_proven |= puzzle_.has_paths() && !piece.path.empty() && !piece.parts.empty();
    for (const Part& part : piece.parts) bytes += part.bytes.size();
  }
  const SteadyTime now = outbox_.now.steady;
  if (is_proven) next_guide_at_ = std::max(next_guide_at_, now + outbox_.timeouts.request + pace_.patience());
  if (is_disputed) next_guide_at_ = now;
  if (source.failures == 0) ask_standing({link}, wrong);  // Two reports may have had one tag, under that salt.
  if (has_failed) {
    on_failure(source);
  } else if (is_disputed) {  // The guide may be the liar.
    source.request.reset();
    source.rests_until = now + kRestAfterAFailure;
  } else if (is_answer || !gained.empty()) {
    if (is_answer && source.request) pace_.on_answer(now - std::exchange(source.request, {})->made_at, bytes);
    source.has_delivered = true;
    source.failures = 0;
    silent_since_ = now;
  }
  if (gained.empty()) return false;
  outbox_.count("pieces_fetched", gained.count());
  gained_pieces_ += gained.count();
  gained_bytes_ += bytes;
  gained_at_ = now;
  if (grid_) grid_->on_gain(link, gained);
  has_news_ = true;
  return true;
}

// Large pieces go to so few that two steps reach every member, and small ones to more. The lots are drawn again ever
// more rarely, in case they fell on colluders.
void PieceFetch::offer_news(bool is_final) {
  const SteadyTime now = outbox_.now.steady;
  if (outbox_.due(lots_drawn_at_ + (lots_drawn_at_ - began_at_) + outbox_.timeouts.request)) {
    lot_ = outbox_.random.next();
    lots_drawn_at_ = now;
    has_news_ = true;
  }
  if (!has_news_ || !outbox_.due(offer_at_)) return;
  has_news_ = false;
  offer_at_ = now + pace_.patience() / 4;
  std::vector<LinkId> others = peers_.where([&](const Progress& theirs) {
    return (is_final || theirs.member) && theirs.epoch == epoch_ && theirs.stage == Stage::kClosed &&
           std::ranges::count(theirs.blocks, hash_) == 0;
  });
  std::ranges::sort(others, {}, [this](LinkId other) { return (other.value ^ lot_) * lot_; });
  const std::size_t affordable = std::min(kBytesOfferedOfAPiece * gained_pieces_ / (gained_bytes_ + 1), kMostOffers);
  const auto for_two_steps = static_cast<std::size_t>(std::sqrt(members()));
  others.resize(std::min(others.size(), std::max({kLeastOffers, for_two_steps, affordable})));
  outbox_.send(others, HavePieces{hash_, puzzle_.solved()});
}

void PieceFetch::on_failure(Source& source) {
  source.request.reset();
  source.failures = std::min(source.failures + 1, kMostFailuresCounted);
  source.rests_until = outbox_.now.steady + kRestAfterAFailure * source.failures;
}

}  // namespace driftway
