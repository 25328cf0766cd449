#include "protocol/sync/standing_requests.h"

namespace driftway {
namespace {

constexpr std::size_t kMostStandingBytes = 100'000;  // For a link. One row of the largest roster takes 45 KB.
constexpr std::size_t kBytesAroundAWantedPiece = 64;
constexpr std::size_t kBytesAroundARequest = 1000;
constexpr Milliseconds kBetweenPartialAnswers{80};

std::size_t bytes_kept_for(const GetPieces& request) {
  std::size_t bytes = kBytesAroundARequest;
  for (const WantedPiece& wanted : request.pieces)
    bytes += kBytesAroundAWantedPiece + std::span(wanted.tags).size_bytes();
  return bytes;
}

}  // namespace

bool StandingRequests::goes_last(LinkId link, const Digest& block, const OpenEpoch& open) const {
  const Bitmap& seats = peers_.all().at(link).seats;
  if (peers_.own().stage >= Stage::kDecided || !(seats & open.pool().held({Kind::kList})).empty()) return false;
  const PiecePuzzle* puzzle = open.find_in_pieces(block);
  return puzzle == nullptr || !puzzle->has_guide() || (seats & puzzle->listers()).empty();
}

bool StandingRequests::keep(LinkId link, const GetPieces& request, const OpenEpoch& open) {
  const Progress& own = peers_.own();
  if (!own.member || own.stage >= Stage::kDecided || request.epoch != open.context().epoch() ||
      peers_.all().at(link).seats.empty() || request.pieces.empty() ||
      (open.find_block(request.block) && !goes_last(link, request.block, open))) {
    return false;
  }
  Standing added{request};
  for (const WantedPiece& wanted : request.pieces) {
    if (!PieceRange::exists(wanted.number)) return false;
    added.pieces.add(wanted.number);
  }
  std::vector<Standing>& kept = by_link_[link];
  std::erase_if(kept, [&](const Standing& other) { return other.request.block != request.block; });
  std::size_t bytes = bytes_kept_for(request);
  for (const Standing& other : kept) bytes += bytes_kept_for(other.request);
  if (bytes > kMostStandingBytes) return false;
  kept.push_back(std::move(added));
  return true;
}

void StandingRequests::withdraw(LinkId link, const HavePieces& have) {
  if (!by_link_.contains(link)) return;
  for (Standing& each : by_link_.at(link)) {
    if (each.request.block == have.block) each.pieces = each.pieces - have.pieces;
  }
}

std::vector<std::pair<LinkId, Message>> StandingRequests::take_answerable(const OpenEpoch& open) {
  std::vector<std::pair<LinkId, Message>> answerable;
  peers_.forget_closed(by_link_);
  for (auto& [link, kept] : by_link_) {
    for (auto& [request, pieces, whole_at, rests_until] : kept) {
      if (request.epoch != open.context().epoch()) pieces = {};
      const PiecePuzzle* puzzle = open.find_in_pieces(request.block);
      if (puzzle == nullptr && !open.find_block(request.block)) continue;
      if (puzzle == nullptr && !whole_at) whole_at = outbox_.now.steady;
      if (goes_last(link, request.block, open) && !(whole_at && outbox_.due(*whole_at + outbox_.timeouts.request)))
        continue;
      const Bitmap ready = puzzle != nullptr ? pieces & puzzle->fit_to_pass_on() : pieces;
      if (ready.empty() || (ready != pieces && !outbox_.due(rests_until))) continue;
      GetPieces part{request.epoch, request.block, request.salt, {}, request.only_if_small};
      for (const WantedPiece& wanted : request.pieces) {
        if (ready.has(wanted.number)) part.pieces.push_back(wanted);
      }
      answerable.emplace_back(link, std::move(part));
      pieces = pieces - ready;
      rests_until = outbox_.now.steady + kBetweenPartialAnswers;
    }
    std::erase_if(kept, [](const Standing& each) { return each.pieces.empty(); });
  }
  std::erase_if(by_link_, [](const auto& kept) { return kept.second.empty(); });
  return answerable;
}

}  // namespace driftway
