#include <gmock/gmock.h>

#include "tests/client/mirror.h"

namespace driftway::testing {
namespace client_test {
namespace {

using client::Client;
using std::chrono::days;
using std::chrono::hours;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Terms of two epochs, and epochs 0 to 7 sealed. refresh_file_test.cc has the mirrors that serve refresh files.
class ClientTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (int epoch = 0; epoch < 8; ++epoch) chain.close();
  }
  WallTime after(std::uint32_t epoch) const { return chain.network->genesis.first_close + hours{epoch} + Seconds{30}; }
  Mirror at(std::uint32_t epoch) const { return Mirror(chain, {epoch}).with_only_bundles(); }

  // Also checks that a refusal changes nothing.
  std::string refusal(const Mirror& mirror, WallTime now) {
    const Bytes before = client.saved();
    try {
      client.refresh(mirror, now);
      return "";
    } catch (const Error& cause) {
      EXPECT_EQ(client.saved(), before);
      return cause.what();
    }
  }

  Chain chain{small_genesis(30, 4)};
  Client client = Client::open(encode(chain.network->genesis));
};

TEST_F(ClientTest, FollowsTheCommitteesFromGenesisAndThenNeedsOnlyUpdates) {
  client.refresh(at(4), after(4));
  EXPECT_EQ(client.checkpoint().term_start, Epoch{4});
  client = Client::open(client.saved());
  const Mirror next = at(5);
  client.refresh(next, after(5));
  EXPECT_THAT(*next.asked, ElementsAre(HasSubstr("/refresh/"), "/v1/epochs/latest/update"));
  EXPECT_EQ(encode(client.full_verdict(next)), chain.archive.get({Table::kVerdict, {5}}));
  client.refresh(at(7), after(7));
  EXPECT_EQ(client.verdict(after(7)).epoch, Epoch{7});
}

TEST_F(ClientTest, AtAChangeOfCommitteeTakesOneHandoverAndTheRestOnlyIfThatIsMissingOrOld) {
  client.refresh(at(3), after(3));
  const auto paths_asked = [&](std::optional<std::size_t> last) {
    Mirror mirror = at(4);
    if (last) mirror.last_handover = {mirror.handovers.at(*last)};
    Client(client).refresh(mirror, after(4));
    return *mirror.asked;
  };
  EXPECT_THAT(paths_asked(1),
              ElementsAre(HasSubstr("/refresh/"), "/v1/epochs/latest/update", "/v1/epochs/latest/handover"));
  EXPECT_EQ(paths_asked(0).back(), "/v1/handovers?from=2");
  EXPECT_EQ(paths_asked(std::nullopt).back(), "/v1/handovers?from=2");
}

TEST_F(ClientTest, TheHeldStatementVouchesOnlyForTheSuccessorThatItNames) {
  client.refresh(at(3), after(3));
  Mirror liar = at(4);
  Handover forged = liar.handovers[1];
  forged.successor[0] = key_of(39).public_key();
  liar.last_handover = {forged};
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("another successor"));
  forged.seal.statement.next_committee = committee_hash(forged.successor);
  liar.last_handover = {forged};
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("wrong signature"));
}

TEST_F(ClientTest, RefusesAnAlteredVerdictOrStatement) {
  Mirror liar = at(4);
  auto table = decode<Verdict>(liar.bundle.unpack({}));
  ++table.findings.back().margin;
  liar.bundle = client::Bundle::pack(liar.bundle.seal, table);
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("not the one that the committee signed"));
  liar.bundle.seal.statement.table = verdict_hash(encode(table));
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("wrong signature"));
}

TEST_F(ClientTest, TakesDiagnosticsOnlyFromTheVerdictOfItsTable) {
  client.refresh(at(4), after(4));
  EXPECT_FALSE(client.verdict(after(4)).has_diagnostics);
  EXPECT_TRUE(client.full_verdict(at(4)).has_diagnostics);
  EXPECT_THROW(client.full_verdict(at(5)), Invalid);
}

TEST_F(ClientTest, RefusesAForgedOrBrokenSuccession) {
  Mirror liar = at(4);
  liar.handovers[1].successor[0] = key_of(39).public_key();
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("another successor"));
  liar.handovers.erase(liar.handovers.begin() + 1);
  EXPECT_THAT(refusal(liar, after(4)), HasSubstr("who succeeded"));
}

TEST_F(ClientTest, RefusesARollbackAndAnythingOutOfItsTime) {
  EXPECT_THAT(refusal(at(0), after(0)), HasSubstr("incomplete"));
  EXPECT_THAT(refusal(at(1), after(8)), HasSubstr("expired"));
  EXPECT_THAT(refusal(at(7), after(2)), HasSubstr("clock"));
  EXPECT_THAT(refusal(at(7), after(0) + days{31}), HasSubstr("over 30 days old"));
  client.refresh(at(5), after(5));
  EXPECT_THAT(refusal(at(4), after(5)), HasSubstr("already held"));
  EXPECT_THROW(client.verdict(after(12)), Error);
}

TEST_F(ClientTest, AHandoverThatWrongClocksDatedNeitherEndsNorProlongsItsTrust) {
  for (const days error : {days{-365}, days{365}}) {
    const std::uint32_t first = chain.context->epoch().value;
    client.refresh(at(first - 1), after(first - 1));
    for (std::uint32_t epoch = first; epoch < first + 4; ++epoch) {
      const WallTime time = after(epoch) + (epoch < first + 2 ? error : days{});
      chain.close(chain.body([&](std::uint32_t /*seat*/, List& list) { list.time = time; }));
    }
    EXPECT_EQ(refusal(at(first + 3), after(first + 3)), "");
    EXPECT_EQ(refusal(at(first + 3), after(first + 3)), "");
    EXPECT_THAT(refusal(at(first + 3), after(first + 3) + days{31}), HasSubstr("over 30 days old"));
  }
}

TEST_F(ClientTest, ACheckpointThatIsMadeInATermThatWrongClocksDatedIsTrustedForThirtyDays) {
  for (const days error : {days{-365}, days{365}}) {
    const std::uint32_t last = chain.context->epoch().value + 3;
    for (std::uint32_t epoch = last - 3; epoch <= last; ++epoch) {
      const WallTime time = after(epoch) + (epoch < last - 1 ? error : days{});
      chain.close(chain.body([&](std::uint32_t /*seat*/, List& list) { list.time = time; }));
    }
    const Mirror mirror = at(last);
    auto made = client::Checkpoint::of(*chain.network);
    client::follow_to(made, {last}, mirror);
    made.renew(mirror.bundle.seal, after(last));
    client = Client(made);
    EXPECT_THAT(refusal(mirror, after(last) + days{31}), HasSubstr("over 30 days old"));
    EXPECT_EQ(refusal(mirror, after(last)), "");
  }
}

TEST_F(ClientTest, ResumingKeepsTheLaterVerdictWhicheverSideHasIt) {
  client.refresh(at(4), after(4));
  const Client older = client;
  client.refresh(at(5), after(5));
  for (auto [first, second] : {std::pair(client, older), {older, client}, {client, Client(client.checkpoint())}}) {
    first.resume(second, after(5));
    EXPECT_EQ(first.verdict(after(5)).epoch, Epoch{5});
  }
}

TEST_F(ClientTest, ResumingOnAFastClockKeepsTheLaterCommittee) {
  Client restarted = client;
  client.refresh(at(5), after(5));
  restarted.resume(client, after(5) + days{31});
  EXPECT_EQ(restarted.verdict(after(5)).epoch, Epoch{5});
}

TEST_F(ClientTest, NoticesEveryWrongBitOfItsState) {
  client.refresh(at(5), after(5));
  const Bytes state = client.saved();
  for (std::size_t byte = 0; byte < state.size(); ++byte) {
    Bytes damaged = state;
    damaged[byte] ^= 1U << (byte % 8);
    EXPECT_THROW(Client::open(damaged), Invalid) << byte;
  }
}

TEST_F(ClientTest, KnowsWhichCommitteesItHasFollowed) {
  Client earlier = client;
  earlier.refresh(at(3), after(3));
  client.refresh(at(7), after(7));
  client::Checkpoint forged = earlier.checkpoint();
  forged.committee[0] = key_of(39).public_key();
  EXPECT_TRUE(Client::open(client.saved()).descends_from(earlier.checkpoint()));
  EXPECT_FALSE(client.descends_from(forged));
  EXPECT_THROW(Client(forged).resume(client, after(7)), Error);
  EXPECT_FALSE(earlier.descends_from(client.checkpoint()));
}

TEST_F(ClientTest, FindsTheDiagnosticsOfItsTableBehindACacheThatHasAnotherLatest) {
  client.refresh(at(4), after(4));
  const auto cache = [&](const std::string& path) { return at(path == "/v1/epochs/4/verdict" ? 4 : 5)(path); };
  EXPECT_EQ(client.full_verdict(cache).epoch, Epoch{4});
}

TEST_F(ClientTest, LeavesASourceThatDolesOutHandoversOrSendsMoreThanAPage) {
  Mirror mirror = at(7);
  std::size_t pages = 0;
  const auto miser = [&](const std::string& /*path*/) { return encode(std::vector{mirror.handovers.at(pages++)}); };
  client::Checkpoint checkpoint = client.checkpoint();
  EXPECT_THROW(client::follow_to(checkpoint, {7}, miser), Error);
  mirror.handovers.resize(kHandoversAPage + 1);
  EXPECT_THAT(refusal(mirror, after(7)), HasSubstr("more handovers than a page"));
}

TEST(ClientRequests, ForOldHandoversGoToTheFilesOfAMirrorThatIgnoresQueries) {
  constexpr std::uint32_t kLast = 4 * kHandoversAPage + 9;
  Chain chain(small_genesis(8, 4));
  for (std::uint32_t epoch = 0; epoch <= kLast; ++epoch) chain.close();
  const auto page_from = [&](std::uint32_t first) {
    return encode(load_handovers(chain.network->genesis, chain.archive, {first},
                                 {std::min(kLast - 1, first + 2 * kHandoversAPage)}));
  };
  const std::map<std::string, Bytes> files{{"/v1/handovers", page_from(kLast - 1 - 2 * kHandoversAPage)},
                                           {"/v1/handovers-from/0", page_from(0)},
                                           {"/v1/handovers-from/64", page_from(64)},
                                           {"/v1/handovers-from/128", page_from(128)}};
  const auto mirror = [&](const std::string& path) { return files.at(path.substr(0, path.find('?'))); };
  for (const std::uint32_t start : {0, 10, 62, 64, 70, 100}) {
    auto checkpoint = client::Checkpoint::of(*chain.network);
    client::follow_to(checkpoint, {start}, mirror);
    client::follow_to(checkpoint, {kLast}, mirror);
    EXPECT_TRUE(checkpoint.serves({kLast})) << start;
  }
}

TEST(ClientRequests, ForBundlesAreTheSameHoweverManyTermsAgoItLastCame) {
  Genesis genesis = small_genesis(30, 4);
  genesis.epoch_length = days{1};
  Chain chain(genesis);
  for (int epoch = 0; epoch < 12; ++epoch) chain.close();
  const auto paths_after = [&](std::uint32_t last_came) {
    Client client = Client::open(encode(genesis));
    client.refresh(Mirror(chain, {last_came}), genesis.first_close + days{last_came});
    Mirror mirror = Mirror(chain, {11}).with_only_bundles();
    mirror.last_handover = {mirror.handovers.at(4)};
    client.refresh(mirror, genesis.first_close + days{11});
    return *mirror.asked;
  };
  for (const std::uint32_t epoch : {1, 4, 7}) {
    EXPECT_THAT(paths_after(epoch),
                ElementsAre(HasSubstr("/refresh/"), "/v1/epochs/latest/update", "/v1/epochs/latest/handover",
                            "/v1/handovers", "/v1/epochs/latest/bundle"));
  }
}

}  // namespace
}  // namespace client_test
}  // namespace driftway::testing
