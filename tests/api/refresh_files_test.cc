// The refresh files of a roster that keeps changing.
#include <gmock/gmock.h>

#include "client/bundle.h"
#include "files/whole_file.h"
#include "tests/api/served_log.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace refresh_files_test {
namespace {

class RefreshFilesTest : public testing::Test {
 protected:
  // Ids start with one another, and come back after they have gone.
  void seal_changes(std::uint32_t changes = 3) {
    Verdict& table = log.table;
    const auto draw = [&](std::uint16_t bound) { return static_cast<std::uint16_t>(random.below(bound)); };
    for (; changes > 0; --changes) {
      const std::string id = fmt::format("{:b}", draw(ids));
      const auto row = std::ranges::lower_bound(table.relays, id, {}, &Audited::id) - table.relays.begin();
      if (row == std::ssize(table.relays) || table.relays[row].id != id) {
        table.relays.insert(table.relays.begin() + row, {id, parse_addresses("::1"), {{'D', 'E'}, {1, 2}}, draw(2)});
        table.findings.insert(table.findings.begin() + row, Finding{});
      } else if (draw(4) == 0) {
        table.relays.erase(table.relays.begin() + row);
        table.findings.erase(table.findings.begin() + row);
      } else if (draw(6) == 0) {
        table.relays[row].addresses = parse_addresses(draw(2) == 0 ? "127.0.0.1" : "127.0.0.1 ::1");
      } else {
        table.findings[row] = {.status = Status(draw(2)),
                               .reason = Reason(draw(2)),
                               .countries = std::vector<Country>(draw(2), {{'D', 'E'}}),
                               .since = Epoch{draw(2)},
                               .margin = draw(2),
                               .within_km = 250,
                               .basis = Basis(draw(4))};
      }
    }
    log.seal();
    tables[table.epoch] = encode(client::load_table(log.archive, table.epoch).value());
  }

  void restart() {
    sources.refresh_files = std::make_shared<RefreshFiles>(ledger_file);
    api.emplace(sources, Audience::kPublic);
  }
  void forget_tables_before(Epoch first) {
    std::erase_if(log.archive.values,
                  [&](const auto& each) { return each.first.table == Table::kVerdict && each.first.epoch < first; });
  }

  // Checks the file against every table that it says it applies to, and returns how far back those go.
  std::uint32_t reach_of(std::string_view step) {
    const HttpResponse response = api.value().answer({.target = fmt::format("/v1/epochs/latest/refresh/{}", step)});
    const auto file = decode<client::RefreshFile>(bytes_of(*response.body));
    for (auto base = tables.lower_bound(file.oldest_base.value_or(log.table.epoch)); base != tables.end(); ++base) {
      EXPECT_EQ(file.unpack(base->second), tables.rbegin()->second);
    }
    return file.oldest_base ? file.seal.statement.epoch.value - file.oldest_base->value : 0;
  }

  void SetUp() override { restart(); }

  Scratch folder;
  std::filesystem::path ledger_file = folder / "ledger";
  ServedLog log{1};
  ApiSources sources = log.sources();
  std::optional<Api> api;
  Random random{Digest{}, "changes"};
  std::uint16_t ids = 60;
  std::map<Epoch, Bytes> tables;
};

// As a node that has the last epoch's seal and table, and has yet to judge it.
class AheadOfJudgingTest : public RefreshFilesTest {
 protected:
  void SetUp() override {
    RefreshFilesTest::SetUp();
    for (int epoch = 0; epoch < 5; ++epoch) seal_changes(30);
    Api judged(log.sources(), Audience::kPublic);
    for (const std::string route : kClientsRoutes) as_judged[route] = *judged.answer({.target = kLatest + route}).body;

    const client::TableUpdate base{{3}, tables.at({3})};
    const AggregateSeal seal = AggregateSeal::of(log.archive.load<Seal>(Table::kSeal, {4}).value(), CommitteeKeys(1));
    log.view.table = std::make_shared<const client::SealedTable>(seal, client::update_to(&base, tables.at({4})));
    log.view.table_taken_at = log.clock.time.steady;
    log.view.epoch = {4};
    log.view.last_complete = Epoch{3};
    for (const Table table : {Table::kSeal, Table::kVerdict}) withheld.insert(log.archive.values.extract({table, {4}}));
  }

  static constexpr std::array kClientsRoutes{"refresh/1", "refresh/3", "refresh/new", "statement",
                                             "bundle",    "update",    "handover"};
  static constexpr const char* kLatest = "/v1/epochs/latest/";
  std::map<std::string, std::string> as_judged;
  decltype(MemoryArchive::values) withheld;
};

TEST_F(AheadOfJudgingTest, ClientsGetTheBytesThatTheyWouldAfterIt) {
  for (const auto& [route, bytes] : as_judged)
    EXPECT_EQ(*api->answer({.target = kLatest + route}).body, bytes) << route;
}

TEST_F(AheadOfJudgingTest, OtherRoutesWaitForItAndNeverCallTheEpochBeforeTheLatest) {
  const auto epoch_at = [&](const char* target) {
    return std::string(api->answer({.target = target}).headers.get("Driftway-Epoch"));
  };
  for (const char* target : {"/v1/epochs/latest/verdict", "/v1/epochs/held/verdict", "/v1/epochs/4/verdict"}) {
    const HttpRequest request{.target = target, .wake = [] {}};
    EXPECT_FALSE(api->try_answer(request)) << target;
  }
  sources.waiting_room = std::make_shared<Worker>();
  restart();  // The last one's thread reads the view.

  log.clock.time.steady += Seconds{30};
  EXPECT_EQ(api->answer({.target = "/v1/epochs/latest/verdict"}).status, HttpStatus::kUnavailable);
  EXPECT_EQ(epoch_at("/v1/epochs/held/verdict"), "3");
  EXPECT_EQ(epoch_at("/v1/epochs/held/statement"), "4");

  log.archive.values.merge(withheld);
  log.view.last_complete = Epoch{4};
  EXPECT_EQ(epoch_at("/v1/epochs/latest/verdict"), "4");
}

TEST_F(RefreshFilesTest, EachAppliesToEveryTableOfItsStepThoughTheNodeKeepsOnlyTheLast) {
  while (log.view.epoch < Epoch{300}) {
    if (random.below(10) == 0) log.seal(false);
    seal_changes();
    forget_tables_before(log.table.epoch);
    EXPECT_FALSE(sources.refresh_files->catch_up(sources));
    if (tables.size() % 45 != 0) continue;
    for (const client::Step& step : client::kSteps) {
      EXPECT_EQ(reach_of(step.name), step.is_whole ? 0 : std::min(step.epochs, log.table.epoch.value));
    }
  }
}

TEST_F(RefreshFilesTest, TheLedgerOutlastsARestartUnlessItIsDamagedOrAheadOfTheStore) {
  for (int epoch = 0; epoch < 20; ++epoch) seal_changes();
  ASSERT_EQ(reach_of("26"), 19U);
  ASSERT_TRUE(sources.refresh_files->save());
  for (int epoch = 20; epoch < 23; ++epoch) seal_changes();
  forget_tables_before({16});
  restart();
  EXPECT_EQ(reach_of("26"), 22U);

  const std::string saved = read_file(ledger_file);
  for (const std::string& damaged :
       {std::string(), saved.substr(0, 100), saved.substr(0, 100) + '?' + saved.substr(101)}) {
    write_file_atomically(ledger_file, damaged);
    restart();
    EXPECT_EQ(reach_of("26"), 6U);
  }

  write_file_atomically(ledger_file, saved);
  log.view.last_complete = log.table.epoch = {18};
  tables.erase(tables.upper_bound({18}), tables.end());
  restart();
  EXPECT_EQ(reach_of("26"), 2U);
}

TEST_F(RefreshFilesTest, NoneReachesPastATableThatIsMissingOrDamaged) {
  for (int epoch = 0; epoch < 10; ++epoch) seal_changes();
  log.archive.values.erase({Table::kSeal, {3}});
  EXPECT_EQ(reach_of("26"), 5U);
  log.archive.values[{Table::kVerdict, {6}}].pop_back();
  restart();
  EXPECT_EQ(reach_of("26"), 2U);
  seal_changes();
  forget_tables_before(log.view.epoch);
  EXPECT_EQ(api.value().answer({.target = "/v1/epochs/latest/refresh/1"}).status, HttpStatus::kNotFound);
}

TEST_F(RefreshFilesTest, TheyReachBackAgainOnceSkippedEpochsHaveBeenFetched) {
  const auto keep_up = [&] {
    int looks = 0;
    while (sources.refresh_files->catch_up(sources)) ASSERT_LT(++looks, 100);
  };
  for (int epoch = 0; epoch < 10; ++epoch) seal_changes();
  const auto fetched = log.archive.values;
  for (std::uint32_t skipped = 3; skipped < 9; ++skipped) {
    for (const Table table : {Table::kSeal, Table::kVerdict}) log.archive.values.erase({table, {skipped}});
  }
  keep_up();
  ASSERT_EQ(reach_of("26"), 0U);
  for (const auto& [oldest, reach] : {std::pair(6U, 3U), {3U, 9U}}) {
    for (const auto& each : fetched) {
      if (each.first.epoch.value >= oldest) log.archive.values.insert(each);
    }
    keep_up();
    EXPECT_EQ(reach_of("26"), reach);
  }
}

TEST_F(RefreshFilesTest, AFloodOfIdsThatLeaveShortensTheLedgerAndDoesNotFillIt) {
  ids = 60'000;
  for (int epoch = 0; epoch < 10; ++epoch) {
    log.table.relays.clear();
    log.table.findings.clear();
    seal_changes(20);
  }
  EXPECT_EQ(reach_of("26"), 1U);
  for (int looks = 0; sources.refresh_files->catch_up(sources);) ASSERT_LT(++looks, 100);
  EXPECT_FALSE(sources.refresh_files->catch_up(sources));
}

TEST_F(RefreshFilesTest, OnlyTheLastCompleteEpochHasThemAndOnlyInTheKnownSteps) {
  for (int epoch = 0; epoch < 3; ++epoch) seal_changes();
  EXPECT_EQ(api.value().answer({.target = "/v1/epochs/2/refresh/1"}).status, HttpStatus::kOk);
  EXPECT_EQ(api.value().answer({.target = "/v1/epochs/1/refresh/1"}).status, HttpStatus::kNotFound);
  EXPECT_THAT(*api.value().answer({.target = "/v1/epochs/2/refresh/2"}).body, testing::HasSubstr("1, 3, 7, 26"));
}

}  // namespace
}  // namespace refresh_files_test
}  // namespace driftway::test
