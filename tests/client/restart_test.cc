// A client follows a restart with no new checkpoint, and only a true one.
#include <gmock/gmock.h>

#include "client/past_committees.h"
#include "client/refresh.h"
#include "client/renewal.h"
#include "tests/client/mirror.h"
#include "tests/support/known_bug.h"

namespace driftway::testing {
namespace restart_test {
namespace {

using namespace std::chrono_literals;
using client::Client;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Terms have three epochs.
struct Log {
  explicit Log(std::uint32_t sealed) {
    while (chain.context->epoch().value < sealed) chain.close();
  }

  static Genesis genesis() {
    Genesis made = small_genesis(20, 7);
    made.term_epochs = 3;
    return made;
  }

  Epoch last() const { return chain.context->epoch() - 1; }
  Mirror mirror() const { return {chain, last()}; }
  WallTime now() const { return chain.archive.load<Seal>(Table::kSeal, last())->statement.closed_at + 30s; }

  Client client() const {
    Client made = Client::open(encode(chain.network->genesis));
    made.refresh(mirror(), now());
    return Client::open(made.saved());
  }

  // The old committee seals one more epoch, unseen by the others. Returns a client that saw it.
  Client orphan() {
    const std::shared_ptr<const Context> before = chain.context;
    chain.close();
    Client witness = client();
    chain.context = before;
    chain.archive.commit(std::array{write_of(Table::kHead, {}, Head{chain.network->id, before->epoch()})});
    return witness;
  }

  Epoch restart(int epochs_after = 2) {
    const Epoch first = chain.restart().restart.record.first_epoch();
    while (epochs_after-- > 0) chain.close();
    return first;
  }

  Chain chain{genesis()};
};

TEST(ClientRestart, IsFollowedFromAnyPlaceInATermAndFromAnOrphan) {
  for (const std::uint32_t stalled : {5, 6, 7}) {
    for (const int epochs_after : {2, 5}) {
      Log log(stalled);
      std::vector clients{Client::open(encode(log.chain.network->genesis)), log.client(), log.orphan()};
      client::Checkpoint discreet = clients[0].checkpoint();
      discreet.epoch_length = 8h;  // A page of handovers outlasts its trust, so it asks as all clients do.
      clients.emplace_back(discreet);
      const Epoch first = log.restart(epochs_after);
      for (Client& client : clients) {
        client.refresh(log.mirror(), log.now());
        const Client saved = Client::open(client.saved());
        EXPECT_EQ(saved.verdict(log.now()).epoch, log.last()) << stalled;
        EXPECT_EQ(saved.restarted_at(), first);
      }
    }
  }
}

TEST(ClientRestart, IsToldOnceAndTheOldSideCannotRollItBack) {
  Log log(6);
  Client client = log.client();
  const Mirror old_side = log.mirror();
  log.restart(0);  // Its committee never seals.
  const Epoch first = log.restart();
  std::vector<std::string> notices;
  const client::RefreshOptions options{.sources = {"old", "new"},
                                       .notice = [&](const std::string& text) { notices.push_back(text); }};
  const auto refresh = [&] {
    client::BlockingTransport transport([&](const std::string& source, const std::string& path) {
      return source == "old" ? old_side(path) : log.mirror()(path);
    });
    Random random({}, "test");
    notices.clear();
    client::Refresh(client, options, random, transport, [&] { return log.now(); }).errands().finish();
    EXPECT_EQ(client.verdict(log.now()).epoch, log.last());
  };
  refresh();
  EXPECT_THAT(notices, Contains(HasSubstr(fmt::format("replaced a stalled committee, from epoch {}", first.value))));
  log.chain.close();
  refresh();
  EXPECT_THAT(notices, ::testing::ElementsAre(HasSubstr("already held")));
}

TEST(ClientRestart, IsKeptInAStateThatALaterCheckpointsClientShares) {
  Log log(6);
  Client holds_orphan = log.orphan();
  log.restart();
  const Client crossed = log.client();
  while (log.last() < crossed.checkpoint().term_start + 60) log.chain.close();
  Client newcomer(crossed.checkpoint());
  newcomer.refresh(log.mirror(), log.now());
  newcomer.resume(log.client(), log.now());
  EXPECT_EQ(newcomer.restarted_at(), crossed.restarted_at());
  holds_orphan.resume(Client::open(newcomer.saved()), log.now());
  EXPECT_EQ(holds_orphan.verdict(log.now()).epoch, log.last());
}

// At 9,000 relays the page has about 620 KB, and the whole table 676 KB.
TEST(ClientRestart, CostsAnHourlyClientOnlyItsProofAndTheChanges) {
  Log log(5);
  Client client = log.client();
  log.restart();
  const Mirror mirror = log.mirror();
  client.refresh(mirror, log.now());
  const auto is_large = [](const std::string& path) {
    return path.starts_with("/v1/handovers") || path.ends_with("/refresh/new");
  };
  KNOWN_BUG("a-restart-costs-clients-a-first-download", std::ranges::none_of(*mirror.asked, is_large));
}

TEST(ClientRestart, TwoInARowAreFollowed) {
  Log log(5);
  Client client = log.client();
  log.restart(4);
  const Epoch second = log.restart();
  client.refresh(log.mirror(), log.now());
  EXPECT_EQ(client.restarted_at(), second);
}

// As with the default terms of a day, it asks for what any client may need. The restarts skip over a page of terms.
TEST(ClientRestart, ManyAreFollowedByAClientThatAsksAsAllDo) {
  Log log(5);
  client::Checkpoint start = client::Checkpoint::of(*log.chain.network);
  start.epoch_length = 8h;
  Epoch last_restart;
  for (int restarts = 0; restarts < 20; ++restarts) last_restart = log.restart();
  ASSERT_GT(last_restart.value, (kHandoversAPage + 3) * start.term_epochs);
  Client client(start);
  client.refresh(log.mirror(), log.now());
  EXPECT_EQ(client.restarted_at(), last_restart);
}

TEST(ClientRestart, IsRefusedWithoutAQuorumOrWithOtherSeats) {
  for (const bool has_quorum : {false, true}) {
    Log log(5);
    Client client = log.client();
    const Bytes before = client.saved();
    log.chain.restart(has_quorum ? 12 : 11);
    log.chain.close();
    log.chain.close();
    Mirror liar = log.mirror();
    if (has_quorum) liar.restarts.begin()->second.restart.record.attempts.back().draw ^= 1;
    EXPECT_THAT([&] { client.refresh(liar, log.now()); },
                ThrowsMessage<Invalid>(HasSubstr(has_quorum ? "signature" : "60%")));
    EXPECT_EQ(client.saved(), before);
  }
}

// Whoever has an old committee's keys can seal a base with any electorate.
TEST(ClientRestart, NeverRestsOnACommitteeThatTheClientHasLeftBehind) {
  for (const std::uint32_t base : {4, 5}) {
    Log forged(base + 1);
    forged.restart(0);
    forged.restart();
    Client client = Log(8).client();  // It holds epoch 7, the second of its term.
    Mirror liar = forged.mirror();
    EXPECT_THROW(client.refresh(liar, forged.now()), Error);
    liar.gaps.all.back().record.base = {6};
    EXPECT_THAT([&] { client.refresh(liar, forged.now()); }, ThrowsMessage<Invalid>(HasSubstr("another term")));
    liar.restarts.rbegin()->second.restart.record.base = liar.restarts.begin()->second.restart.record.base = {6};
    EXPECT_THAT([&] { client.refresh(liar, forged.now()); }, ThrowsMessage<Invalid>(HasSubstr("not trusted")));
  }
}

TEST(ClientRestart, AMadeUpOneDoesNotTellItsMirrorWhenTheClientLastCame) {
  Log log(5);
  log.restart();
  Mirror liar = log.mirror();
  liar.handovers.clear();
  liar.gaps.all.clear();
  for (auto& [step, file] : liar.refresh_files) {
    file.handovers.clear();
    file.seal.statement.epoch = {100};
  }
  for (std::uint32_t base = 0; base < 30; base += 3) {
    liar.gaps.add({{base}, {}, {{{base + 3}}}});
    liar.restarts[std::to_string(base + 3)] = {};
  }
  std::set<std::set<std::string>> asked;
  for (std::uint32_t term = 0; term < 30; term += 3) {
    client::Checkpoint start = client::Checkpoint::of(*log.chain.network);
    start.term_start = {term};
    start.epoch_length = 8h;  // So a page of handovers outlasts its trust.
    liar.asked->clear();
    EXPECT_THROW(Client(start).refresh(liar, log.now()), Error);
    asked.emplace(liar.asked->begin(), liar.asked->end());
  }
  EXPECT_THAT(asked, ::testing::ElementsAre(Contains("/v1/restarts/30")));
}

TEST(ClientRestart, ACheckpointThatIsMadeFromAnOrphanStillLeadsOn) {
  Log log(6);
  const std::shared_ptr<const Context> before = log.chain.context;
  log.chain.close();
  const Mirror old_side = log.mirror();
  client::BlockingTransport transport([&](const std::string&, const std::string& path) { return old_side(path); });
  client::Errands errands(transport);
  std::optional<Client> client;
  client::ask_for_checkpoint(errands, "old", client::Checkpoint::of(*log.chain.network), {}, log.now() + 48h,
                             client::Need::kThisNode,
                             [&](const client::Shown& shown) { client.emplace(client::agreed_by({&shown, 1})); });
  errands.finish();
  log.chain.context = before;
  log.chain.archive.commit(std::array{write_of(Table::kHead, {}, Head{log.chain.network->id, before->epoch()})});
  log.restart();
  client.value().refresh(log.mirror(), log.now());
  EXPECT_EQ(client->verdict(log.now()).epoch, log.last());
}

// As renewal by pins and `checkpoint` take it.
TEST(ClientRestart, TheCheckpointOfAStateThatHoldsAnOrphanLeadsOn) {
  Log log(6);
  client::Checkpoint start = log.orphan().checkpoint();
  const Epoch first = log.restart();
  client::follow_to(start, log.last(), log.mirror());
  EXPECT_EQ(start.term_start, first);
}

TEST(ClientRestart, LookingBackGoesOnFromASavedCommitteeThatWasPassedOver) {
  Log log(6);
  const Epoch first = log.restart();
  const client::Source source = [&, mirror = log.mirror()](const std::string& path) {
    return path == "/v1/genesis" ? encode(log.chain.network->genesis) : mirror(path);
  };
  client::PastCommittees earlier(log.chain.network->id);
  earlier.of({6}, source);
  client::PastCommittees resumed(log.chain.network->id, Client::open(Client(earlier.latest()).saved()).checkpoint());
  EXPECT_EQ(resumed.of(log.last(), source).term_start, first);
}

}  // namespace
}  // namespace restart_test
}  // namespace driftway::testing
