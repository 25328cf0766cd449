#include "protocol/sync/sync_server.h"

#include <bit>

#include "files/patch.h"
#include "log/earlier_logs.h"
#include "log/replay.h"

namespace driftway {
namespace {

// What a handover weighs for each seat: a key, and at most one signature.
constexpr std::size_t kHandoverBytesPerSeat = sizeof(PublicKey) + sizeof(Signature);
constexpr std::size_t kHandoverFixedBytes = 512;
constexpr std::size_t kWorkBytesPerSentByte = 4;
constexpr std::size_t kPatchIsQuickerBy = 4;  // Than reading a whole state. So is hashing it.
constexpr std::size_t kWorkBytesOfASpeaker = 1000;
constexpr std::size_t kMostPiecedBlocks = 3;
constexpr std::size_t kWorkBytesOfAFailedRead = 4 << 20;  // It may have read a whole block before it knew.

}  // namespace

void SyncServer::on_message(LinkId link, const Message& message, const OpenEpoch& open) {
  serve(link, message, open, false);
}

void SyncServer::advance(const OpenEpoch& open) {
  while (const auto turn = ration_.next()) {
    peers_.on_behalf_of(turn->first, [&] { serve(turn->first, turn->second, open, true); });
  }
  if (outbox_.now.steady <= used_at_ + outbox_.timeouts.silence) return;
  last_read_.reset();
  pieced_.clear();
  paged_state_.reset();
}

// The node's own work may never need what a peer asks for, so damage that is found here is no reason to stop.
std::size_t SyncServer::send_reply(LinkId link, const auto& request, const OpenEpoch& open) {
  std::optional<Message> reply;
  std::size_t bytes = 0;
  try {
    if (!is_of_earlier_log(request.epoch)) reply = answer(request, open);
    if (const auto* outline = reply ? std::get_if<Outline>(&*reply) : nullptr) {
      bytes = send_lists(link, request.epoch, *outline, open);
    }
  } catch (const Invalid&) {
    throw;
  } catch (const Error& damage) {
    work_bytes_ += kWorkBytesOfAFailedRead;
    if (std::has_single_bit(++failed_reads_)) {
      outbox_.warn(fmt::format("could not serve epoch {} to a peer ({} such requests so far): {}", request.epoch.value,
                               failed_reads_, damage.what()));
    }
  }
  return bytes + outbox_.send(std::span(&link, 1), std::move(reply).value_or(Unavailable{request.epoch}));
}

void SyncServer::serve(LinkId link, const Message& message, const OpenEpoch& open, bool has_waited) {
  std::visit(
      [&](const auto& request) {
        if constexpr (requires { this->answer(request, open); }) {
          const bool is_urgent = std::holds_alternative<GetHoldings>(message) ||
                                 std::holds_alternative<GetStance>(message) || request.epoch >= open.context().epoch();
          const bool is_rationed = ration_.applies(is_urgent && !std::holds_alternative<GetState>(message));
          const bool must_wait = is_rationed && !has_waited && !ration_.has_room();
          if (must_wait && peers_.may_serve(link) && ration_.hold(link, message)) return;
          if (must_wait || !peers_.may_serve(link)) {
            outbox_.count("requests_over_allowance");
            return peers_.charge(link, outbox_.send(std::span(&link, 1), Unavailable{request.epoch}));
          }
          work_bytes_ = 0;
          const std::size_t bytes = this->send_reply(link, request, open);
          peers_.charge(link, bytes + work_bytes_ / kWorkBytesPerSentByte);
          if (is_rationed) ration_.spend(bytes, work_bytes_ / kWorkBytesPerSentByte);
        }
      },
      message);
}

// Only the members of an epoch hold its lists.
std::size_t SyncServer::send_lists(LinkId link, Epoch epoch, const Outline& outline, const OpenEpoch& open) {
  const Progress& theirs = *peers_.all().at(link).progress;
  if (theirs.member && theirs.epoch == epoch) return 0;
  const std::shared_ptr<const Block> block = find_block(epoch, outline.header.hash(), open);
  for (const Part& list : block->body[Section::kLists]) work_bytes_ += list.bytes.size();
  const std::optional<Message> lists = lists_of(*block, open.context());
  return lists ? outbox_.send(std::span(&link, 1), *lists) : 0;
}

std::optional<Message> SyncServer::answer(const GetDecision& request, const OpenEpoch& /*open*/) {
  return local_.archive.load<Decision>(Table::kDecision, request.epoch);
}

std::optional<Message> SyncServer::answer(const GetOutline& request, const OpenEpoch& open) {
  const std::shared_ptr<const Block> block = find_block(request.epoch, request.block, open);
  if (!block) return std::nullopt;
  return Outline::of(*block);
}

std::optional<Message> SyncServer::answer(const GetPieceTags& request, const OpenEpoch& open) {
  const PiecedBlock* block = find_pieced(request.epoch, request.block, open);
  if (block == nullptr) return std::nullopt;
  return PieceTags{request.block, request.salt, block->tags(request.salt)};
}

std::optional<Message> SyncServer::answer(const GetPieces& request, const OpenEpoch& open) {
  if (request.pieces.size() > GetPieces::kMostPieces) return std::nullopt;
  const PiecePuzzle* puzzle = open.find_in_pieces(request.block);
  const PiecedBlock* block = puzzle == nullptr ? find_pieced(request.epoch, request.block, open) : nullptr;
  const std::size_t most_bytes = request.only_if_small ? GetPieces::kSmallBytes : kPageBytes;
  Pieces reply{request.block};
  std::size_t bytes = 0;
  for (const WantedPiece& wanted : request.pieces) {
    std::optional<Piece> piece = puzzle == nullptr ? std::nullopt : puzzle->piece(wanted, request.salt);
    if (block != nullptr && PieceRange::exists(wanted.number)) piece = block->piece(wanted, request.salt);
    if (!piece) continue;
    work_bytes_ += piece->as_held.count() * kUsualReportBytes;
    const std::size_t its_bytes = encode(*piece).size();
    if (its_bytes > kLargestPieceBytes) continue;  // Of a block that nobody has checked.
    bytes += its_bytes;
    if (bytes > most_bytes && (request.only_if_small || !reply.pieces.empty())) break;
    reply.pieces.push_back(std::move(*piece));
  }
  if (bytes == 0) return std::nullopt;
  return reply;
}

std::optional<Message> SyncServer::answer(const GetSeal& request, const OpenEpoch& /*open*/) {
  std::optional<Seal> seal = local_.archive.load<Seal>(Table::kSeal, request.epoch);
  std::optional<Openings> openings =
      request.with_openings ? local_.archive.load<Openings>(Table::kOpenings, request.epoch) : Openings{};
  if (!seal || !openings) return std::nullopt;
  return Sealed{std::move(*seal), std::move(*openings)};
}

// The recent epoch is the last with a verdict where possible, so that the asker has one to serve as soon as it is
// there.
std::optional<Message> SyncServer::answer(const GetHandovers& request, const OpenEpoch& open) {
  const Genesis& genesis = open.context().genesis();
  const Gaps& gaps = local_.gaps;
  const std::size_t seats = std::max(genesis.seats, gaps.all.empty() ? 0 : kRestartSeats);
  const std::size_t most_handovers = kPageBytes / (kHandoverFixedBytes + seats * kHandoverBytesPerSeat);
  const Head& head = local_.head;
  if (head.epoch <= request.epoch) return std::nullopt;
  const bool has_its_state =
      head.last_complete && *head.last_complete >= gaps.back_from(head.epoch, local_.settings.recent_epochs / 2);
  const Epoch recent =
      has_its_state && *head.last_complete >= request.epoch ? *head.last_complete : gaps.before(head.epoch);
  Epoch reach = request.epoch;
  for (std::size_t terms = 0; terms < most_handovers; ++terms) reach = gaps.after(reach + genesis.term_epochs - 1);
  reach = std::min(reach, recent);
  Handovers reply{load_handovers(genesis, local_.archive, request.epoch, reach)};
  if (reach == recent) reply.recent = local_.archive.load<Decision>(Table::kDecision, recent);
  return reply;
}

std::optional<Message> SyncServer::answer(const GetState& request, const OpenEpoch& /*open*/) {
  used_at_ = outbox_.now.steady;
  if (!paged_state_ || paged_state_->epoch != request.epoch) {
    std::optional<Bytes> stored = local_.archive.get({Table::kState, request.epoch});
    if (!stored) return std::nullopt;
    const std::size_t bases = local_.archive.bases_of({Table::kState, request.epoch});
    work_bytes_ += stored->size() + bases * (stored->size() / kPatchIsQuickerBy);
    paged_state_ = {request.epoch, std::move(*stored)};
  }
  const ByteView state = paged_state_->bytes;
  const bool wants_index = request.page == GetState::kIndexAndFirstPage;
  const std::uint32_t number = wants_index ? 0 : request.page;
  const std::size_t offset = number * kPageBytes;
  if (offset > state.size()) return std::nullopt;
  const ByteView page = state.subspan(offset, std::min(kPageBytes, state.size() - offset));
  if (wants_index && paged_state_->index.empty()) {
    paged_state_->index = encode(StateIndex::of(state));
    work_bytes_ += state.size() / kPatchIsQuickerBy;
  }
  StatePage reply{request.epoch, number, wants_index ? paged_state_->index : Bytes{}};
  reply.bytes.insert(reply.bytes.end(), page.begin(), page.end());
  if (!wants_index && State::electorate_hash_in(state)) {  // It saves a quarter.
    reply = {request.epoch, number + StatePage::kPacked, make_patch(page, {})};
  }
  return reply;
}

std::optional<Message> SyncServer::answer(const GetHoldings& /*request*/, const OpenEpoch& /*open*/) {
  return holdings_;
}

std::optional<Message> SyncServer::answer(const GetRestart& request, const OpenEpoch& /*open*/) {
  if (std::ranges::count(local_.gaps.all, request.epoch, &Gap::proven_under) == 0) return std::nullopt;
  const std::optional<Bytes> proof = local_.archive.get({Table::kRestart, request.epoch});
  const std::size_t offset = request.page * kPageBytes;
  work_bytes_ += proof ? proof->size() : 0;
  if (!proof || offset > proof->size()) return std::nullopt;
  const ByteView page = ByteView(*proof).subspan(offset, std::min(kPageBytes, proof->size() - offset));
  return RestartPage{request.epoch, request.page, {page.begin(), page.end()}};
}

std::optional<Message> SyncServer::answer(const GetStance& /*request*/, const OpenEpoch& open) {
  work_bytes_ += local_.settings.relays.size() * kWorkBytesOfASpeaker;
  return open.stance();
}

std::shared_ptr<const Block> SyncServer::find_block(Epoch epoch, const Digest& hash, const OpenEpoch& open) {
  if (std::shared_ptr<const Block> candidate = open.find_block(hash)) return candidate;
  used_at_ = outbox_.now.steady;
  if (!last_read_ || last_read_from_ != epoch) {
    const std::optional<Bytes> bytes = local_.archive.get({Table::kBlock, epoch});
    if (!bytes) return nullptr;
    work_bytes_ += bytes->size();
    last_read_ = std::make_shared<const Block>(decode<Block>(*bytes));
    last_read_from_ = epoch;
  }
  return last_read_->header.hash() == hash ? last_read_ : nullptr;
}

const PiecedBlock* SyncServer::find_pieced(Epoch epoch, const Digest& hash, const OpenEpoch& open) {
  const auto found = std::ranges::find(pieced_, hash, &decltype(pieced_)::value_type::first);
  if (found != pieced_.end()) {
    pieced_.splice(pieced_.begin(), pieced_, found);
  } else {
    const std::shared_ptr<const Block> block = find_block(epoch, hash, open);
    if (!block) return nullptr;
    // Each peer pays for an old block. The open epoch's is prepared once for all.
    if (!open.find_block(hash)) work_bytes_ += block->header.reports * kUsualReportBytes;
    if (pieced_.size() == kMostPiecedBlocks) pieced_.pop_back();
    pieced_.emplace_front(hash, block);
  }
  used_at_ = outbox_.now.steady;
  return &pieced_.front().second;
}

}  // namespace driftway
