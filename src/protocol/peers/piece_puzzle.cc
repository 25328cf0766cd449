#include "protocol/peers/piece_puzzle.h"

namespace driftway {
namespace {

constexpr std::size_t kMostGuides = 4;
constexpr std::size_t kFixedBytesOfAPart = 400;
constexpr std::size_t kMostBytesAroundAPart = 7;  // Its slot and its length.
constexpr std::size_t kOneDiffersIn = 8;          // Of all the parts that are held.

std::size_t usual_part_bytes(Section section, const Genesis& genesis, std::size_t relays) {
  constexpr std::size_t kRelaysInAListByte = 16;
  if (section == Section::kDealings) return kUsualReportBytes + genesis.seats * sizeof(Digest);
  return kUsualReportBytes + (section == Section::kLists ? relays / kRelaysInAListByte : 0);
}

}  // namespace

std::size_t largest_list_bytes(const Genesis& genesis, std::size_t relays) {
  return kFixedBytesOfAPart + 3 * relays + 2 * genesis.most_changes * sizeof(Digest);
}

std::size_t largest_block_bytes(const Genesis& genesis, std::size_t seats, std::size_t relays) {
  const std::size_t report = kFixedBytesOfAPart + kMostPartners * sizeof(RoundTrip);
  const std::size_t dealing = kFixedBytesOfAPart + seats * sizeof(Digest);
  const std::size_t nonce = kFixedBytesOfAPart;
  return relays * (report + nonce) + seats * (dealing + largest_list_bytes(genesis, relays)) +
         (relays / 2 + 6 * genesis.most_changes) * kFixedBytesOfAPart;
}

std::size_t PiecePuzzle::most_bytes() const {
  return largest_block_bytes(network_->genesis, seats_, header_ ? header_->relays : 0);
}

bool PiecePuzzle::Guide::take(std::uint32_t number, const std::shared_ptr<const Solved>& piece) {
  if (!lacking.has(number)) return false;
  if (tags.empty() ? !piece->is_checked : tags.at(number) != piece_tag(salt, piece->digest)) return false;
  lacking.remove(number);
  fetched[number] = piece;
  if (!piece->is_checked) unchecked_bytes += piece->bytes;
  return true;
}

void PiecePuzzle::set_parts(PartsBySlot parts) {
  if (!header_) added_ = std::move(parts);
}

const Part* PiecePuzzle::held(Section section, std::uint32_t slot) const {
  const auto found = added_[section].find(slot);
  return found != added_[section].end() ? &found->second : pool_.find(Topic::of(section), slot);
}

std::optional<std::vector<const Part*>> PiecePuzzle::held_parts(const Outline& outline, std::uint32_t number) const {
  const PieceRange range = PieceRange::of(number);
  std::vector<const Part*> parts;
  for (std::uint32_t slot = range.first; slot < range.end; ++slot) {
    if (!outline.slots[range.section].has(slot)) continue;
    parts.push_back(held(range.section, slot));
    if (parts.back() == nullptr) return std::nullopt;
  }
  return parts;
}

void PiecePuzzle::add_guide(Outline outline, const PieceTags& tags) {
  const Bitmap pieces = pieces_of(outline);
  const std::vector<std::uint32_t> numbers = pieces.members();
  require(numbers.size() == tags.tags.size(), "there is not one tag for each piece");
  header_ = outline.header;
  Guide guide{std::move(outline), tags.salt, pieces};
  for (std::size_t index = 0; const std::uint32_t number : numbers) {
    const std::uint32_t tag = guide.tags[number] = tags.tags[index++];
    const auto parts = held_parts(guide.outline, number);
    if (parts && piece_tag(guide.salt, piece_digest(*header_, number, *parts)) == tag) continue;
    guide.lacking.add(number);
    if (checked_.contains(number)) require(guide.take(number, checked_.at(number)), "a piece's tag is false");
    for (const Guide& other : guides_) {
      if (other.fetched.contains(number)) guide.take(number, other.fetched.at(number));
    }
  }
  follow(std::move(guide));
}

void PiecePuzzle::add_guide(Outline outline) {
  header_ = outline.header;
  Guide guide{.outline = std::move(outline)};
  guide.pieces = pieces_of(guide.outline);
  for (const std::uint32_t number : guide.pieces.members()) {
    if (PieceRange::of(number).section == Section::kReports) guide.lacking.add(number);
  }
  follow(std::move(guide));
}

void PiecePuzzle::follow(Guide guide) {
  // The fewer pieces the colluders' reports are in, the more of each may differ.
  const std::size_t one_differs_in =
      std::max<std::size_t>(1, kOneDiffersIn * guide.lacking.count() * kReportsInAPiece / (header_->relays + 1));
  for (const std::uint32_t number : guide.lacking.members()) {
    const PieceRange range = PieceRange::of(number);
    const std::size_t usual = usual_part_bytes(range.section, network_->genesis, header_->relays);
    std::size_t& expected = expected_bytes_[number] = kUsualReportBytes;
    for (std::uint32_t slot = range.first; slot < range.end; ++slot) {
      if (!guide.outline.slots[range.section].has(slot)) continue;
      expected += held(range.section, slot) == nullptr ? usual : usual / std::min(one_differs_in, kOneDiffersIn);
    }
  }
  if (guides_.size() == kMostGuides) guides_.pop_front();
  guides_.push_back(std::move(guide));
}

// True blocks are far under the bound, so the largest is the likeliest to be false.
void PiecePuzzle::drop_largest_guides() {
  std::size_t held = 0;
  for (const Guide& guide : guides_) held += guide.unchecked_bytes;
  while (held > most_bytes()) {
    const auto largest = std::ranges::max_element(guides_, {}, &Guide::unchecked_bytes);
    held -= largest->unchecked_bytes;
    guides_.erase(largest);
  }
}

std::vector<const Part*> PiecePuzzle::parts_of(const Piece& piece) const {
  const PieceRange range = PieceRange::of(piece.number);
  require(piece.as_held.bound() <= range.end - range.first, "a part is not of its piece");
  std::vector<const Part*> parts;
  parts.reserve(piece.parts.size() + piece.as_held.count());
  for (const Part& part : piece.parts) parts.push_back(&part);
  for (const std::uint32_t offset : piece.as_held.members()) {
    parts.push_back(held(range.section, range.first + offset));
    require(parts.back() != nullptr, "a part was left out that is not held");
  }
  std::ranges::sort(parts, {}, &Part::slot);
  require(std::ranges::adjacent_find(parts, {}, &Part::slot) == parts.end() &&
              (parts.empty() || (parts.front()->slot >= range.first && parts.back()->slot < range.end)),
          "a part is not of its piece");
  return parts;
}

PiecePuzzle::Fit PiecePuzzle::add(const Piece& piece) {
  const std::uint32_t number = piece.number;
  if (guides_that_lack(number) == 0) return Fit::kNotNeeded;
  const std::vector<const Part*> parts = parts_of(piece);
  const auto solved = std::make_shared<Solved>(Solved{piece, piece_digest(*header_, number, parts)});
  for (const Part* part : parts) solved->bytes += part->bytes.size();
  // It could not be passed on.
  if (solved->bytes + parts.size() * kMostBytesAroundAPart > kLargestPieceBytes) return Fit::kWrong;
  solved->bytes += parts.size() * sizeof(Part);

  const bool is_whole_tree = PieceRange::of(number).section == Section::kReports && header_->relays <= kReportsInAPiece;
  const bool is_checked = solved->is_checked = has_path(*header_, number) && (!piece.path.empty() || is_whole_tree);
  if (is_checked) {
    // Not always a lie: once in 65,535 times two reports have one tag.
    if (!is_in_block(*header_, number, solved->digest, piece.path)) return Fit::kWrong;
    if (checked_.try_emplace(number, solved).second) checked_bytes_ += solved->bytes;
  } else {
    solved->piece.path = std::vector<Digest>();
  }
  bool fits = is_checked;
  for (Guide& guide : guides_) fits |= guide.take(number, solved);
  std::erase_if(guides_,
                [&](const Guide& guide) { return is_too_large() || (is_checked && guide.lacking.has(number)); });
  drop_largest_guides();
  if (fits) return Fit::kNew;
  const bool lacks_tags = std::ranges::all_of(guides_, [](const Guide& guide) { return guide.tags.empty(); });
  return has_path(*header_, number) && !lacks_tags ? Fit::kWrong : Fit::kDisputed;
}

std::vector<const Part*> PiecePuzzle::parts_of(const Guide& guide, std::uint32_t number) const {
  const auto found = guide.fetched.find(number);
  return found != guide.fetched.end() ? parts_of(found->second->piece) : held_parts(guide.outline, number).value();
}

Block PiecePuzzle::assemble(const Guide& guide) const {
  Block block{guide.outline.header};
  for (const std::uint32_t number : guide.pieces.members()) {
    std::vector<Part>& section = block.body[PieceRange::of(number).section];
    for (const Part* part : parts_of(guide, number)) section.push_back(*part);
  }
  return block;
}

std::optional<Block> PiecePuzzle::take_block() {
  for (const Guide& guide : guides_) {
    if (!guide.lacking.empty()) continue;
    if (Block block = assemble(guide); block.body_matches_header()) return block;
  }
  std::erase_if(guides_, [](const Guide& guide) { return guide.lacking.empty(); });
  return std::nullopt;
}

Bitmap PiecePuzzle::lacking() const {
  Bitmap numbers;
  for (const Guide& guide : guides_) numbers |= guide.lacking;
  return numbers;
}

std::size_t PiecePuzzle::guides_that_lack(std::uint32_t number) const {
  return std::ranges::count_if(guides_, [&](const Guide& guide) { return guide.lacking.has(number); });
}

Bitmap PiecePuzzle::solved() const { return guides_.back().pieces - guides_.back().lacking; }

Bitmap PiecePuzzle::listers() const { return guides_.back().outline.slots[Section::kLists]; }

WantedPiece PiecePuzzle::request(std::uint32_t number, std::uint64_t salt) const {
  const PieceRange range = PieceRange::of(number);
  WantedPiece wanted{number};
  for (std::uint32_t slot = range.first; slot < range.end; ++slot) {
    const Part* part = held(range.section, slot);
    if (part == nullptr) continue;
    wanted.tags.resize(slot - range.first);
    wanted.tags.push_back(short_part_tag(salt, *part));
  }
  return wanted;
}

std::size_t PiecePuzzle::expected_bytes(std::uint32_t number) const { return expected_bytes_.at(number); }

std::optional<Piece> PiecePuzzle::piece(const WantedPiece& wanted, std::uint64_t salt) const {
  const std::uint32_t number = wanted.number;
  if (const auto found = checked_.find(number); found != checked_.end())
    return piece_for(wanted, salt, parts_of(found->second->piece), found->second->piece.path);
  if (guides_.empty() || !guides_.back().pieces.has(number) || guides_.back().lacking.has(number)) return std::nullopt;
  return piece_for(wanted, salt, parts_of(guides_.back(), number), {});
}

}  // namespace driftway
