#include "log/block.h"

#include "log/inclusion.h"
#include "log/piece_range.h"
#include "log/tickets.h"

namespace driftway {
namespace {

constexpr std::uint32_t kPartsTreeBit = 1U << 31;
constexpr std::uint32_t kPagedStateBit = 1U << 30;

Digest hash_other_parts(const Body& body, bool as_tree) {
  if (as_tree) return other_parts_tree(body).root();
  return hash_of("other-parts", body[Section::kDealings], body[Section::kLists], body[Section::kChanges],
                 body[Section::kNonces]);
}

bool ascends(const std::vector<Part>& section) {
  return std::ranges::adjacent_find(section, std::greater_equal{}, &Part::slot) == section.end();
}

Header make_header(const Context& context, const Body& body, const Inclusion& inclusion, const Digest& report_root) {
  return {.network = context.network->id,
          .epoch = context.epoch(),
          .previous_block = context.state.previous_block,
          .state = context.state_hash,
          .closed_at = inclusion.closed_at,
          .next_close = inclusion.next_close,
          .relays = static_cast<std::uint32_t>(context.state.roster.size()),
          .reports = static_cast<std::uint32_t>(body[Section::kReports].size()),
          .directory_size = inclusion.directory_size,
          .previous_was_late = inclusion.previous_was_late,
          .report_root = report_root,
          .other_parts = hash_other_parts(body, !context.has_old_form()),
          .recipients = recipients_hash(context.sharing.recipients),
          .next_committee = context.next_committee,
          .cutoff = inclusion.cutoff,
          .has_parts_tree = !context.has_old_form(),
          .has_paged_state = !context.state.has_old_form()};
}

}  // namespace

void Header::write(Writer& writer) const {
  const std::uint32_t forms = (has_parts_tree ? kPartsTreeBit : 0) | (has_paged_state ? kPagedStateBit : 0);
  writer.put_all(network, epoch, previous_block, state, closed_at, next_close, relays, reports | forms, directory_size,
                 previous_was_late, report_root, other_parts, recipients, next_committee, cutoff);
}

Header Header::read(Reader& reader) {
  Header read;
  reader.get_all(read.network, read.epoch, read.previous_block, read.state, read.closed_at, read.next_close,
                 read.relays, read.reports, read.directory_size, read.previous_was_late, read.report_root,
                 read.other_parts, read.recipients, read.next_committee, read.cutoff);
  read.has_parts_tree = (read.reports & kPartsTreeBit) != 0;
  read.has_paged_state = (read.reports & kPagedStateBit) != 0;
  read.reports &= ~(kPartsTreeBit | kPagedStateBit);
  return read;
}

bool Block::body_matches_header() const {
  const auto is_in_pieces = [this](Section section) {
    return ascends(body[section]) &&
           (body[section].empty() || PieceRange::number_of(section, body[section].back().slot));
  };
  if (header.has_parts_tree && !std::ranges::all_of(kSections, is_in_pieces)) return false;
  const std::vector<Part>& reports = body[Section::kReports];
  return header.relays <= kMostRelays && ascends(reports) && (reports.empty() || reports.back().slot < header.relays) &&
         report_tree(body, header.relays).root() == header.report_root &&
         hash_other_parts(body, header.has_parts_tree) == header.other_parts;
}

Block make_block(const Context& context, Body body) {
  const Digest report_root = report_tree(body, static_cast<std::uint32_t>(context.state.roster.size())).root();
  return {make_header(context, body, inclusion_of(context, body[Section::kLists]), report_root), std::move(body)};
}

void check_block(const Context& context, const Block& block, const BySection<Bitmap>& trusted) {
  check_matched_block(context, block, trusted);
  require(block.body_matches_header(), "the header does not follow from the body");
}

void check_matched_block(const Context& context, const Block& block, const BySection<Bitmap>& trusted) {
  const Body& body = block.body;
  require(body[Section::kLists].size() == context.thresholds.quorum(), "the block does not have a quorum of lists");
  require(body[Section::kDealings].size() == context.sharing.threshold, "the block does not have f+1 dealings");
  require(!context.has_old_form() || body[Section::kChanges].size() <= context.genesis().most_changes,
          "the block has too many changes");
  for (const Section section : kSections) {
    require(ascends(body[section]), "the block's parts are not in the order of their slots");
    for (const Part& part : body[section]) {
      if (section == Section::kReports || trusted[section].has(part.slot)) continue;
      check_part(context, section, part);
      require(section != Section::kDealings || dealing_is_valid(context, part), "a dealing's proof is wrong");
    }
  }
  check_reports(context, body[Section::kReports], trusted[Section::kReports]);
  const Inclusion inclusion = inclusion_of(context, body[Section::kLists]);
  require(slots_of(body[Section::kReports]) == inclusion.reports,
          "the block's reports are not those that f+1 lists name");
  const Bitmap tickets = slots_of(body[Section::kNonces]);
  require(tickets - reclaims_among(context, tickets - inclusion.nonces) == inclusion.nonces,
          "the block's nonces are not those that f+1 lists name");
  for (const Part& change : body[Section::kChanges]) {
    require(inclusion.permits(context, change), "the block has a change that f+1 directories do not list");
  }
  require((inclusion.changed_slots() - slots_of(body[Section::kChanges])).empty(),
          "the block lacks a change that f+1 lists name");
  require(block.header == make_header(context, body, inclusion, block.header.report_root),
          "the header does not follow from the body");
}

MerkleTree report_tree(const Body& body, std::uint32_t relays) {
  std::vector<Digest> leaves(relays, report_leaf(std::nullopt));
  for (const Part& report : body[Section::kReports]) leaves.at(report.slot) = report_leaf(part_hash(report.bytes));
  return MerkleTree(std::move(leaves));
}

Digest report_leaf(const std::optional<Digest>& report_hash) { return hash_of("leaf", report_hash); }

Digest recipients_hash(const std::vector<SharingKey>& recipients) { return hash_of("recipients", recipients); }

const Part* find_part(const std::vector<Part>& section, std::uint32_t slot) {
  const auto found = std::ranges::lower_bound(section, slot, {}, &Part::slot);
  return found != section.end() && found->slot == slot ? &*found : nullptr;
}

Bitmap slots_of(const std::vector<Part>& section) {
  Bitmap slots;
  for (const Part& part : section) slots.add(part.slot);
  return slots;
}

}  // namespace driftway
