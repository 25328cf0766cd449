#include "frozen/rule2/record.h"

#include <algorithm>
#include <limits>

#include "frozen/rule2/constants.h"

namespace driftway::rule2 {
namespace {

// Standing is sealed, and has no room for a field. So the top three bits of `contradictions` hold more.
struct Marks {
  static constexpr int kMostContradictions = 0x1f;
  static constexpr int kForgotten = 3;

  int contradictions = 0;
  bool dissented = false;  // When it was last heard. For a newcomer, the bit is held_its_town().
  int unheard = 0;         // In spans of kDissentEpochs.

  explicit Marks(const Standing& standing)
      : contradictions(standing.contradictions & kMostContradictions),
        dissented((standing.contradictions >> 5 & 1) != 0),
        unheard(standing.contradictions >> 6) {}

  // Credit takes the first refusals, so fewer of those than contradictions show that it had some.
  bool show_former_credit(const Standing& standing) const { return standing.refusals < contradictions; }

  void store(Standing& standing) const {
    standing.contradictions = static_cast<std::uint8_t>(unheard << 6 | (dissented ? 1 : 0) << 5 | contradictions);
  }
};

void increment(std::uint8_t& count) {
  if (count < std::numeric_limits<std::uint8_t>::max()) ++count;
}

// Debt that has outlived kMemoryEpochs is paid off without becoming fresh again.
void pay_debt(Standing& standing) {
  const int floor = has_fresh_debt(standing) ? 0 : kMemoryEpochs;
  const int left = std::min(standing.refusals - floor, kDeepestRecord) - 1;
  standing.refusals = static_cast<std::uint8_t>(left == 0 ? 0 : floor + left);
}

void record_verified(Reason reason, Epoch epoch, Standing& standing) {
  standing.verified_since = standing.verified_since.value_or(epoch);
  standing.moved = false;
  const bool had_fallen = fell_from_credit(standing);
  if (reason == Reason::kCarriedOver) {
    standing.streak = 1;
  } else if (has_debt(standing)) {
    pay_debt(standing);
  } else {
    increment(standing.streak);
  }
  // Good hours in a long fault must not erase that, so it keeps the sign until it has credit again.
  if (had_fallen && !has_debt(standing)) standing.streak = std::max<std::uint8_t>(standing.streak, 1);
  Marks marks(standing);
  marks.contradictions = had_fallen && has_debt(standing) ? standing.refusals + 1 : 0;
  marks.store(standing);
}

// A newcomer's credit counts toward standing, so it loses all of it. A witness keeps its last while a congested line
// would explain its times.
void record_refused(Reason reason, Standing& standing) {
  if (!standing.witness) standing.streak = 0;
  if (!has_credit(standing)) return increment(standing.refusals);
  const int least = reason == Reason::kInconclusive ? 1 : 0;
  standing.streak = static_cast<std::uint8_t>(std::max(std::min<int>(standing.streak, kDeepestRecord) - 1, least));
}

}  // namespace

bool has_fresh_debt(const Standing& standing) { return has_debt(standing) && standing.refusals <= kMemoryEpochs; }

bool was_too_slow(const Standing& standing) { return Marks(standing).contradictions > 0; }

bool fell_from_credit(const Standing& standing) {
  return standing.witness && Marks(standing).show_former_credit(standing);
}

// An epoch that was carried over begins a streak, so an older `since` needs one more.
bool is_steady(const Standing& standing, Epoch epoch) {
  if (!standing.verified_since || *standing.verified_since + kSteadyEpochs > epoch) return false;
  return standing.streak >= kSteadyEpochs + (*standing.verified_since + kSteadyEpochs < epoch ? 1 : 0);
}

bool is_forgotten(const Standing& standing) { return Marks(standing).unheard == Marks::kForgotten; }

bool was_dissenting(const Standing& standing) { return standing.witness && Marks(standing).dissented; }

bool held_its_town(const Standing& standing) { return !standing.witness && Marks(standing).dissented; }

void admit(Standing& standing) {
  Marks marks(standing);
  marks.dissented = false;
  marks.unheard = 0;
  marks.store(standing);
  standing.witness = true;
}

void reinstate(Standing& standing) {
  standing.witness = true;
  standing.streak = std::max<std::uint8_t>(standing.streak, 1);
  standing.refusals = 0;
  Marks(Standing{}).store(standing);
}

void record_dissent(std::optional<bool> dissents, Epoch epoch, Standing& standing) {
  if (!standing.witness && (!held_its_town(standing) || is_forgotten(standing))) return;
  Marks marks(standing);
  const int aged = std::min(marks.unheard + (epoch.value % kDissentEpochs == 0 ? 1 : 0), Marks::kForgotten);
  marks.unheard = dissents ? 0 : aged;
  if (standing.witness) {
    marks.dissented = dissents.value_or(marks.dissented && aged < Marks::kForgotten);
  } else if (dissents == true) {
    marks.unheard = Marks::kForgotten;
  }
  marks.store(standing);
}

// An epoch without evidence costs nothing but `since`, whether the relay was down or its witnesses were. Only a long
// run of contradictions costs a witness its standing.
void record(const AuditParameters& parameters, Reason reason, Epoch epoch, Standing& standing) {
  const Status status = status_of(reason);
  if (status == Status::kVerified) return record_verified(reason, epoch, standing);
  standing.verified_since.reset();
  if (reason == Reason::kOffline || reason == Reason::kTooFewWitnesses) return;
  record_refused(reason, standing);
  if (status != Status::kRejected && reason != Reason::kInconclusive) return;
  Marks marks(standing);
  if (++marks.contradictions < std::min<int>(parameters.epochs_to_dismissal, Marks::kMostContradictions + 1)) {
    marks.store(standing);
  } else if (held_its_town(standing) || (standing.witness && marks.show_former_credit(standing))) {
    marks.contradictions = 0;
    marks.dissented = true;
    standing = {.refusals = standing.refusals, .moved = standing.moved};
    marks.store(standing);
  } else {
    standing = {};
  }
}

}  // namespace driftway::rule2
