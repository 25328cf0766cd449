#include "explain/spells.h"

namespace driftway {
namespace {

using Before = Spell::Before;
using OpenSpell = std::pair<const std::string, Spell>*;

bool was_incomplete(const Archive& archive, Epoch epoch) {
  const std::optional<Seal> seal = archive.load<Seal>(Table::kSeal, epoch);
  return epoch == Epoch{0} || (seal && !seal->statement.complete);
}

// Each of these two returns whether the spell's start is found.
bool extend_by_known(const std::string& id, Spell& spell, const Spells& known) {
  const auto found = known.by_id.find(id);
  if (found == known.by_id.end() || spell.since < found->second.since || spell.since > known.epoch) return false;
  spell = found->second;
  return spell.before != Before::kNotKept;  // The node may have fetched more since.
}

bool extend_by_verdict(const std::string& id, Spell& spell, const Verdict& earlier) {
  const auto row = std::ranges::lower_bound(earlier.relays, id, {}, &Audited::id);
  if (row == earlier.relays.end() || row->id != id) {
    spell.before = Before::kNotEnrolled;
  } else if (earlier.findings[row - earlier.relays.begin()].status != spell.status) {
    spell.before = Before::kOtherStatus;
  } else {
    spell.since = earlier.epoch;
  }
  return spell.before != Before::kNotKept;
}

}  // namespace

Spells spells_of(const Verdict& verdict, const Archive& archive, const Spells& known) {
  Spells spells{verdict.epoch};
  std::vector<OpenSpell> open;
  for (std::size_t row = 0; row < verdict.relays.size(); ++row) {
    const Status status = verdict.findings[row].status;
    if (status == Status::kVerified) continue;
    open.push_back(&*spells.by_id.try_emplace(verdict.relays[row].id, status, verdict.epoch).first);
  }
  for (Epoch past = verdict.epoch; !open.empty() && past != Epoch{0};) {
    past = past - 1;
    std::erase_if(open, [&](OpenSpell each) { return extend_by_known(each->first, each->second, known); });
    const auto reaches_it = [past](OpenSpell each) { return each->second.since > past; };
    if (std::ranges::none_of(open, reaches_it)) continue;
    const std::optional<Verdict> earlier = archive.load<Verdict>(Table::kVerdict, past);
    if (earlier ? !earlier->complete : was_incomplete(archive, past)) continue;
    std::erase_if(open, [&](OpenSpell each) {
      return reaches_it(each) && (!earlier || extend_by_verdict(each->first, each->second, *earlier));
    });
  }
  for (const OpenSpell each : open) each->second.before = Before::kFirstVerdict;
  return spells;
}

}  // namespace driftway
