#include "lab/cluster/plan.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "lab/cluster/json_file.h"

namespace driftway::lab {
namespace plan_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PlanFiles : public testing::Test {
 protected:
  ~PlanFiles() override { std::filesystem::remove(file); }

  std::vector<std::string> addresses(std::string_view content) const {
    write_file_atomically(file, content);
    return read_addresses(file);
  }

  Plan edited(const char* patch) const {
    write_plan(file, {.relays = 50, .colluders = 0.15, .settings = {{"a", "b"}}, .addresses = {"127.0.0.1"}});
    auto plan = read_json<nlohmann::json>(file);
    plan.merge_patch(nlohmann::json::parse(patch));
    write_json(file, plan);
    return read_plan(file);
  }

  const std::filesystem::path file = std::filesystem::temp_directory_path() / fmt::format("plan-test-{}", getpid());
};

TEST_F(PlanFiles, NoAddressIsDropped) {
  for (const std::string_view content : {"127.0.0.1\n127.0.0.2\n", "127.0.0.1\r127.0.0.2\r",
                                         "\ufeff127.0.0.1\u00a0\r\n\r\n# 127.0.0.3\r\n 127.0.0.2 # spare"}) {
    EXPECT_THAT(addresses(content), ElementsAre("127.0.0.1", "127.0.0.2")) << content;
  }
  EXPECT_THAT([&] { addresses("127.0.0.1\n127.0.0.2 127.0.0.3\n"); },
              ThrowsMessage<Error>(HasSubstr("line 2: \"127.0.0.2 127.0.0.3\" is not an IP address")));
}

TEST_F(PlanFiles, OneOfTheLastReleaseHasOneAddressANode) {
  EXPECT_TRUE(edited(R"({"more_addresses": null})").more_addresses.empty());
}

TEST_F(PlanFiles, OneOfTheLastReleaseHasNoMuteColluders) {
  EXPECT_FALSE(edited(R"({"faults": {"mute": null}})").faults.mute);
}

// With every key that 6fb40cba writes and no other, so that no new key can be required of it.
TEST_F(PlanFiles, OneThatTheLastReleaseWroteIsRead) {
  write_file_atomically(file, R"(
    {"addresses": ["127.169.117.1", "127.169.117.2"], "calibration_seconds": 20, "colluders": 0.15,
    "deadline_seconds": 20, "downloads": 0, "epoch_seconds": 16, "epochs": 10000, "family": "spread", "faults":
    {"down_seconds": 10.0, "evade": false, "from_epoch": 0, "kill_at": [], "kill_share": 0.1, "mute": false,
    "stall": false, "stalling_third": false, "two_reports": false, "wrong_clocks": 0.0}, "first_close_ms":
    1799521876000, "first_port": 7000, "least_verified": 0.3, "lines": {"busy_share": 0.0, "mbit": 100.0,
    "relays_per_line": 100, "slow_mbit": 10.0, "slow_share": 0.1}, "lone_relays": 0, "lone_seats": 0, "mesh":
    {"hosts": "", "rtts": ""}, "more_addresses": [], "most_accepted": 0.3, "most_changes": 128, "relays": 240,
    "seats": 64, "seed": 1, "settings": {"share": "1"}, "spare_addresses": [], "term_epochs": 3, "uneven": false,
    "warm_up_seconds": 10, "worker_threads": 2})");
  const Plan plan = read_plan(file);
  EXPECT_EQ(plan.relays, 240);
  EXPECT_FALSE(plan.faults.lying_seats);
}

TEST_F(PlanFiles, AnEditIsTakenAsItStandsOrNamed) {
  const Plan plan = edited(R"({"relays": 60.0, "lines": {"mbit": 5}, "faults": {"kill_at": [1, 0.5]}})");
  EXPECT_EQ(plan.relays, 60);
  EXPECT_EQ(plan.lines.mbit, 5);
  EXPECT_THAT(plan.faults.kill_at, ElementsAre(1, 0.5));
  for (const auto& mistake : std::vector<std::pair<const char*, const char*>>{
           {R"({"relays": -1})", R"("/relays" is out of range)"},
           {R"({"epochs": 2.5})", R"("/epochs" is out of range, or not a whole number)"},
           {R"({"first_port": 70000})", R"("/first_port" is out of range)"},
           {R"({"relays": "60"})", R"("/relays" must be of type number)"},
           {R"({"stall": true})", R"("/stall" is not a key of a plan)"},
           {R"({"faults": {"stall": null}})", R"("/faults/stall" is missing)"}}) {
    EXPECT_THAT([&] { edited(mistake.first); }, ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace plan_test
}  // namespace driftway::lab
