#include "client/table_delta.h"

#include <gtest/gtest.h>

#include "base/bitmap.h"
#include "base/random.h"

namespace driftway::client {
namespace {

Bytes joined(const std::vector<Bytes>& sections) {
  Writer writer;
  for (const Bytes& section : sections) writer.raw(section);
  return writer.take();
}

Verdict drawn_table(Random& random) {
  const auto draw = [&](std::uint16_t bound) { return static_cast<std::uint16_t>(random.below(bound)); };
  Verdict table{.epoch = {draw(100)}, .complete = true, .has_diagnostics = false};
  for (char id = 'a'; id <= 'z'; ++id) {
    if (draw(4) == 0) continue;
    table.relays.push_back({{id}, parse_addresses(draw(4) == 0 ? "::1" : "127.0.0.1")});
    table.findings.push_back({.status = static_cast<Status>(draw(3)),
                              .reason = static_cast<Reason>(draw(3)),
                              .countries = std::vector<Country>(draw(9), {{'D', 'E'}}),
                              .since = draw(2) == 0 ? std::nullopt : std::optional(Epoch{draw(20)}),
                              .margin = draw(300),
                              .within_km = draw(2),
                              .basis = static_cast<Basis>(draw(3))});
  }
  return table;
}

TEST(TableDelta, LeadsFromAnyTableToAnyOther) {
  Random random(Digest{}, "tables");
  Verdict base;
  for (int round = 0; round < 200; ++round) {
    const Verdict table = round % 50 == 49 ? Verdict{} : drawn_table(random);
    EXPECT_EQ(encode(apply_delta(base, joined(delta_between(base, table)))), encode(table));
    base = table;
  }
}

TEST(TableDelta, RefusesOneThatIsCutShortOrLacksItsBase) {
  Random random(Digest{}, "tables");
  const Verdict base = drawn_table(random);
  const Bytes delta = joined(delta_between(base, drawn_table(random)));
  for (std::size_t size = 0; size < delta.size(); ++size) {
    EXPECT_THROW(apply_delta(base, ByteView(delta).first(size)), Invalid) << size;
  }
  EXPECT_THROW(apply_delta({}, delta), Invalid);
}

TEST(TableDelta, RefusesAValueThatRowsCouldMultiplyBeyondMemory) {
  const Verdict table{.relays = {{"a"}}, .findings = {{.countries = std::vector<Country>(1000)}}};
  EXPECT_THROW(apply_delta({}, joined(delta_between({}, table))), Invalid);
}

TEST(TableDelta, RefusesLongIdsAndRowsThatTogetherNameTooManyCountries) {
  Verdict table{.relays = {{std::string(65, 'a')}}, .findings = {{}}};
  EXPECT_THROW(apply_delta({}, joined(delta_between({}, table))), Invalid);

  // Spelt out, since comparing so many long values is slow: each row is new, and has the first row's 500 countries.
  constexpr std::uint32_t kRows = 13'000;
  const auto delta_of = [](std::uint32_t rows) {
    Bitmap added;
    for (std::uint32_t row = 0; row < rows; ++row) added.add(row);
    Bytes numbers(rows, 1);
    numbers[0] = 0;
    std::vector<Bytes> sections{encode(encode(Verdict{}), Bitmap{}, added)};
    sections.insert(sections.end(), rows, encode(Audited{"a"}));
    sections.insert(sections.end(), {Bytes(rows, 4), numbers, encode(std::vector<Country>(500))});
    return joined(sections);
  };
  EXPECT_EQ(apply_delta({}, delta_of(10)).findings.back().countries.size(), 500U);
  EXPECT_THROW(apply_delta({}, delta_of(kRows)), Invalid);
}

}  // namespace
}  // namespace driftway::client
