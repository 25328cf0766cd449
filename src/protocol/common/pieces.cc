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

Digest piece_digest(const Header& header, std::uint32_t number, std::span<const Part* const> parts) {
  const PieceRange range = PieceRange::of(number);
  if (range.section != Section::kReports) return other_parts_leaf(parts);
  std::vector<Digest> leaves(std::min(range.end, header.relays) - range.first, report_leaf(std::nullopt));
  for (const Part* report : parts) {
    require(report->slot < header.relays, "a report is of a relay that does not exist");
    leaves[report->slot - range.first] = report_leaf(part_hash(report->bytes));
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

PiecedBlock::PiecedBlock(std::shared_ptr<const Block> block) : block_(std::move(block)) {
  std::vector<Digest> of_reports;
  for (const std::uint32_t number : pieces_of(Outline::of(*block_)).members()) {
    digests_[number] = piece_digest(block_->header, number, parts_of(number));
    if (PieceRange::of(number).section == Section::kReports) of_reports.push_back(digests_[number]);
  }
  above_reports_ = MerkleTree(std::move(of_reports));
  if (block_->header.has_parts_tree) above_others_ = other_parts_tree(block_->body);
}

std::vector<const Part*> PiecedBlock::parts_of(std::uint32_t number) const {
  std::vector<const Part*> parts;
  for (const Part& part : PieceRange::of(number).in(block_->body)) parts.push_back(&part);
  return parts;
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
  std::vector<Digest> path = range.section == Section::kReports ? above_reports_.path(range.first / kReportsInAPiece)
                                                                : above_others_.path(wanted.number);
  return piece_for(wanted, salt, parts_of(wanted.number), std::move(path));
}

}  // namespace driftway
