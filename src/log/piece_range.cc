#include "log/piece_range.h"

#include <functional>
#include <numeric>

namespace driftway {
namespace {

struct SectionCut {
  Section section{};
  std::uint32_t slots = 0;
  std::uint32_t slots_in_a_piece = 0;  // However large its parts are, a piece fits a message.

  constexpr std::uint32_t pieces() const { return (slots + slots_in_a_piece - 1) / slots_in_a_piece; }
};

// Pieces are numbered through these, and blocks are sealed by those numbers.
constexpr std::array<SectionCut, kSections.size()> kCuts{{{Section::kDealings, 1024, 2},
                                                          {Section::kLists, 1024, 2},
                                                          {Section::kChanges, 288 << 10, 1024},
                                                          {Section::kNonces, 1 << 18, 1024},
                                                          {Section::kReports, 1 << 18, kReportsInAPiece}}};
static_assert(kCuts.front().slots >= kMostSeats && kCuts.back().slots >= kMostRelays);
static_assert(kCuts[2].slots >= kMostRelays + kChangeSlots);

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

std::optional<std::uint32_t> PieceRange::number_of(Section section, std::uint32_t slot) {
  std::uint32_t before = 0;
  for (const SectionCut& cut : kCuts) {
    if (cut.section == section && slot < cut.slots) return before + slot / cut.slots_in_a_piece;
    before += cut.pieces();
  }
  return std::nullopt;
}

std::span<const Part> PieceRange::in(const Body& body) const {
  return {std::ranges::lower_bound(body[section], first, {}, &Part::slot),
          std::ranges::lower_bound(body[section], end, {}, &Part::slot)};
}

Digest other_parts_leaf(std::span<const Part* const> parts) {
  Writer writer;
  for (const Part* part : parts) writer.put(*part);
  return hash_bytes("piece", writer.take());
}

MerkleTree other_parts_tree(const Body& body) {
  std::map<std::uint32_t, std::vector<const Part*>> pieces;
  for (const SectionCut& cut : std::span(kCuts).first(kCuts.size() - 1)) {
    for (const Part& part : body[cut.section]) {
      if (const auto number = PieceRange::number_of(cut.section, part.slot)) pieces[*number].push_back(&part);
    }
  }
  std::vector leaves(PieceRange::number_of(Section::kReports, 0).value(), other_parts_leaf({}));
  for (const auto& [number, parts] : pieces) leaves[number] = other_parts_leaf(parts);
  return MerkleTree(std::move(leaves));
}

}  // namespace driftway
