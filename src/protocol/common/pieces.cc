#include "protocol/common/pieces.h"

#include <sodium.h>

#include <bit>
#include <functional>
#include <numeric>

namespace driftway {
namespace {

// When 15% sign two reports, what differs in one piece is two packets. A leader can send that to every member at once.
constexpr std::uint32_t kReportsInAPiece = 128;

struct SectionCut {
  Section section{};
  std::uint32_t slots = 0;
  std::uint32_t slots_in_a_piece = 0;  // However large its parts are, a piece fits a message.

  constexpr std::uint32_t pieces() const { return (slots + slots_in_a_piece - 1) / slots_in_a_piece; }
};

// Pieces are numbered through these, and peers must agree on the numbers. So there is room for networks to grow.
constexpr std::array<SectionCut, kSections.size()> kCuts{{{Section::kDealings, 1024, 2},
                                                          {Section::kLists, 1024, 2},
                                                          {Section::kChanges, kChangeSlots, 1024},
                                                          {Section::kNonces, 1 << 18, 1024},
                                                          {Section::kReports, 1 << 18, kReportsInAPiece}}};
static_assert(kCuts.front().slots >= kMostSeats && kCuts.back().slots >= kMostRelays);

std::uint32_t report_pieces(const Header& header) { return SectionCut{{}, header.relays, kReportsInAPiece}.pieces(); }

std::uint64_t salted_hash(std::uint64_t salt, ByteView bytes) {
  std::array<std::uint8_t, crypto_shorthash_KEYBYTES> key{};
  for (std::size_t byte = 0; byte < sizeof(salt); ++byte) key[byte] = salt >> (8 * byte);
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), key.data());
  return decode<std::uint64_t>(hash);
}

}  // namespace

bool PieceRange::exists(std::uint32_t number) {
  return number < std::transform_reduce(kCuts.begin(), kCuts.end(), 0U, std::plus{}, std::mem_fn(&SectionCut::pieces));
}

PieceRange PieceRange::of(std::uint32_t number) {
  for (const SectionCut& cut : kCuts) {
    if (number < cut.pieces()) return {cut.section, number * cut.slots_in_a_piece, (number + 1) * cut.slots_in_a_piece};
    number -= cut.pieces();
  }
  throw Invalid("there is no such piece");
}

Bitmap pieces_of(const Outline& outline) {
  require(outline.header.relays <= kMostRelays, "the block has too many relays");
  Bitmap pieces;
  std::uint32_t first = 0;
  for (const SectionCut& cut : kCuts) {
    if (cut.section == Section::kReports) {
      for (std::uint32_t piece = 0; piece < report_pieces(outline.header); ++piece) pieces.add(first + piece);
    } else {
      for (const std::uint32_t slot : outline.slots[cut.section].members()) {
        if (slot < cut.slots) pieces.add(first + slot / cut.slots_in_a_piece);
      }
    }
    first += cut.pieces();
  }
  return pieces;
}

Digest piece_digest(const Header& header, std::uint32_t number, std::span<const Part* const> parts) {
  const PieceRange range = PieceRange::of(number);
  if (range.section != Section::kReports) {
    Writer writer;
    for (const Part* part : parts) writer.put(*part);
    return hash_bytes("piece", writer.take());
  }
  std::vector<Digest> leaves(std::min(range.end, header.relays) - range.first, report_leaf(std::nullopt));
  for (const Part* report : parts) {
    require(report->slot < header.relays, "a report is of a relay that does not exist");
    leaves[report->slot - range.first] = report_leaf(part_hash(report->bytes));
  }
  // In the whole tree a short last piece is paired with nothing until it is as high as the others.
  const auto rise = std::bit_width(std::min(header.relays, kReportsInAPiece) - 1) - std::bit_width(leaves.size() - 1);
  return merkle_root(MerkleTree(std::move(leaves)).root(), 0, std::size_t{1} << rise, std::vector<Digest>(rise));
}

bool is_in_report_tree(const Header& header, std::uint32_t number, const Digest& digest,
                       const std::vector<Digest>& path) {
  const std::uint32_t index = PieceRange::of(number).first / kReportsInAPiece;
  return merkle_root(digest, index, report_pieces(header), path) == header.report_root;
}

std::uint32_t piece_tag(std::uint64_t salt, const Digest& digest) { return salted_hash(salt, digest.bytes); }

std::uint16_t short_part_tag(std::uint64_t salt, const Part& part) {
  return 1 + salted_hash(salt, part.bytes) % std::numeric_limits<std::uint16_t>::max();
}

Piece piece_for(const WantedPiece& wanted, std::uint64_t salt, std::span<const Part> parts, std::vector<Digest> path) {
  Piece piece{.number = wanted.number, .path = std::move(path)};
  const std::uint32_t first = PieceRange::of(wanted.number).first;
  for (const Part& part : parts) {
    const std::uint32_t offset = part.slot - first;
    if (offset < wanted.tags.size() && wanted.tags[offset] == short_part_tag(salt, part)) {
      piece.as_held.add(offset);
    } else {
      piece.parts.push_back(part);
    }
  }
  return piece;
}

PiecedBlock::PiecedBlock(std::shared_ptr<const Block> block) : block_(std::move(block)) {
  std::vector<Digest> of_reports;
  for (const std::uint32_t number : pieces_of(Outline::of(*block_)).members()) {
    std::vector<const Part*> parts;
    for (const Part& part : parts_of(number)) parts.push_back(&part);
    digests_[number] = piece_digest(block_->header, number, parts);
    if (PieceRange::of(number).section == Section::kReports) of_reports.push_back(digests_[number]);
  }
  above_reports_ = MerkleTree(std::move(of_reports));
}

std::span<const Part> PiecedBlock::parts_of(std::uint32_t number) const {
  const PieceRange range = PieceRange::of(number);
  const std::vector<Part>& section = block_->body[range.section];
  return {std::ranges::lower_bound(section, range.first, {}, &Part::slot),
          std::ranges::lower_bound(section, range.end, {}, &Part::slot)};
}

std::vector<std::uint32_t> PiecedBlock::tags(std::uint64_t salt) const {
  std::vector<std::uint32_t> all;
  all.reserve(digests_.size());
  for (const auto& [number, digest] : digests_) all.push_back(piece_tag(salt, digest));
  return all;
}

// A piece that the block lacks is sent empty, which tells an asker that whoever named it has lied.
Piece PiecedBlock::piece(const WantedPiece& wanted, std::uint64_t salt) const {
  const PieceRange range = PieceRange::of(wanted.number);
  std::vector<Digest> path;
  if (range.section == Section::kReports) path = above_reports_.path(range.first / kReportsInAPiece);
  return piece_for(wanted, salt, parts_of(wanted.number), std::move(path));
}

}  // namespace driftway
