#include "protocol/peers/piece_fetch.h"

#include <cmath>

namespace driftway {
namespace {

constexpr std::size_t kPiecesQueuedAtAPeer = 1024;  // For all members together.
constexpr std::size_t kMembersPerHolder = 4;        // With more, holders are spared.
constexpr std::size_t kMostAskedOutOfTurn = 4;
constexpr std::size_t kBytesOfferedOfAPiece = 96'000;  // In all its copies.
constexpr std::size_t kLeastOffers = 6;
constexpr std::size_t kMostOffers = 48;
constexpr Milliseconds kBetweenLooks{10};  // A look at every source, in every step, would be most of a member's work.
constexpr Milliseconds kRestAfterAFailure{20};
constexpr int kMostGuidesCounted = 4;
constexpr int kMostFailuresCounted = 50;
constexpr int kHedgesBetweenOpenRounds = 3;

constexpr int kSoundSource = 0;
constexpr int kSparedSource = 1;
constexpr int kDoubtfulSource = 2;
constexpr int kRankOfItsOwn = kDoubtfulSource + kMostFailuresCounted + 1;

}  // namespace

void PieceFetch::on_guide() {
  const SteadyTime now = gained_at_ = silent_since_ = outbox_.now.steady;
  next_guide_at_ = now + std::min(++guides_, kMostGuidesCounted) * outbox_.timeouts.request + pace_.patience();
  turns_.emplace(peers_.overlay().roles(), puzzle_.listers(), puzzle_.lacking().count() + gained_pieces_);
  if (open_round_at_) return;
  open_round_at_ = now + kHedgesBetweenOpenRounds * outbox_.timeouts.hedge;
  began_at_ = lots_drawn_at_ = stalled_since_ = now;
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
  if (is_doubtful && !source.has_delivered) return kDoubtfulSource;
  return source.is_spared ? kSparedSource : kSoundSource;
}

void PieceFetch::advance(const std::vector<LinkId>& holders, bool is_final, std::optional<LinkId> proposer) {
  if (proposer) proposer_ = proposer;
  const Bitmap lacking = puzzle_.lacking();
  if (lacking.empty() || !outbox_.due(look_at_)) return;
  look_at_ = outbox_.now.steady + kBetweenLooks;
  offer_news(is_final);
  if (outbox_.due(silent_since_ + 2 * pace_.patience())) {
    pace_.on_silence();
    silent_since_ = outbox_.now.steady;
  }
  peers_.forget_closed(sources_);
  note_holders(holders, !is_final && holders.size() * kMembersPerHolder < members(), lacking);
  if (proposer && sources_.contains(*proposer)) ask_proposer(*proposer, lacking);

  const bool is_open_round = outbox_.due(open_round_at_.value());
  if (is_open_round) open_round_at_ = outbox_.now.steady + kHedgesBetweenOpenRounds * outbox_.timeouts.hedge;
  // The last few pieces are mostly with peers that will never send them, and the line has room for copies.
  const bool is_ending = 2 * lacking.count() <= gained_pieces_ &&
                         2 * lacking.count() * gained_bytes_ <= pace_.window_bytes() * gained_pieces_;
  Bitmap awaited_of_spared;  // Their queues are long, so anybody else who offers these is asked too.
  Bitmap wanted = lacking;
  std::size_t room_bytes = pace_.window_bytes();
  std::map<int, std::pair<Offers, Bitmap>> by_rank;  // The idle, and all that is offered.
  for (auto& [link, source] : sources_) {
    // A busy node may drop a request that it has held back.
    if (source.request && outbox_.due(source.request->made_at + outbox_.timeouts.silence + 4 * pace_.patience())) {
      on_failure(source);
    }
    if (source.request && is_overdue(*source.request, is_ending)) continue;
    if (source.request && source.is_spared) {
      awaited_of_spared |= source.request->pieces;
    } else if (source.request) {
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
    } else if (its_rank != kSoundSource) {
      wanted = wanted - awaited_of_spared;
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

void PieceFetch::note_holders(const std::vector<LinkId>& holders, bool are_few, const Bitmap& lacking) {
  const auto stalls = (outbox_.now.steady - stalled_since_) / outbox_.timeouts.request;
  outbox_.due(stalled_since_ + (stalls + 1) * outbox_.timeouts.request);
  for (const LinkId link : holders) {
    const Peer& peer = peers_.all().at(link);
    sources_[link].offered = are_few ? turns_->at(peer, lacking, stalls) : lacking;
    sources_[link].is_spared = are_few;
  }
}

// Once, and whatever others offer. A part that was merely late is worth no wait for a turn.
void PieceFetch::ask_proposer(LinkId proposer, const Bitmap& lacking) {
  const Source& source = sources_.at(proposer);
  if (!source.is_spared || source.request || std::exchange(has_asked_proposer_, true)) return;
  const Bitmap useful = source.offered & lacking;
  if (!useful.empty()) return send(proposer, useful.lowest(GetPieces::kMostPieces).members(), 0, false);
  if (lacking.count() <= kMostAskedOutOfTurn) send(proposer, lacking.members(), 0, true);
}

void PieceFetch::send(LinkId link, const std::vector<std::uint32_t>& numbers, std::size_t queued_bytes,
                      bool only_if_small) {
  GetPieces message{epoch_, hash_, outbox_.random.next(), {}, only_if_small};
  Source& source = sources_.at(link);
  source.request = {
      .made_at = outbox_.now.steady, .queued = Timeouts::usual_for(queued_bytes), .only_if_small = only_if_small};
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
  for (const auto& [link, numbers] : requests) send(link, numbers, pace_.window_bytes() - room_bytes, false);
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
  return reply != nullptr && reply->block == hash_ && on_pieces(found->second, *reply);
}

bool PieceFetch::on_pieces(Source& source, const Pieces& reply) {
  std::size_t bytes = 0;
  Bitmap gained;
  bool has_failed = reply.pieces.empty() && !(source.request && source.request->only_if_small);
  bool is_proven = false;
  bool is_disputed = false;
  for (const Piece& piece : reply.pieces) {
    has_failed |= !source.asked.has(piece.number);
    if (!source.asked.has(piece.number)) continue;
    source.asked.remove(piece.number);
    const PiecePuzzle::Fit fit = puzzle_.add(piece);
    is_disputed |= fit == PiecePuzzle::Fit::kDisputed;
    has_failed |= fit == PiecePuzzle::Fit::kWrong;
    if (fit != PiecePuzzle::Fit::kNew) continue;
    gained.add(piece.number);
    is_proven |= puzzle_.has_paths() && !piece.path.empty() && !piece.parts.empty();
    for (const Part& part : piece.parts) bytes += part.bytes.size();
  }
  const SteadyTime now = outbox_.now.steady;
  if (is_proven) next_guide_at_ = std::max(next_guide_at_, now + outbox_.timeouts.request + pace_.patience());
  if (is_disputed) next_guide_at_ = now;
  if (has_failed) {
    on_failure(source);
  } else if (is_disputed) {  // The guide may be the liar.
    source.request.reset();
    source.rests_until = now + kRestAfterAFailure;
  } else if (const std::optional<Request> request = std::exchange(source.request, {})) {
    if (!source.is_spared) pace_.on_answer(now - request->made_at, bytes);
    if (source.is_spared) source.rests_until = now + outbox_.timeouts.hedge / 2;  // For the others' offers to come.
    source.has_delivered = true;
    source.failures = 0;
    silent_since_ = now;
  }
  if (gained.empty()) return false;
  outbox_.count("pieces_fetched", gained.count());
  gained_pieces_ += gained.count();
  gained_bytes_ += bytes;
  gained_at_ = stalled_since_ = now;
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
