#include "audit/record.h"

#include <algorithm>
#include <limits>

#include "audit/constants.h"

namespace driftway::scoring {
namespace {

// Standing is sealed, and has no room for a field. So the top two bits of `contradictions` mark a dissenter. They
// count down while it is not heard.
constexpr int kMark = 0x40;
constexpr int kFreshMark = 3;

int contradictions_of(const Standing& standing) { return standing.contradictions % kMark; }
int mark_of(const Standing& standing) { return standing.contradictions / kMark; }

void set(Standing& standing, int mark, int contradictions) {
  standing.contradictions = static_cast<std::uint8_t>(mark * kMark + contradictions);
}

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
  set(standing, mark_of(standing), 0);
  if (reason == Reason::kCarriedOver) {
    standing.streak = 0;
  } else if (has_debt(standing)) {
    pay_debt(standing);
  } else {
    increment(standing.streak);
  }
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

bool was_too_slow(const Standing& standing) { return contradictions_of(standing) > 0; }

bool is_steady(const Standing& standing, Epoch epoch) {
  return standing.streak >= kSteadyEpochs && standing.verified_since &&
         *standing.verified_since + kSteadyEpochs <= epoch;
}

bool was_dissenting(const Standing& standing) { return mark_of(standing) > 0; }

void record_dissent(std::optional<bool> dissents, Epoch epoch, Standing& standing) {
  const int aged = std::max(mark_of(standing) - (epoch.value % kDissentEpochs == 0 ? 1 : 0), 0);
  const int heard = dissents == true ? kFreshMark : 0;
  set(standing, dissents ? heard : aged, contradictions_of(standing));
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
  const int contradictions = contradictions_of(standing) + 1;
  if (contradictions < std::min<int>(parameters.epochs_to_dismissal, kMark)) {
    set(standing, mark_of(standing), contradictions);
  } else {
    standing = {};
  }
}

}  // namespace driftway::scoring
