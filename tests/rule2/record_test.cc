// What a run of verdicts leaves in a relay's standing.
#include "past/rule2/record.h"

#include <gtest/gtest.h>

#include "past/rule2/constants.h"

namespace driftway::rule2 {
namespace {

struct History {
  Standing standing = Standing::of_founder();
  Epoch epoch{1};

  History& then(int epochs, Reason reason) {
    for (; epochs > 0; --epochs, epoch = epoch + 1) record(AuditParameters::built_in(), reason, epoch, standing);
    return *this;
  }
};

TEST(Record, AShortFaultLeavesNoPenalty) {
  const Standing after = History().then(10, Reason::kSupported).then(kDeepestRecord - 1, Reason::kContested).standing;
  EXPECT_TRUE(has_credit(after));
  EXPECT_FALSE(has_debt(after) || was_too_slow(after));
}

TEST(Record, AShortFaultLeavesNoFavour) {
  for (const int refused : {kDeepestRecord, kMemoryEpochs, 300}) {
    const Standing after =
        History().then(refused, Reason::kContested).then(kDeepestRecord - 1, Reason::kSupported).standing;
    EXPECT_TRUE(has_debt(after)) << refused;
    EXPECT_FALSE(has_credit(after)) << refused;
  }
}

TEST(Record, AnOldRefusalDoesNotBecomeFreshWhileItIsPaidOff) {
  History history;
  history.then(100, Reason::kContested);
  for (int epoch = 0; epoch < kDeepestRecord; ++epoch)
    EXPECT_FALSE(has_fresh_debt(history.then(1, Reason::kSupported).standing));
  EXPECT_FALSE(has_debt(history.standing));
}

TEST(Record, AnEpochWithoutEvidenceChangesNeitherCreditNorDebt) {
  for (const Reason reason : {Reason::kOffline, Reason::kTooFewWitnesses}) {
    EXPECT_TRUE(has_credit(History().then(1, Reason::kSupported).then(50, reason).standing));
    EXPECT_TRUE(has_fresh_debt(History().then(1, Reason::kContested).then(50, reason).standing));
  }
}

TEST(Record, AForgivenEpochIsNotOneOfTheSteadyOnes) {
  History history;
  history.then(kSteadyEpochs, Reason::kSupported)
      .then(1, Reason::kCarriedOver)
      .then(kSteadyEpochs - 1, Reason::kSupported);
  EXPECT_FALSE(is_steady(history.standing, history.epoch));
  history.then(1, Reason::kSupported);
  EXPECT_TRUE(is_steady(history.standing, history.epoch));
}

TEST(Record, AForgivenEpochLeavesCredit) {
  EXPECT_TRUE(has_credit(History().then(kSteadyEpochs, Reason::kSupported).then(1, Reason::kCarriedOver).standing));
}

TEST(Record, TheMarkOfADissenterOutlastsVerdictsAndDoesNotHastenDismissal) {
  History history;
  record_dissent(true, history.epoch, history.standing);
  history.then(1, Reason::kSupported).then(AuditParameters::built_in().epochs_to_dismissal - 1, Reason::kContradicted);
  EXPECT_TRUE(history.standing.witness && was_dissenting(history.standing));
  const Standing dismissed = history.then(1, Reason::kContradicted).standing;
  EXPECT_FALSE(dismissed.witness || was_dissenting(dismissed) || has_credit(dismissed) || was_too_slow(dismissed));
  EXPECT_TRUE(held_its_town(dismissed));
}

TEST(Record, ADissenterThatNeverHadCreditIsDismissedAsANewcomer) {
  History history;
  record_dissent(true, history.epoch, history.standing);
  history.then(AuditParameters::built_in().epochs_to_dismissal - 1, Reason::kContradicted);
  EXPECT_TRUE(history.standing.witness && was_dissenting(history.standing));
  EXPECT_EQ(history.then(1, Reason::kContradicted).standing, Standing{});
}

TEST(Record, ReadsTheStandingsOfVersion1) {
  const Standing verified{.witness = true, .verified_since = Epoch{1}, .streak = 255};
  const Standing refused{.witness = true, .refusals = 255, .contradictions = 23};
  EXPECT_TRUE(is_steady(verified, Epoch{400}) && !was_too_slow(verified) && !was_dissenting(verified));
  EXPECT_TRUE(has_debt(refused) && !has_credit(refused) && !was_dissenting(refused));
}

}  // namespace
}  // namespace driftway::rule2
