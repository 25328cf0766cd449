#include <driftway_audit.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "base/clock.h"
#include "files/whole_file.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace {

using ::testing::HasSubstr;

struct Transport {
  Mirror mirror;
  Bytes file;
};

int download(void* user, const char* source, const char* path, driftway_bytes* file) {
  auto& transport = *static_cast<Transport*>(user);
  if (std::string_view(source) == "down") return 1;
  std::string asked = path;
  if (std::string_view(source) == "behind") {
    if (asked.contains("/latest/")) return 1;
    boost::replace_first(asked, "/held/", "/latest/");
  }
  transport.file = transport.mirror(asked);
  *file = {transport.file.data(), transport.file.size()};
  return 0;
}

void collect(void* user, const driftway_relay* relay) {
  static_cast<std::vector<std::string>*>(user)->emplace_back(relay->id);
}

TEST(CInterface, GetsWhatAMirrorHoldsThoughTheCallersTransportGivesNoCause) {
  Chain chain(small_genesis(30, 4));
  for (int epoch = 0; epoch < 4; ++epoch) chain.close();
  Transport transport{{chain, {3}}};
  const std::int64_t now = transport.mirror.bundle.seal.statement.closed_at.time_since_epoch() / Seconds{1};
  const std::unique_ptr<driftway_client, void (*)(driftway_client*)> client(driftway_new(), driftway_free);
  const std::array sources{"down", "behind"};
  const Bytes genesis = encode(chain.network->genesis);
  ASSERT_EQ(driftway_load(client.get(), {genesis.data(), genesis.size()}), 0);
  EXPECT_EQ(driftway_refresh(client.get(), sources.data(), 2, download, &transport, now), 0);
  EXPECT_EQ(driftway_add_diagnostics(client.get(), sources.data(), 2, download, &transport), 0);
}

TEST(CInterface, RefreshesThroughTheCallersTransportAndSelects) {
  Genesis founding = small_genesis(30, 4);
  founding.founders[0].entry.description.mirror_port = 7401;
  Chain chain(founding);
  for (int epoch = 0; epoch < 4; ++epoch) chain.close();
  Transport transport{{chain, {3}}};
  const std::int64_t now = transport.mirror.bundle.seal.statement.closed_at.time_since_epoch() / Seconds{1};
  const std::unique_ptr<driftway_client, void (*)(driftway_client*)> owner(driftway_new(), driftway_free);
  driftway_client* client = owner.get();
  const std::array sources{"down", "up"};
  const Bytes genesis = encode(chain.network->genesis);

  EXPECT_EQ(driftway_load(client, {genesis.data(), 10}), DRIFTWAY_BAD_FILE);
  ASSERT_EQ(driftway_load(client, {genesis.data(), genesis.size()}), 0);
  EXPECT_EQ(driftway_refresh(client, sources.data(), 1, download, &transport, now + 40 * 86'400),
            DRIFTWAY_CHECKPOINT_TOO_OLD);
  EXPECT_EQ(driftway_refresh(client, sources.data(), 1, download, &transport, now), DRIFTWAY_NO_VERDICT);
  EXPECT_THAT(driftway_error(client), HasSubstr("down: cannot get"));
  ASSERT_EQ(driftway_refresh(client, sources.data(), 2, download, &transport, now), 0) << driftway_error(client);

  ASSERT_EQ(driftway_load(client, {genesis.data(), genesis.size()}), 0);
  ASSERT_EQ(driftway_refresh_from_mirrors(client, download, &transport, now), 0) << driftway_error(client);
  std::int64_t next = 0;
  ASSERT_EQ(driftway_next_refresh(client, now, &next), 0);
  EXPECT_EQ((next - now) / 3600, 1);
  EXPECT_NE(driftway_set_proxy(client, ""), 0);

  driftway_bytes state{};
  ASSERT_EQ(driftway_save(client, &state), 0);
  const Bytes copy(state.data, state.data + state.size);
  state.data = copy.data();
  ASSERT_EQ(driftway_load(client, state), 0);
  ASSERT_EQ(driftway_load(client, {genesis.data(), genesis.size()}), 0);
  EXPECT_NE(driftway_resume(client, {state.data, 10}, now), 0);
  ASSERT_EQ(driftway_resume(client, state, now), 0);
  driftway_summary summary{};
  ASSERT_EQ(driftway_summarize(client, now, &summary), 0);
  EXPECT_EQ(summary.epoch, 3U);

  std::vector<std::string> ids;
  driftway_filter filter{.countries = "IS,DE", .include_unverified = 1};
  EXPECT_EQ(driftway_select(client, &filter, now, collect, &ids), 0);
  EXPECT_EQ(ids.size(), 30U);
  EXPECT_EQ(driftway_select(client, &filter, summary.valid_until + 1, collect, &ids), DRIFTWAY_EXPIRED);
  EXPECT_EQ(driftway_select(client, &filter, now - 3600, collect, &ids), DRIFTWAY_WRONG_CLOCK);
  filter.countries = "SG";
  EXPECT_EQ(driftway_select(client, &filter, now, collect, &ids), DRIFTWAY_TOO_FEW_RELAYS);
  EXPECT_THAT(driftway_error(client), HasSubstr("country leaves no relay"));
  filter = {.countries = "@eea", .excluded_countries = "@eea", .include_unverified = 1};
  EXPECT_EQ(driftway_select_any_evidence(client, &filter, now, collect, &ids), DRIFTWAY_TOO_FEW_RELAYS);
  EXPECT_THAT(driftway_error(client), HasSubstr("not_in leaves no relay"));
  filter.countries = "UK";
  EXPECT_NE(driftway_select(client, &filter, now, collect, &ids), 0);
  EXPECT_THAT(driftway_error(client), HasSubstr("GB"));
  for (const char* odd : {"", ",", "IS,", " ", "IS DE", "EU"}) {
    for (const driftway_filter loose : {driftway_filter{.countries = odd}, {.excluded_countries = odd}}) {
      EXPECT_EQ(driftway_select(client, &loose, now, collect, &ids), DRIFTWAY_BAD_ARGUMENT) << odd;
      EXPECT_NE(driftway_select_any_evidence(client, &loose, now, collect, &ids), 0) << odd;
    }
  }
  EXPECT_EQ(ids.size(), 30U);

  const auto has_scores = [&] {
    const driftway_filter all{.include_unverified = 1};
    double score = 0;
    const auto keep = [](void* kept, const driftway_relay* relay) { *static_cast<double*>(kept) = relay->score; };
    EXPECT_EQ(driftway_select(client, &all, now, keep, &score), 0);
    return !std::isnan(score);
  };
  EXPECT_NE(driftway_add_diagnostics(client, sources.data(), 1, download, &transport), 0);
  EXPECT_FALSE(has_scores());
  EXPECT_EQ(driftway_add_diagnostics(client, sources.data(), 2, download, &transport), 0);
  EXPECT_EQ(driftway_add_diagnostics(client, nullptr, 0, download, &transport), 0);
  EXPECT_TRUE(has_scores());
  ASSERT_EQ(driftway_refresh(client, sources.data(), 2, download, &transport, now), 0);
  EXPECT_FALSE(has_scores());
}

TEST(CInterface, FollowsThroughTheCallersTransportAndGivesChoicesThatOutliveTheFollower) {
  Genesis genesis = small_genesis(30, 4);
  genesis.first_close = std::chrono::floor<Seconds>(SystemClock().now().wall) - std::chrono::hours{3};
  Chain chain(genesis);
  for (int epoch = 0; epoch < 4; ++epoch) chain.close();
  Transport transport{{chain, {3}}};
  const std::string checkpoint = fmt::format("{}/capi-{}", ::testing::TempDir(), getpid());
  write_file_atomically(checkpoint, text_of(encode(genesis)));
  const auto settings = std::to_array<driftway_setting>(
      {{"checkpoint", checkpoint.c_str()}, {"no_state", "1"}, {"from", "down"}, {"from", "up"}, {"proxy", "tor:9050"}});

  driftway_follower* follower = nullptr;
  EXPECT_EQ(driftway_follow(settings.data(), 5, download, &transport, &follower), DRIFTWAY_BAD_ARGUMENT);
  ASSERT_EQ(driftway_follow(settings.data(), 4, download, &transport, &follower), DRIFTWAY_OK) << driftway_last_error();
  std::filesystem::remove(checkpoint);
  std::uint64_t seen = 0;
  EXPECT_EQ(driftway_wait(follower, &seen, -1), DRIFTWAY_OK);
  EXPECT_EQ(driftway_wait(follower, &seen, 0), DRIFTWAY_TIMED_OUT);
  EXPECT_EQ(driftway_check_refresh(follower), DRIFTWAY_OK) << driftway_last_error();
  driftway_cancel(follower);
  EXPECT_EQ(driftway_wait(follower, &seen, -1), DRIFTWAY_CANCELLED);
  const driftway_snapshot* snapshot = nullptr;
  ASSERT_EQ(driftway_take_snapshot(follower, &snapshot), DRIFTWAY_OK);
  driftway_follower_free(follower);
  EXPECT_EQ(snapshot->summary.epoch, 3U);

  const auto filter = std::to_array<driftway_setting>({{"all", "1"}, {"least_count", "31"}});
  const driftway_choice* choice = nullptr;
  EXPECT_EQ(driftway_choose(snapshot, filter.data(), 2, &choice), DRIFTWAY_TOO_FEW_RELAYS);
  EXPECT_EQ(choice, nullptr);
  ASSERT_EQ(driftway_choose(snapshot, filter.data(), 1, &choice), DRIFTWAY_OK);
  driftway_snapshot_free(snapshot);
  std::vector<std::string> ids;
  EXPECT_EQ(driftway_visit_choice(choice, 1, 30, collect, &ids), DRIFTWAY_BAD_ARGUMENT);
  EXPECT_EQ(driftway_visit_choice(choice, 1, 29, collect, &ids), DRIFTWAY_OK);
  EXPECT_EQ(ids.size(), 29U);
  driftway_choice_free(choice);
}

// Programs that are already built pass this filter, and read these fields.
static_assert(sizeof(driftway_filter) == 2 * sizeof(char*) + 8);
static_assert(offsetof(driftway_relay, margin) == 6 * sizeof(char*) + 40);

}  // namespace
}  // namespace driftway::testing
