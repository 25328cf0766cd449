#include <gtest/gtest.h>

#include "node/anchored_log.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace two_logs_test {
namespace {

// Gives so many answers from one log, and all later ones from another.
struct TurningArchive final : Archive {
  TurningArchive(const Archive& first_log, const Archive& later_log, int answers)
      : first(first_log), later(later_log), left(answers) {}
  std::optional<Bytes> get(const Key& key) const override { return (left-- > 0 ? first : later).get(key); }

  const Archive& first;
  const Archive& later;
  mutable int left;
};

TEST(AnchoredLog, NoArchivePassesOffAnotherLogByChangingItsAnswers) {
  Chain chain(small_genesis(30, 4));
  Chain forged(small_genesis(30, 4));
  // The forger has the first committee's keys, and gives itself another beacon, and so other successors.
  for (Random random({}, "forger"); forged.context->epoch() < Epoch{8}; chain.close()) {
    Body body = forged.body();
    body[Section::kDealings].front() =
        forged.sign(forged.seat_key(0), Purpose::kDealing, 0, deal(forged.context->sharing, {0}, random));
    forged.close(std::move(body));
  }
  const auto committee_in = [](const Chain& log) {
    return committee_hash(log.archive.load_required<CommitteeKeys>(Table::kCommittee, {4}, "committee"));
  };
  ASSERT_NE(committee_in(chain), committee_in(forged));
  const auto check = [&](const Archive& archive, const Chain& log, Epoch epoch) {
    check_against_checkpoint(*chain.network, archive, {{4}, committee_in(chain)},
                             log.archive.load_required<Seal>(Table::kSeal, epoch, "seal").statement);
  };
  for (Epoch epoch{1}; epoch < Epoch{8}; ++epoch.value) {
    EXPECT_NO_THROW(check(chain.archive, chain, epoch));
    for (int answers = 0; answers < 20; ++answers) {
      EXPECT_THROW(check(TurningArchive(chain.archive, forged.archive, answers), forged, epoch), Error)
          << "epoch " << epoch.value << " after " << answers;
    }
  }
}

}  // namespace
}  // namespace two_logs_test
}  // namespace driftway::testing
