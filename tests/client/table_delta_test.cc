#include "client/table_delta.h"

#include <gtest/gtest.h>

#include "base/bitmap.h"
#include "base/random.h"
#include "client/context_coder.h"
#include "client/span_delta.h"

namespace driftway::client {
namespace table_delta_test {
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

Bytes span_delta_of_all(const Verdict& table) {
  return joined(span_delta(table, Bytes(table.relays.size(), kOtherRelay), {}));
}

TEST(SpanDelta, KeepsItsBytesSinceMirrorsAndClientsOfDifferentBuildsMustAgree) {
  Random random(Digest{}, "tables");
  Verdict table = drawn_table(random);
  table.relays.back().claim = {{'A', 'R'}, {-346, -584}};
  Bytes changes(table.relays.size());
  for (RowChanges& each : changes) each = random.below(4) * random.below(86);
  EXPECT_EQ(to_hex(hash_bytes("test", joined(span_delta(table, changes, std::array<std::string_view, 1>{"aa"}))))
                .substr(0, 16),
            "77c424d355559d60");
}

TEST(SpanDelta, RefusesOneThatIsCutShortAndSurvivesAnyWrongByte) {
  Random random(Digest{}, "tables");
  const Verdict table = drawn_table(random);
  const Bytes delta = span_delta_of_all(table);
  ASSERT_EQ(encode(apply_span_delta({}, delta)), encode(table));
  for (std::size_t place = 0; place < delta.size(); ++place) {
    EXPECT_THROW(apply_span_delta({}, ByteView(delta).first(place)), Invalid) << place;
    if (delta.size() - place <= sizeof(std::uint32_t)) continue;  // The coder's last bytes have some play.
    Bytes damaged = delta;
    damaged[place] ^= 0x43;
    EXPECT_THROW(bytes_with_hash(apply_span_delta({}, damaged), verdict_hash(encode(table))), Invalid) << place;
  }
}

TEST(ContextCoder, ReadsNoMoreBitsThanItWasAllowed) {
  const std::array<CodingContext, 1> context{};
  ContextCoder writer;
  for (int bit = 0; bit < 2000; ++bit) writer.bit(true, context);
  const Bytes code = writer.finish();
  Reader bytes(code);
  ContextCoder reader(bytes, 1000);
  for (int bit = 0; bit < 1000; ++bit) ASSERT_TRUE(reader.bit(false, context));
  EXPECT_THROW(reader.bit(false, context), Invalid);
}

TEST(SpanDelta, RefusesLongIdsLargeValuesAndTooManyCountries) {
  const auto there_and_back = [](const std::string& id, std::size_t rows, std::size_t countries) {
    const Finding finding{.countries = std::vector<Country>(countries)};
    return apply_span_delta(
        {}, span_delta_of_all({.relays = std::vector(rows, Audited{id}), .findings = std::vector(rows, finding)}));
  };
  EXPECT_EQ(there_and_back(std::string(64, 'a'), 10, 500).findings.back().countries.size(), 500U);
  EXPECT_THROW(there_and_back(std::string(65, 'a'), 1, 1), Invalid);
  EXPECT_THROW(there_and_back("a", 1, 1000), Invalid);
  EXPECT_THROW(there_and_back("a", 13'000, 500), Invalid);
}

}  // namespace
}  // namespace table_delta_test
}  // namespace driftway::client
