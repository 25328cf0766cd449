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
  const bool was_made = digests.contains(number);
  if (std::exchange(digests[number], piece->digest) != piece->digest) {
    has_news = true;
    has_erred.at(PieceRange::of(number).section == Section::kReports ? 1 : 0) |= was_made;
  }
  if (!piece->is_checked) unchecked_bytes += piece->bytes;
  return true;
}

Bitmap PiecePuzzle::Guide::unmade(bool of_reports) const {
  Bitmap numbers;
  for (const std::uint32_t number : PieceTree::numbers_in(lacking, of_reports).members()) {
    if (!digests.contains(number)) numbers.add(number);
  }
  return numbers;
}

bool PiecePuzzle::Guide::is_seen_to_be_wrong(bool of_reports) const {
  return !PieceTree::numbers_in(lacking, of_reports).empty() &&
         (has_erred.at(of_reports ? 1 : 0) || unmade(of_reports).empty());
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
  make_of_pool(guide);
  for (std::size_t index = 0; const std::uint32_t number : numbers) {
    const std::uint32_t tag = guide.tags[number] = tags.tags[index++];
    if (guide.digests.contains(number) && piece_tag(guide.salt, guide.digests.at(number)) == tag) continue;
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
  guide.lacking = guide.pieces = pieces_of(guide.outline);
  follow(std::move(guide));
  follow_checked();
}

void PiecePuzzle::make_of_pool(Guide& guide) const {
  std::size_t pooled = 0;
  for (const Section section : kSections) pooled += pool_.held(Topic::of(section)).count();
  if (std::exchange(guide.pooled_parts, pooled) == pooled) return;
  for (const std::uint32_t number : guide.pieces.members()) {
    if (guide.digests.contains(number)) continue;
    const auto parts = held_parts(guide.outline, number);
    if (parts) guide.digests[number] = piece_digest(*header_, number, *parts, pool_);
    guide.has_news |= parts.has_value();
  }
}

void PiecePuzzle::check_what_is_made(Guide& guide) {
  if (!has_paths() || !std::exchange(guide.has_news, false)) return;
  for (const bool of_reports : {false, true}) {
    const std::vector<std::uint32_t> numbers =
        PieceTree::numbers_in(guide.pieces - checked_numbers_, of_reports).members();
    if (numbers.empty() ||
        !std::ranges::all_of(numbers, [&](std::uint32_t each) { return guide.digests.contains(each); }))
      continue;
    const PieceTree tree(guide.digests, of_reports);
    if (!tree.fits(*header_)) continue;
    for (const std::uint32_t number : numbers) {
      Solved solved{{.number = number}, guide.digests.at(number), true};
      if (guide.fetched.contains(number)) {
        solved.piece = guide.fetched.at(number)->piece;
      } else {
        const PieceRange range = PieceRange::of(number);
        for (std::uint32_t slot = range.first; slot < range.end; ++slot) {
          if (guide.outline.slots[range.section].has(slot)) solved.piece.as_held.add(slot - range.first);
        }
      }
      solved.piece.path = tree.path(number);
      keep_checked(number, std::make_shared<const Solved>(std::move(solved)));
    }
  }
}

// A guide that a checked piece does not fit is false.
void PiecePuzzle::follow_checked() {
  for (Guide& guide : guides_) {
    for (const std::uint32_t number : (guide.lacking & checked_numbers_).members())
      guide.take(number, checked_.at(number));
  }
  std::erase_if(guides_, [this](const Guide& guide) { return !(guide.lacking & checked_numbers_).empty(); });
}

void PiecePuzzle::keep_checked(std::uint32_t number, const std::shared_ptr<const Solved>& piece) {
  if (!checked_.try_emplace(number, piece).second) return;
  checked_bytes_ += piece->bytes;
  checked_numbers_.add(number);
  if (PieceRange::of(number).section != Section::kReports) return;
  with_untaken_reports_.add(number);
  untaken_reports_ += piece->piece.parts.size();
}

std::vector<Part> PiecePuzzle::take_proven_reports(std::size_t least) {
  std::vector<Part> reports;
  if (untaken_reports_ < least) return reports;
  untaken_reports_ = 0;
  for (const std::uint32_t number : std::exchange(with_untaken_reports_, {}).members()) {
    std::ranges::copy(checked_.at(number)->piece.parts, std::back_inserter(reports));
  }
  return reports;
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
  const auto solved = std::make_shared<Solved>(Solved{piece, piece_digest(*header_, number, parts, pool_)});
  for (const Part* part : parts) solved->bytes += part->bytes.size();
  // It could not be passed on.
  if (solved->bytes + parts.size() * kMostBytesAroundAPart > kLargestPieceBytes) return Fit::kWrong;
  solved->bytes += parts.size() * sizeof(Part);

  const bool is_whole_tree = PieceRange::of(number).section == Section::kReports && header_->relays <= kReportsInAPiece;
  const bool is_checked = solved->is_checked = has_path(*header_, number) && (!piece.path.empty() || is_whole_tree);
  if (is_checked) {
    // Not always a lie: once in 65,535 times two reports have one tag.
    if (!is_in_block(*header_, number, solved->digest, piece.path)) return Fit::kWrong;
    keep_checked(number, solved);
  } else {
    solved->piece.path = std::vector<Digest>();
  }
  bool fits = is_checked;
  for (Guide& guide : guides_) fits |= guide.take(number, solved);
  if (is_too_large()) guides_.clear();
  follow_checked();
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

bool PiecePuzzle::is_true(const Guide& whole, const Block& block) const {
  if (!has_paths()) return block.body_matches_header();
  return PieceTree(whole.digests, true).fits(*header_) && PieceTree(whole.digests, false).fits(*header_);
}

std::optional<Block> PiecePuzzle::take_block() {
  for (Guide& guide : guides_) {
    make_of_pool(guide);
    check_what_is_made(guide);
  }
  follow_checked();
  for (const Guide& guide : guides_) {
    if (!guide.lacking.empty()) continue;
    if (Block block = assemble(guide); is_true(guide, block)) return block;
  }
  std::erase_if(guides_, [](const Guide& guide) { return guide.lacking.empty(); });
  return std::nullopt;
}

Bitmap PiecePuzzle::lacking() const {
  Bitmap numbers;
  for (const Guide& guide : guides_) numbers |= guide.lacking;
  return numbers;
}

Bitmap PiecePuzzle::likely_to_differ() const {
  Bitmap numbers;
  for (const Guide& guide : guides_) {
    numbers |= guide.tags.empty() ? guide.unmade(false) : guide.lacking;
    numbers |= guide.is_seen_to_be_wrong(true) ? PieceTree::numbers_in(guide.lacking, true) : guide.unmade(true);
  }
  return numbers;
}

Bitmap PiecePuzzle::fit_to_pass_on() const {
  Bitmap numbers = checked_numbers_;
  if (has_guide() && !guides_.back().tags.empty()) numbers |= PieceTree::numbers_in(solved(), false);
  return numbers;
}

const Outline* PiecePuzzle::outline_that_needs_tags() const {
  const bool needs_tags = guides_.size() == 1 && guides_[0].tags.empty() && guides_[0].is_seen_to_be_wrong(false);
  return needs_tags ? &guides_[0].outline : nullptr;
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
