#include "explain/spells.h"

#include <gmock/gmock.h>

namespace driftway::test {
namespace {

using enum Spell::Before;

// One letter an epoch, from epoch 0: verified, rejected or unverified, "-" if not enrolled, "i" if the epoch is
// incomplete, and "?" if the node does not keep it.
struct Record final : Archive {
  explicit Record(std::string its_letters) : letters(std::move(its_letters)) {}

  Verdict verdict(Epoch epoch) const {
    const char letter = letters.at(epoch.value);
    Verdict made{.epoch = epoch, .complete = letter != 'i'};
    if (letter == 'i' || letter == '-') return made;
    made.relays = {{"ada", parse_addresses("192.0.2.1"), {{'D', 'E'}}}};
    made.findings = {{letter == 'v' ? Status::kVerified : letter == 'r' ? Status::kRejected : Status::kUnverified}};
    return made;
  }
  std::optional<Bytes> get(const Key& key) const override {
    ++reads;
    if (key.table != Table::kVerdict || letters.at(key.epoch.value) == '?') return std::nullopt;
    return encode(verdict(key.epoch));
  }
  Spells spells(std::size_t epoch, const Spells& known = {}) const {
    return spells_of(verdict({static_cast<std::uint32_t>(epoch)}), *this, known);
  }
  std::pair<std::uint32_t, Spell::Before> last_spell(const Spells& known = {}) const {
    const Spell spell = spells(letters.size() - 1, known).by_id.at("ada");
    return {spell.since.value, spell.before};
  }

  std::string letters;
  mutable int reads = 0;
};

TEST(Spells, GoBackToTheirStartOrSayWhereTheRecordEnds) {
  const std::string long_run(200, 'r');
  EXPECT_EQ(Record("ivv" + long_run).last_spell(), std::pair(3U, kOtherStatus));
  EXPECT_EQ(Record("iru" + long_run).last_spell(), std::pair(3U, kOtherStatus));
  EXPECT_EQ(Record("ir-" + long_run).last_spell(), std::pair(3U, kNotEnrolled));
  EXPECT_EQ(Record("ir?" + long_run).last_spell(), std::pair(3U, kNotKept));
  EXPECT_EQ(Record("?ir" + long_run).last_spell(), std::pair(2U, kFirstVerdict));
  EXPECT_EQ(Record("ivirii" + long_run).last_spell(), std::pair(3U, kOtherStatus));
  EXPECT_TRUE(Record("irv").spells(2).by_id.empty());
}

TEST(Spells, AreReadOnceButGrowWithTheArchive) {
  Record record("iv??" + std::string(200, 'r'));
  const Spells known = record.spells(200);
  record.reads = 0;
  EXPECT_EQ(record.last_spell(known), std::pair(4U, kNotKept));
  EXPECT_LT(record.reads, 10);
  record.letters.replace(2, 2, "rr");
  EXPECT_EQ(record.last_spell(known), std::pair(2U, kOtherStatus));
}

TEST(Spells, AreTheSameWhicheverEpochWasAskedForBefore) {
  const Record record("irrvuiur-rr?rriuu");
  const std::array epochs{1, 2, 4, 6, 7, 9, 10, 12, 13, 15, 16};
  for (const int earlier : epochs) {
    for (const int epoch : epochs) {
      const Spell fresh = record.spells(epoch).by_id.at("ada");
      const Spell helped = record.spells(epoch, record.spells(earlier)).by_id.at("ada");
      EXPECT_EQ(std::tie(helped.status, helped.since, helped.before), std::tie(fresh.status, fresh.since, fresh.before))
          << epoch << " after " << earlier;
    }
  }
}

}  // namespace
}  // namespace driftway::test
