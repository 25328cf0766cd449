#include "protocol/common/pieces.h"

#include <sodium.h>

#include <bit>

namespace driftway {
namespace {

std::uint32_t report_pieces(const Header& header) { return (header.relays + kReportsInAPiece - 1) / kReportsInAPiece; }

std::uint32_t first_report_piece() { return PieceRange::number_of(Section::kReports, 0).value(); }

std::uint64_t salted_hash(std::uint64_t salt, ByteView bytes) {
  std::array<std::uint8_t, crypto_shorthash_KEYBYTES> key{};
  for (std::size_t byte = 0; byte < sizeof(salt); ++byte) key[byte] = salt >> (8 * byte);
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), key.data());
  return decode<std::uint64_t>(hash);
}

std::vector<const Part*> parts_in(const Block& block, std::uint32_t number) {
  std::vector<const Part*> parts;
  for (const Part& part : PieceRange::of(number).in(block.body)) parts.push_back(&part);
  return parts;
}

std::map<std::uint32_t, Digest> piece_digests(const Block& block, const Pool& pool) {
  std::map<std::uint32_t, Digest> digests;
  for (const std::uint32_t number : pieces_of(Outline::of(block)).members()) {
    digests[number] = piece_digest(block.header, number, parts_in(block, number), pool);
  }
  return digests;
}

std::vector<Digest> leaves_of(const std::map<std::uint32_t, Digest>& digests, bool of_reports) {
  std::vector leaves(of_reports ? 0 : first_report_piece(), other_parts_leaf({}));
  for (const auto& [number, digest] : digests) {
    if (of_reports && number >= first_report_piece()) leaves.push_back(digest);
    if (!of_reports && number < first_report_piece()) leaves[number] = digest;
  }
  return leaves;
}

}  // namespace

Bitmap pieces_of(const Outline& outline) {
  require(outline.header.relays <= kMostRelays, "the block has too many relays");
  Bitmap pieces;
  for (std::uint32_t piece = 0; piece < report_pieces(outline.header); ++piece)
    pieces.add(first_report_piece() + piece);
  for (const Section section : kSections) {
    if (section == Section::kReports) continue;
    for (const std::uint32_t slot : outline.slots[section].members()) {
      if (const auto number = PieceRange::number_of(section, slot)) pieces.add(*number);
    }
  }
  return pieces;
}

Digest piece_digest(const Header& header, std::uint32_t number, std::span<const Part* const> parts, const Pool& pool) {
  const PieceRange range = PieceRange::of(number);
  if (range.section != Section::kReports) return other_parts_leaf(parts);
  std::vector<Digest> leaves(std::min(range.end, header.relays) - range.first, report_leaf(std::nullopt));
  for (const Part* report : parts) {
    require(report->slot < header.relays, "a report is of a relay that does not exist");
    leaves[report->slot - range.first] = pool.leaf_of(*report);
  }
  // In the whole tree a short last piece is paired with nothing until it is as high as the others.
  const auto rise = std::bit_width(std::min(header.relays, kReportsInAPiece) - 1) - std::bit_width(leaves.size() - 1);
  return merkle_root(MerkleTree(std::move(leaves)).root(), 0, std::size_t{1} << rise, std::vector<Digest>(rise));
}

bool has_path(const Header& header, std::uint32_t number) {
  return header.has_parts_tree || number >= first_report_piece();
}

bool is_in_block(const Header& header, std::uint32_t number, const Digest& digest, const std::vector<Digest>& path) {
  const std::uint32_t others = first_report_piece();
  return number < others ? merkle_root(digest, number, others, path) == header.other_parts
                         : merkle_root(digest, number - others, report_pieces(header), path) == header.report_root;
}

Bitmap PieceTree::numbers_in(const Bitmap& pieces, bool of_reports) {
  Bitmap others;
  others.add_run(0, first_report_piece());
  return of_reports ? pieces - others : pieces & others;
}

PieceTree::PieceTree(const std::map<std::uint32_t, Digest>& digests, bool of_reports)
    : of_reports_(of_reports), tree_(leaves_of(digests, of_reports)) {}

bool PieceTree::fits(const Header& header) const {
  return tree_.root() == (of_reports_ ? header.report_root : header.other_parts);
}

std::vector<Digest> PieceTree::path(std::uint32_t number) const {
  return tree_.path(of_reports_ ? number - first_report_piece() : number);
}

std::uint32_t piece_tag(std::uint64_t salt, const Digest& digest) { return salted_hash(salt, digest.bytes); }

std::uint16_t short_part_tag(std::uint64_t salt, const Part& part) {
  return 1 + salted_hash(salt, part.bytes) % std::numeric_limits<std::uint16_t>::max();
}

Piece piece_for(const WantedPiece& wanted, std::uint64_t salt, std::span<const Part* const> parts,
                std::vector<Digest> path) {
  Piece piece{.number = wanted.number, .path = std::move(path)};
  const std::uint32_t first = PieceRange::of(wanted.number).first;
  for (const Part* part : parts) {
    const std::uint32_t offset = part->slot - first;
    if (offset < wanted.tags.size() && wanted.tags[offset] == short_part_tag(salt, *part)) {
      piece.as_held.add(offset);
    } else {
      piece.parts.push_back(*part);
    }
  }
  return piece;
}

PiecedBlock::PiecedBlock(std::shared_ptr<const Block> block, const Pool& pool)
    : block_(std::move(block)), digests_(piece_digests(*block_, pool)) {}

std::vector<std::uint32_t> PiecedBlock::tags(std::uint64_t salt) const {
  std::vector<std::uint32_t> all;
  all.reserve(digests_.size());
  for (const auto& [number, digest] : digests_) all.push_back(piece_tag(salt, digest));
  return all;
}

// A piece that the block lacks is sent empty, which tells an asker that whoever named it has lied.
Piece PiecedBlock::piece(const WantedPiece& wanted, std::uint64_t salt) const {
  const PieceTree& tree = wanted.number >= first_report_piece() ? above_reports_ : above_others_;
  return piece_for(wanted, salt, parts_in(*block_, wanted.number),
                   has_path(block_->header, wanted.number) ? tree.path(wanted.number) : std::vector<Digest>());
}

}  // namespace driftway
