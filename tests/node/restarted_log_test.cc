// What auditors and the routes make of a log that was restarted twice, with an orphan beside the first restart.
#include <gmock/gmock.h>

#include "api/api.h"
#include "history/indexing.h"
#include "http/json.h"
#include "node/anchored_log.h"
#include "node/epoch_export.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace restarted_log_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Genesis genesis_with_terms_of_three() {
  Genesis genesis = small_genesis(20, 7, kNewestRules);
  genesis.term_epochs = 3;
  return genesis;
}

// The line is 0 to 2, 6, 7 and 12 to 15. Epoch 3 is an orphan.
class RestartedLog : public ::testing::Test {
 protected:
  void SetUp() override {
    while (chain.context->epoch() < Epoch{3}) chain.close();
    const std::shared_ptr<const Context> stalled = chain.context;
    orphans_report = chain.report(0).bytes;
    chain.close();
    index_history();
    chain.context = stalled;
    chain.archive.commit(std::array{write_of(Table::kHead, {}, Head{chain.network->id, stalled->epoch()})});
    chain.restart();
    for (int epoch = 0; epoch < 2; ++epoch) chain.close();
    skipped_report = chain.report(0).bytes;
    chain.restart();
    while (chain.context->epoch() < Epoch{16}) chain.close();
    index_history();
  }

  void index_history() { history::update_index(*index, chain.network, chain.archive, chain.context->epoch()); }
  Statement statement(std::uint32_t epoch) const { return chain.archive.load<Seal>(Table::kSeal, {epoch})->statement; }

  ApiSources sources() {
    const auto view = [this] {
      return std::make_shared<const NodeView>(NodeView{.epoch = chain.context->epoch(),
                                                       .last_complete = chain.context->epoch() - 1,
                                                       .caught_up = true,
                                                       .restart = {.unsought_orphans = unsought_orphans}});
    };
    return {.network = chain.network,
            .archive = chain.archive,
            .clock = clock,
            .view = view,
            .submit = [](const Bytes& /*report*/) { return Admission{Admission::Kind::kSealed}; },
            .history = index};
  }
  HttpResponse get(const std::string& path) { return api.answer({.target = "/v1/" + path}); }
  Json json(const std::string& path) { return Json::parse(*get(path).body); }
  Json fate_of(const Bytes& report) {
    return Json::parse(*api.answer({"POST", "/v1/reports", "", std::string(text_of(report))}).body);
  }

  Chain chain{genesis_with_terms_of_three()};
  SystemClock clock;
  std::vector<Epoch> unsought_orphans;
  std::shared_ptr<history::Index> index = std::make_shared<history::Index>();
  Api api{sources(), Audience::kLocal};
  Bytes orphans_report;
  Bytes skipped_report;
};

TEST_F(RestartedLog, EveryEpochIsExportedWithTheRestartsThatLeadToIt) {
  chain.archive.values.erase({Table::kState, {12}});
  for (const std::uint32_t epoch : {2, 3, 6, 7, 12, 15}) {
    EpochExport exported = decode<EpochExport>(encode(export_epoch(chain.network, chain.archive, {epoch})));
    EXPECT_EQ(recompute(chain.network, exported).statement, statement(epoch));
    EXPECT_EQ(exported.restarts.size(), epoch / 6);
    if (exported.restarts.empty()) continue;
    exported.restarts.back().proof.restart.endorsers.remove(0);
    EXPECT_THROW(recompute(chain.network, exported), Invalid);
    exported.restarts.pop_back();
    EXPECT_THROW(recompute(chain.network, exported), Error);
  }
}

TEST_F(RestartedLog, AnOrphansBlockIsServedThoughItsSealIsLost) {
  for (const Table table : {Table::kSeal, Table::kOpenings, Table::kVerdict}) chain.archive.values.erase({table, {3}});
  const auto block = decode<Block>(bytes_of(*get("epochs/3/block").body));
  EXPECT_EQ(block.body[Section::kReports].front().bytes, orphans_report);
  EXPECT_EQ(decode<Decision>(bytes_of(*get("epochs/3/decision").body)).header, block.header);
  EXPECT_EQ(fate_of(orphans_report)["state"], "saved");
  EXPECT_EQ(get("epochs/4/block").status, HttpStatus::kNotFound);
}

TEST_F(RestartedLog, ACheckpointVouchesForTheLineAndForNoOrphan) {
  const auto check = [&](std::uint32_t trusted, const Statement& asked) {
    const auto committee = chain.archive.load<CommitteeKeys>(Table::kCommittee, {trusted}).value();
    check_against_checkpoint(*chain.network, chain.archive, {{trusted}, committee_hash(committee)}, asked);
  };
  for (const std::uint32_t trusted : {0, 6, 12, 15}) {
    for (const std::uint32_t epoch : {1, 2, 6, 7, 12, 15}) EXPECT_NO_THROW(check(trusted, statement(epoch)));
  }
  EXPECT_THAT([&] { check(12, statement(3)); }, ThrowsMessage<Invalid>(HasSubstr("orphan")));
  Seal forged{statement(7)};
  forged.statement.block = statement(6).block;
  chain.archive.values[{Table::kSeal, {7}}] = encode(forged);
  EXPECT_THROW(check(12, statement(2)), Invalid);
}

TEST_F(RestartedLog, TheRoutesServeEachRestartAndTheHandoversOnBothSides) {
  EXPECT_EQ(decode<Gaps>(bytes_of(*get("restarts/index").body)).all.size(), 2);
  EXPECT_EQ(decode<RestartProof>(bytes_of(*get("restarts/12").body)).restart.record.base, Epoch{7});
  for (const char* none : {"restarts/0", "restarts/9"}) EXPECT_EQ(get(none).status, HttpStatus::kNotFound);
  const auto ends_in = [&](const std::string& path) {
    std::vector<std::uint32_t> ends;
    for (const Handover& each : decode<std::vector<Handover>>(bytes_of(*get(path).body))) {
      ends.push_back(each.seal.statement.epoch.value);
    }
    return ends;
  };
  EXPECT_THAT(ends_in("handovers"), ::testing::ElementsAre(2, 14));
  EXPECT_THAT(ends_in("handovers?from=6"), ::testing::ElementsAre(14));
  EXPECT_THAT(ends_in("epochs/13/handover"), ::testing::IsEmpty());
  EXPECT_EQ(json("epochs/12")["scheduled_by"], to_hex(statement(7).beacon));
}

TEST_F(RestartedLog, AnOrphanIsServedAndMarkedAndASkippedNumberSaysWhy) {
  EXPECT_EQ(get("epochs/3/verdict").headers.get("Driftway-Orphaned-By"), "6");
  EXPECT_EQ(get("epochs/2/verdict").headers.get("Driftway-Orphaned-By"), "");
  EXPECT_EQ(json("epochs/3")["final"], true);
  EXPECT_EQ(json("epochs/3")["skipped_by"], 6);
  EXPECT_EQ(json("epochs/9")["state"], "skipped");
  EXPECT_THAT(*get("epochs/9/verdict").body, HasSubstr("the restart at epoch 12 skipped epoch 9"));

  EXPECT_EQ(fate_of(orphans_report)["state"], "saved");
  EXPECT_EQ(fate_of(orphans_report)["skipped_by"], 6);
  EXPECT_EQ(fate_of(skipped_report)["state"], "skipped");
  EXPECT_EQ(fate_of(skipped_report)["skipped_by"], 12);
  chain.archive.values.erase({Table::kBlock, {3}});  // Sealed, and kept elsewhere: that is not the same as skipped.
  EXPECT_THAT(
      *Api(sources(), Audience::kLocal).answer({.target = "/v1/epochs/3/reports/0?hash=" + to_hex(Digest{})}).body,
      HasSubstr("does not keep the block"));
}

TEST_F(RestartedLog, TheHistoryPassesOverTheGapsAndForgetsAnOrphanThatItHeld) {
  const Json epochs = json("history/epochs.json");
  EXPECT_EQ(epochs["epochs_missing"], 0);
  std::vector<int> numbers;
  for (const Json& row : epochs["rows"]) {
    numbers.push_back(row["epoch"]);
    EXPECT_FALSE(row["alarms"].is_null()) << row;
  }
  EXPECT_THAT(numbers, ::testing::ElementsAre(1, 2, 6, 7, 12, 13, 14, 15));
  EXPECT_EQ(json("history/alarms.json")["epochs_missing"], 0);
  EXPECT_EQ(json("history/changes.json?to=12")["first_epoch"], 7);
  EXPECT_THAT(*get("history/relay.csv?relay=" + chain.context->state.roster[0].id()).body,
              HasSubstr("\n3,5,,,,,,skipped,"));
}

TEST_F(RestartedLog, ANodeThatDoesNotKnowAReportsFateStatesNone) {
  unsought_orphans = {{8}};
  EXPECT_THAT(fate_of(skipped_report).dump(), HasSubstr("has yet to ask its peers"));
  for (const Table table : {Table::kSeal, Table::kBlock}) chain.archive.values.erase({table, {3}});
  EXPECT_THAT(fate_of(orphans_report).dump(), HasSubstr("does not keep the block"));
}

TEST_F(RestartedLog, HandoversAreServedWithoutTheOneThatLeadsOnlyToAnOrphan) {
  chain.archive.values.erase({Table::kCommittee, {3}});
  EXPECT_EQ(decode<std::vector<Handover>>(bytes_of(*get("handovers").body)).size(), 1);
  chain.archive.values.erase({Table::kCommittee, {15}});
  EXPECT_EQ(get("handovers?from=6").status, HttpStatus::kNotFound);
}

TEST_F(RestartedLog, ThePageOfHandoversIsFullThoughRestartsHaveSkippedTerms) {
  while (chain.context->epoch() < Epoch{12 + 3 * (kHandoversAPage - 1)}) chain.close();
  const auto page = decode<std::vector<Handover>>(bytes_of(*get("handovers").body));
  EXPECT_EQ(page.size(), kHandoversAPage);
  EXPECT_EQ(page.front().seal.statement.epoch, Epoch{2});
}

TEST_F(RestartedLog, ABaseIsMarkedLateByTheRecordsFirstBlockAndAnOrphanNever) {
  auto first = chain.archive.load<Decision>(Table::kDecision, {12}).value();
  first.header.previous_was_late = true;
  chain.archive.values[{Table::kDecision, {12}}] = encode(first);
  EXPECT_EQ(json("epochs/7")["late"], true);
  EXPECT_EQ(json("epochs/2")["late"], false);
  EXPECT_EQ(json("epochs/3")["late"], nullptr);
}

// As when the node learnt of the first record only as an attempt in a later one.
TEST_F(RestartedLog, AGapIsNamedAlikeWhicheverProofTheNodeHas) {
  Gaps gaps = Gaps::of(chain.archive);
  gaps.all.front().proven_under = {9};
  chain.archive.values[{Table::kRestart, {}}] = encode(gaps);
  chain.archive.values[{Table::kRestart, {9}}] = chain.archive.values.extract({Table::kRestart, {6}}).mapped();
  EXPECT_EQ(json("epochs/4")["skipped_by"], 6);
  EXPECT_EQ(get("restarts/6").status, HttpStatus::kOk);
}

TEST_F(RestartedLog, NoAnswerTakesASkippedNumberForAnEpochOfTheLine) {
  EXPECT_THAT(*get("epochs/3/alarms.json").body, HasSubstr("is an orphan"));
  EXPECT_THAT(*get("history/changes.json?from=9").body, HasSubstr("epoch 9 was skipped by a restart"));
}

}  // namespace
}  // namespace restarted_log_test
}  // namespace driftway::testing
