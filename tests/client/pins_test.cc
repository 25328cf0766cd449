// A checkpoint of two years ago renews itself from its pins, and from nothing else.
#include <gmock/gmock.h>

#include "client/refresh.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace pins_test {
namespace {

using namespace std::chrono_literals;
using client::Client;
using client::Pins;
using client::SignedCheckpoint;
using ::testing::HasSubstr;

class PinsTest : public ::testing::Test {
 protected:
  PinsTest() {
    for (int epoch = 0; epoch < 8; ++epoch) chain.close();
    old.in_office_at -= std::chrono::days{730};
    old.mirrors = {{parse_addresses("10.0.0.1"), 80}};
    Client current = Client::open(encode(chain.network->genesis));
    current.refresh(Mirror(chain, {7}), now);
    fresh = current.checkpoint();
    fresh.mirrors = old.mirrors;
    // The forger has the first committee's keys, and gives itself another beacon, and so other successors.
    for (Random random({}, "forger"); forged.context->epoch() < Epoch{8};) {
      Body body = forged.body();
      body[Section::kDealings].front() =
          forged.sign(forged.seat_key(0), Purpose::kDealing, 0, deal(forged.context->sharing, {0}, random));
      forged.close(std::move(body));
    }
  }

  std::string outcome(const Pins& pins) {
    client = Client::open(Client(old, pins).saved());
    client::BlockingTransport transport([&](const std::string& source, const std::string& path) {
      asked.push_back(path);
      if (source.contains("gone")) throw Error("it is gone");
      if (path.empty()) return published.at(source);
      return Mirror(source.contains("forges") ? forged : chain, {7})(path);
    });
    try {
      Random random({}, "test");
      client::refresh(*client, random, transport, now);
      return fmt::format("epoch {}", client->verdict(now).epoch.value);
    } catch (const client::Failure& failure) {
      const bool blames_clock = std::string_view(failure.what()).contains("clock");
      EXPECT_EQ(failure.cause, blames_clock ? client::Cause::kWrongClock : client::Cause::kCheckpointTooOld);
      EXPECT_EQ(client->saved(), Client(old, pins).saved());
      return failure.what();
    }
  }

  Chain chain{small_genesis(30, 4)};
  Chain forged{small_genesis(30, 4)};
  WallTime now = chain.network->genesis.first_close + 7h + 30s;
  client::Checkpoint old = client::Checkpoint::of(*chain.network);
  client::Checkpoint fresh;
  std::map<std::string, Bytes> published;
  std::vector<std::string> asked;
  std::optional<Client> client;
};

TEST_F(PinsTest, HandoversFromMirrorsNeverRenewIt) {
  EXPECT_THAT(outcome({}), HasSubstr("over 30 days old"));
  EXPECT_THAT(outcome({.mirrors = {"https://a.test", "https://b.test", "https://c.test"}}),
              HasSubstr("over 30 days old"));
}

TEST_F(PinsTest, OverHalfOfItsHostsDo) {
  now += 4h;  // No verdict of the first committees is valid, so later hosts go on from where the first has led.
  EXPECT_EQ(outcome({.renew_from = {"https://a.test"}}), "epoch 7");
  EXPECT_EQ(outcome({.renew_from = {"https://gone.test", "https://a.test", "https://b.test"}}), "epoch 7");
  EXPECT_THAT(outcome({.renew_from = {"https://a.test", "https://b.test", "https://forges.test"}}),
              HasSubstr("different committees"));
  EXPECT_THAT(outcome({.renew_from = {"https://gone.test", "https://forges.test"}}), HasSubstr("over half of its 2"));
  EXPECT_THAT(outcome({.renew_from = {"https://forges.test", "https://forges.example", "https://a.test"}}),
              HasSubstr("different committees"));
}

TEST_F(PinsTest, NoHandoverIsDownloadedWhileTooFewHostsAnswer) {
  EXPECT_THAT(outcome({.renew_from = {"https://a.test", "https://gone.test", "https://gone.example"}}),
              HasSubstr("it is gone"));
  EXPECT_THAT(asked, ::testing::Each(::testing::EndsWith("/statement")));
}

TEST_F(PinsTest, OrWhatAPinnedKeyHasSignedLately) {
  const auto with = [&](const SignedCheckpoint& file) {
    published["http://vendor.test/x"] = encode(file);
    return outcome({.renew_from = {"http://gone.test/x", "http://vendor.test/x"},
                    .renew_keys = {key_of(100).public_key(), key_of(101).public_key()}});
  };
  const auto changed = [&](auto change) {
    client::Checkpoint other = fresh;
    change(other);
    return SignedCheckpoint::of(other, key_of(101));
  };
  EXPECT_EQ(with(SignedCheckpoint::of(fresh, key_of(101))), "epoch 7");
  EXPECT_THAT(with(SignedCheckpoint::of(fresh, key_of(0))), HasSubstr("not pinned"));
  SignedCheckpoint altered = SignedCheckpoint::of(fresh, key_of(101));
  altered.checkpoint.committee[0] = key_of(200).public_key();
  EXPECT_THAT(with(altered), HasSubstr("signature"));
  EXPECT_THAT(with(changed([](auto& each) { each.in_office_at -= std::chrono::days{31}; })),
              HasSubstr("too old to trust"));
  EXPECT_THAT(with(changed([](auto& each) { each.in_office_at += 1h; })), HasSubstr("clock"));
  EXPECT_THAT(with(changed([](auto& each) { each.committee.resize(300'000); })), HasSubstr("longer than"));
  EXPECT_THAT(with(changed([](auto& each) { each.network = {}; })), HasSubstr("another network"));
}

TEST_F(PinsTest, TheStateServesTheNextRunAndNeverBringsPinsOfItsOwn) {
  const Pins pins{.mirrors = {"https://m.test/audit"}, .renew_from = {"https://a.test"}};
  outcome(pins);
  EXPECT_EQ(Client::open(client->saved()).pins(), pins);
  EXPECT_FALSE(client->descends_from(old));  // So runs of that checkpoint without these pins do not take it over.
  Client next(old, {.renew_from = {"https://b.test"}});
  next.resume(Client::open(client->saved()), now);
  EXPECT_EQ(next.verdict(now).epoch, Epoch{7});
  EXPECT_EQ(next.pins(), Pins{.renew_from = {"https://b.test"}});

  Bytes damaged = client->saved();
  damaged[text_of(damaged).find("a.test")] = 'x';
  EXPECT_THROW(Client::open(damaged), Invalid);
}

TEST_F(PinsTest, AreRefusedIfAnybodyOnThePathCouldPoseAsOne) {
  for (const char* url :
       {"http://a.test", "a.test", "https://", "https://user:secret@a.test", "https://a.test/?x", "https://a b"}) {
    EXPECT_THROW(Client(old, {.renew_from = {url}}), Invalid) << url;
    EXPECT_THROW(Client(old, {.mirrors = {url}}), Invalid) << url;
  }
  EXPECT_THROW(Client(old, {.renew_from = {"https://a.test", "https://a.test"}}), Invalid);
  EXPECT_THROW(Client(old, {.renew_keys = {key_of(1).public_key()}}), Invalid);
}

TEST_F(PinsTest, ABrowserAsksOnlyPinnedMirrorsAndOthersAskThoseAfterAFew) {
  for (int block = 1; block < 20; ++block)
    fresh.mirrors.push_back({parse_addresses(fmt::format("10.0.{}.1", block)), 80});
  const Client pinned(fresh, {.mirrors = {"https://m.test"}});
  Random random({}, "test");
  const client::RefreshOptions browser{.is_https_only = true};
  EXPECT_EQ(browser.sources_for(pinned, random), pinned.pins().mirrors);
  EXPECT_EQ(client::RefreshOptions().sources_for(pinned, random).at(6), "https://m.test");
  EXPECT_THROW(browser.sources_for(Client(fresh), random), client::Failure);
}

}  // namespace
}  // namespace pins_test
}  // namespace driftway::testing
