#include "rule/proof.h"

#include <algorithm>

#include "base/parallel.h"

namespace driftway::rule5 {
namespace {

constexpr Ticks kGoodLine = 5 * kMs;  // A witness with a slower one would find everybody far.

// A third of the witnesses. But one cannot split a town, and no flood of keys outnumbers 150.
std::uint32_t dissenters_to_split(std::uint32_t witnesses) { return std::clamp((witnesses + 2) / 3, 2U, 150U); }

bool is_quick(const Evidence& evidence, std::int32_t km, RoundTrip time) {
  return km <= kVouchingKm && km + evidence.curve.reach_km(time) <= kProofKm;
}

bool may_speak(const Evidence& evidence, std::uint32_t relay) {
  return evidence.record(relay).witness && !evidence.bar(relay);
}

// Only witnesses who call somebody quick are counted, since only they could prove anything. That leaves out the slow
// and the absent.
Footing footing_of(const Evidence& evidence, std::uint32_t relay, std::span<const std::uint8_t> vouches) {
  Footing footing{.line = RoundTrip::kSlowest};
  int quick = 0;
  int far = 0;
  for (const Timing timing : evidence.timings_of(relay)) {
    const RoundTrip time = timing.slower();
    if (time.answered()) footing.line = std::min(footing.line, time.units - evidence.curve.fastest(timing.km));
    if (vouches[timing.partner] == 0 || evidence.town_of(timing.partner) != evidence.town_of(relay)) continue;
    const bool is_silent = timing.theirs.units == RoundTrip::kNoAnswer || timing.own.units == RoundTrip::kNoAnswer;
    if (is_silent || time.answered()) ++(!is_silent && is_quick(evidence, timing.km, time) ? quick : far);
  }
  const bool can_tell = may_speak(evidence, relay) && footing.line <= kGoodLine && quick + far > 0;
  footing.dissents = can_tell ? far > quick : evidence.record(relay).dissents;
  footing.estranged = far > quick || footing.dissents;
  return footing;
}

std::vector<Footing> footings_of(const Evidence& evidence) {
  const auto vouches = map_indices(evidence.size(), [&](std::uint32_t relay) -> std::uint8_t {
    const auto calls_quick = [&](const Timing& timing) { return is_quick(evidence, timing.km, timing.own); };
    return may_speak(evidence, relay) && std::ranges::any_of(evidence.timings_of(relay), calls_quick);
  });
  auto footings =
      map_indices(evidence.size(), [&](std::uint32_t relay) { return footing_of(evidence, relay, vouches); });
  std::vector<std::uint32_t> witnesses(evidence.draw.towns.size());
  std::vector<std::uint32_t> dissenters(witnesses.size());
  std::vector<bool> needs_ipv4(witnesses.size());  // Some witness cannot time one that has only IPv6.
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    if (!evidence.record(relay).witness) continue;
    const std::uint32_t town = evidence.town_of(relay);
    ++witnesses[town];
    dissenters[town] += footings[relay].dissents ? 1 : 0;
    if (evidence.subjects[relay].families == kIpv4) needs_ipv4[town] = true;
  }
  for (std::uint32_t relay = 0; relay < evidence.size(); ++relay) {
    const std::uint32_t town = evidence.town_of(relay);
    footings[relay].in_split_town = dissenters[town] >= dissenters_to_split(witnesses[town]);
    footings[relay].estranged |= needs_ipv4[town] && evidence.subjects[relay].families == kIpv6;
  }
  return footings;
}

// Rounded up, so that no chain gains by rounding either.
std::int32_t km_between(Position a, Position b) { return (distance_m(point_at(a), point_at(b)) + 999) / 1000; }

std::int32_t slack_of(const std::optional<Anchor>& anchor, Position claimed) {
  return anchor ? km_between(anchor->centre, claimed) + anchor->radius_km : kFarthest.value;
}

}  // namespace

std::uint8_t proof_left_after(std::uint8_t left, bool is_proved, const Footing& footing) {
  if (is_proved) return kProofLife;
  return left == 0 || footing.is_contested() ? 0 : left - 1;
}

Proof::Proof(const Evidence& evidence) : evidence_(&evidence), footings_(footings_of(evidence)) {
  for (const Subject& subject : evidence.subjects)
    slack_km_.push_back(slack_of(subject.standing.record.anchor, subject.claim.position));
  voices_.assign(evidence.size(), Voice::kFull);
  clear_witnesses();
}

Proof Proof::believing(std::span<const std::uint8_t> believed) const {
  Proof proof = *this;
  for (std::uint32_t relay = 0; relay < evidence_->size(); ++relay) {
    if (believed[relay] == 0) proof.voices_[relay] = Voice::kNone;
  }
  proof.clear_witnesses();
  return proof;
}

// There is one round, so a witness that is cleared clears no other, and one lucky liar cannot free a whole region.
void Proof::clear_witnesses() {
  for (std::uint32_t relay = 0; relay < evidence_->size(); ++relay) {
    const Footing& footing = footings_[relay];
    if (voices_[relay] == Voice::kNone || !may_speak(*evidence_, relay)) {
      voices_[relay] = Voice::kNone;
    } else if (footing.in_doubt()) {
      voices_[relay] = footing.estranged ? Voice::kEstranged : Voice::kOutsideTown;
    }
  }
  voices_ = map_indices(evidence_->size(), [&](std::uint32_t relay) {
    const bool is_cleared = is_believed(relay) && footings_[relay].in_doubt() && within_km(relay) <= kClearingKm;
    return is_cleared ? Voice::kFull : voices_[relay];
  });
}

std::int32_t Proof::within_km(std::uint32_t relay, const Timing& timing) const {
  const Voice voice = voices_[timing.partner];
  const bool is_heard = voice == Voice::kFull || (voice == Voice::kOutsideTown && timing.km > kNextTownKm &&
                                                  evidence_->town_of(timing.partner) != evidence_->town_of(relay));
  if (!is_heard || timing.km > kVouchingKm || timing.km + slack_km_[timing.partner] >= kFalseKm) return kFalseKm;
  return timing.km + evidence_->curve.reach_km(timing.theirs);
}

std::int32_t Proof::within_km(std::uint32_t relay) const {
  std::int32_t least = kFalseKm;
  if (evidence_->bar(relay)) return least;
  for (const Timing timing : evidence_->timings_of(relay)) least = std::min(least, within_km(relay, timing));
  return least;
}

// The tightest of three discs: the one that it has, and two that hold both its best witness's anchor and all that the
// witness's time reaches. One of those keeps the witness's centre, so that a town's anchors do not grow with the years.
std::optional<Anchor> Proof::anchor_of(std::uint32_t relay) const {
  const Position claimed = evidence_->subjects[relay].claim.position;
  std::int32_t radius_km = slack_km_[relay];
  std::optional<Timing> best;
  for (const Timing timing : evidence_->timings_of(relay)) {
    const std::int32_t within = within_km(relay, timing);
    const std::int32_t both = std::max(within, timing.km + slack_km_[timing.partner]) + 1;  // `km` is rounded.
    if (within <= kProofKm && both < radius_km) std::tie(radius_km, best) = std::pair{both, timing};
  }
  if (!best) return evidence_->record(relay).anchor;
  Anchor inherited = evidence_->record(best->partner).anchor.value();
  const std::int32_t off_centre_km = slack_km_[best->partner] - inherited.radius_km;
  inherited.radius_km =
      std::max<std::int32_t>(inherited.radius_km, off_centre_km + evidence_->curve.reach_km(best->theirs));
  return slack_of(inherited, claimed) <= radius_km ? inherited : Anchor{claimed, static_cast<std::uint16_t>(radius_km)};
}

// A witness in lasting doubt loses its standing only if it was never proved, or its town has gone on without it. So
// neither party of a split town can outwait the other.
std::vector<Record> Proof::next_records() const {
  std::vector<Record> records = map_indices(evidence_->size(), [&](std::uint32_t relay) {
    Record record = evidence_->record(relay);
    const Footing& footing = footings_[relay];
    const bool is_proved = within_km(relay) <= kProofKm;
    record.dissents = footing.dissents;
    record.was_proved |= is_proved;
    if (is_proved) record.anchor = anchor_of(relay);
    record.proof_left = proof_left_after(record.proof_left, is_proved, footing);
    record.streak = is_proved ? std::min(record.streak + 1, int{kProbation}) : 0;
    record.lapse = footing.in_doubt() && record.proof_left == 0 ? std::min(record.lapse + 1, int{kPatience}) : 0;
    record.witness |= record.streak == kProbation;
    return record;
  });
  std::vector<bool> goes_on(evidence_->draw.towns.size());
  for (std::uint32_t relay = 0; relay < records.size(); ++relay) {
    if (records[relay].witness && records[relay].streak > 0) goes_on[evidence_->town_of(relay)] = true;
  }
  for (std::uint32_t relay = 0; relay < records.size(); ++relay) {
    Record& record = records[relay];
    if (record.lapse == kPatience && (!record.was_proved || goes_on[evidence_->town_of(relay)])) record = {};
  }
  return records;
}

}  // namespace driftway::rule5
