// A client and mirrors that serve refresh files.
#include <gmock/gmock.h>

#include "client/span_delta.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace refresh_file_test {
namespace {

using namespace std::chrono_literals;
using client::Approach;
using client::Client;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Terms of two epochs, and epochs 0 to 30 sealed.
class RefreshFileTest : public ::testing::Test {
 protected:
  static const Chain& chain() {
    static const Chain sealed = [] {
      Chain made(small_genesis(12, 4));
      for (int epoch = 0; epoch <= 30; ++epoch) made.close();
      return made;
    }();
    return sealed;
  }
  static WallTime after(std::uint32_t epoch) { return chain().network->genesis.first_close + epoch * 1h + 30s; }
  static Mirror at(std::uint32_t epoch) { return {chain(), {epoch}}; }

  void hold(std::uint32_t epoch) {
    client = Client::open(encode(chain().network->genesis));
    client.refresh(at(epoch), after(epoch));
  }

  // The last part of each path that it asks for.
  std::vector<std::string> names_asked(const Mirror& mirror, WallTime now, Approach approach = Approach::kDirect) {
    mirror.asked->clear();
    client.refresh(mirror, now, approach);
    EXPECT_EQ(encode(client.verdict(now)), mirror.bundle.unpack({}));
    std::vector<std::string> names;
    for (const std::string& path : *mirror.asked) names.push_back(path.substr(path.rfind('/') + 1));
    return names;
  }

  std::string refusal(const Mirror& mirror, WallTime now, Approach approach = Approach::kDirect) {
    const Bytes before = client.saved();
    try {
      client.refresh(mirror, now, approach);
      return "";
    } catch (const Error& cause) {
      EXPECT_EQ(client.saved(), before);
      return cause.what();
    }
  }

  Client client = Client::open(encode(chain().network->genesis));
};

TEST_F(RefreshFileTest, OneRequestBringsTheTableAndItsHandoversAfterAnyGap) {
  const Mirror latest = at(30);
  for (std::uint32_t gap = 1; gap < 30; ++gap) {
    for (const WallTime now : {after(30), after(30) + 59min}) {
      hold(30 - gap);
      const std::map<std::uint32_t, std::string> steps{{1, "1"}, {3, "3"}, {7, "7"}, {26, "26"}, {72, "72"}};
      EXPECT_THAT(names_asked(latest, now), ElementsAre(steps.lower_bound(gap)->second)) << gap;
    }
  }
}

TEST_F(RefreshFileTest, ANewClientTakesOldHandoversOnlyIfItsCheckpointIsOld) {
  const Client fresh = client;
  EXPECT_THAT(names_asked(at(26), after(26)), ElementsAre("new"));
  client = fresh;
  EXPECT_THAT(names_asked(at(30), after(30)), ElementsAre("all"));
}

TEST_F(RefreshFileTest, LeavesOutSignaturesThatItsClientsHaveChecked) {
  EXPECT_TRUE(at(4).refresh_files.at("1").handovers.at(0).seal.signatures.commitments.empty());
  EXPECT_TRUE(at(5).refresh_files.at("1").handovers.empty());
}

TEST_F(RefreshFileTest, AClientWithASlowClockGoesUpOneStep) {
  hold(3);
  EXPECT_THAT(names_asked(at(5), after(5) - 5min), ElementsAre("1", "3"));
}

TEST_F(RefreshFileTest, AClientWhoseClockIsSeveralStepsSlowCanStillCheckTheSealThatShowsIt) {
  hold(2);
  EXPECT_THAT(refusal(at(6), after(2)), HasSubstr("clock"));
}

TEST_F(RefreshFileTest, AMirrorWhoseLedgerIsYoungerThanTheClientsTableSendsAWholeOne) {
  Chain skipped = chain();
  skipped.archive.values.erase({Table::kVerdict, {6}});
  hold(7);
  EXPECT_THAT(names_asked({skipped, {12}}, after(12)), ElementsAre("7"));
  hold(5);
  EXPECT_THAT(names_asked({skipped, {12}}, after(12)), ElementsAre("7", "new"));
}

TEST_F(RefreshFileTest, InAStallTheStatementSparesAFileOrPicksASmallerOne) {
  hold(4);
  EXPECT_THAT(names_asked(at(4), after(8), Approach::kStatementFirst), ElementsAre("statement"));
  for (const auto& [epoch, cause] : {std::pair(3, "already held"), {5, "expired"}}) {
    const Mirror useless = at(epoch);
    EXPECT_THAT(refusal(useless, after(12), Approach::kStatementFirst), HasSubstr(cause));
    EXPECT_EQ(useless.asked->size(), 1U);
  }
  EXPECT_THAT(names_asked(at(5), after(9), Approach::kStatementFirst), ElementsAre("statement", "1"));
}

TEST_F(RefreshFileTest, RefusesAnAlteredTableStatementOrSuccessor) {
  hold(3);
  for (const auto& [epoch, step] : {std::pair(4U, "1"), {6U, "3"}}) {
    Mirror liar = at(epoch);
    client::RefreshFile& file = liar.refresh_files.at(step);
    const client::RefreshFile genuine = file;
    auto table = decode<Verdict>(liar.bundle.unpack({}));
    ++table.findings.back().margin;
    file.packed = client::packed(client::span_delta(table, Bytes(table.relays.size(), client::kOtherRelay), {}));
    EXPECT_THAT(refusal(liar, after(epoch)), HasSubstr("not the one that the committee signed"));
    file.seal.statement.table = verdict_hash(encode(table));
    EXPECT_THAT(refusal(liar, after(epoch)), HasSubstr("wrong signature"));

    file = genuine;
    client::AggregateHandover& forged = file.handovers.back();
    forged.successor[0] = key_of(39).public_key();
    EXPECT_THAT(refusal(liar, after(epoch)), HasSubstr("another successor"));
    forged.seal.statement.next_committee = committee_hash(forged.successor);
    EXPECT_THAT(refusal(liar, after(epoch)), HasSubstr("certificate"));
  }
}

// The seal is genuine, and its hash can be checked only after the unpacking. So each stage needs a bound of its own.
TEST_F(RefreshFileTest, RefusesASmallFileThatUnpacksToAHugeOne) {
  constexpr std::size_t kRows = kMostRelays + 1;
  const Verdict crowd{.relays = std::vector(kRows, Audited{"a"}), .findings = std::vector<Finding>(kRows)};
  hold(3);
  Mirror liar = at(4);
  const auto refusal_of = [&](const client::Sections& delta) {
    liar.refresh_files.at("1").packed = client::packed(delta);
    EXPECT_LT(liar.refresh_files.at("1").packed.size(), 10'000);
    return refusal(liar, after(4));
  };
  EXPECT_THAT(refusal_of({Bytes(client::kLargestDeltaBytes + 1)}), HasSubstr("plausible size"));
  EXPECT_THAT(refusal_of(client::span_delta(crowd, Bytes(kRows, client::kOtherRelay), {})),
              HasSubstr("a row that does not exist"));
}

TEST_F(RefreshFileTest, RefusesAnUnsignedHandoverWhoseStatementItDoesNotHold) {
  hold(2);
  Mirror liar = at(4);
  liar.refresh_files.at("3").handovers = liar.refresh_files.at("1").handovers;
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("certificate"));
  liar.refresh_files.at("3").handovers.resize(kHandoversAPage + 1);
  EXPECT_THROW(client::refresh_file_at(liar, "/refresh/3"), Invalid);
}

TEST_F(RefreshFileTest, RefusesARollbackAndAnythingOutOfItsTime) {
  EXPECT_THAT(refusal(at(1), after(8)), HasSubstr("expired"));
  EXPECT_THAT(refusal(at(7), after(2)), HasSubstr("clock"));
  hold(5);
  EXPECT_THAT(refusal(at(4), after(5)), HasSubstr("already held"));
}

}  // namespace
}  // namespace refresh_file_test
}  // namespace driftway::testing
