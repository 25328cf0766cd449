#include <gmock/gmock.h>
#include <unistd.h>

#include <future>

#include "audit/pairs.h"
#include "files/whole_file.h"
#include "study/files.h"
#include "study/model_csv.h"
#include "study/round_trips.h"
#include "study/state.h"

namespace driftway {
namespace study_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Study : public testing::Test {
 protected:
  Study() { create_directories(folder); }
  ~Study() override { remove_all(folder); }

  std::filesystem::path file(std::string_view content) const {
    write_file_atomically(folder / "file.csv", content);
    return folder / "file.csv";
  }
  StudyRoster roster(std::string_view rows) const {
    return read_study_roster(file(fmt::format("id,country,lat,lon\n{}", rows)), notice);
  }
  std::vector<LatencySample> samples(std::string_view rows) const {
    const StudyRoster three = roster("a,DE,50,8\nb,DE,50,8\nc,DE,50,8\n");
    return read_round_trips(file(fmt::format("from,to,rtt_ms\n{}", rows)), three, notice);
  }

  std::filesystem::path folder = testing::TempDir() + fmt::format("driftway-study-{}", getpid());
  std::vector<std::string> notices;
  Notice notice = [this](std::string_view message) { notices.emplace_back(message); };
};

TEST_F(Study, AVerdictsEstimatesAreNotTakenForClaims) {
  const auto claims = [&](const std::string& text) { return read_study_roster(file(text), notice).claims; };
  const std::vector<Claim> iceland = roster("a,IS,64.1,-21.9\n").claims;
  for (const std::string country : {"claimed_country", "country"}) {
    EXPECT_EQ(claims("id," + country + ",claimed_lat,claimed_lon,status,lat,lon\na,IS,64.1,-21.9,rejected,50,8\n"),
              iceland);
  }
  for (const char* header : {"id,country,lat,lon,reason,score,radius_km", "id,country,lat,lon,claimed_lat,x,y"}) {
    EXPECT_THAT([&] { claims(fmt::format("{}\na,DE,50,8,1,1,1\n", header)); },
                ThrowsMessage<Error>(HasSubstr("looks like a verdict")));
  }
  EXPECT_EQ(claims("id,country,lat,lon,status,radius_km\na,IS,64.1,-21.9,up,20\n"), iceland);
}

TEST_F(Study, SortsTheRosterAndKeepsABadClaimWithANotice) {
  EXPECT_THAT(roster("b,DE,8,50\na,DE,50,8\n").ids, ElementsAre("a", "b"));
  EXPECT_THAT(notices, ElementsAre(HasSubstr("line 2: the claim of \"b\" is refused")));
}

TEST_F(Study, SaysThatARowIsNoComment) {
  EXPECT_THAT(roster("a,DE,50,8\n#b,DE,50,8\n").ids, ElementsAre("#b", "a"));
  EXPECT_THAT(notices, ElementsAre(HasSubstr("line 3: \"#b\" is read as an id")));
}

TEST_F(Study, RefusesDuplicateIdsAndImpossibleRoundTrips) {
  EXPECT_THAT([&] { roster("a,DE,50,8\na,DE,50,8\n"); },
              ThrowsMessage<Error>(HasSubstr("line 3: duplicate id \"a\", which is also on line 2")));
  EXPECT_THAT([&] { roster(""); }, ThrowsMessage<Error>(HasSubstr("no rows")));
  for (const std::string_view time : {"0", "-1.5", "nan", "inf", ""}) {
    EXPECT_THAT([&] { samples(fmt::format("a,b,1\nb,a,{}\n", time)); },
                ThrowsMessage<Error>(HasSubstr("line 3: rtt_ms is")));
  }
}

TEST_F(Study, IgnoresAndCountsTheDiagonalOfAMesh) {
  const Schedule schedule = schedule_of(3, std::array<Pair, 1>{{{0, 1}}});
  EXPECT_THAT(measurements_of(schedule, samples("a,a,0.0\na,b,2\nb,b,\nc,c,NaN\n"), Missing::kNoAnswer, notice),
              ElementsAre(RoundTrip::of(Milliseconds{2}), RoundTrip{}));
  EXPECT_THAT(notices, ElementsAre(HasSubstr("a host times itself: 3")));
}

TEST_F(Study, KeepsEveryRowOfALongFileAndNamesTheFirstUnknownId) {
  std::string rows;
  for (int row = 1; row <= 1000; ++row) rows += fmt::format("{},{}\n", row % 300 == 0 ? "a,z" : "\"c\",b", row);
  const std::vector<LatencySample> read = samples(rows);
  ASSERT_EQ(read.size(), 997);
  EXPECT_TRUE(std::ranges::is_sorted(read, {}, &LatencySample::time));
  EXPECT_EQ(read.back().time, Milliseconds{1000});
  EXPECT_TRUE(std::ranges::all_of(read, [](const LatencySample& one) { return one.from == 2 && one.to == 1; }));
  EXPECT_THAT(notices, ElementsAre(HasSubstr("line 301: unknown id \"z\"; rows ignored for an unknown id: 3")));
}

TEST_F(Study, AMissingRowMeansNoAnswerOnlyFromARelayThatReported) {
  const Schedule schedule = schedule_of(3, std::array<Pair, 2>{{{0, 1}, {0, 2}}});
  const auto rows = samples("a,b,2\na,b,1\nb,c,1\nz,a,1\n");
  constexpr RoundTrip kSilent{RoundTrip::kNoAnswer};
  const RoundTrip least = RoundTrip::of(Milliseconds{1});
  EXPECT_THAT(measurements_of(schedule, rows, Missing::kNoAnswer, notice),
              ElementsAre(least, kSilent, RoundTrip{}, RoundTrip{}));
  EXPECT_THAT(notices, ElementsAre(HasSubstr("line 5: unknown id \"z\""), HasSubstr("unscheduled rows ignored: 1"),
                                   HasSubstr("repeat")));
  EXPECT_THAT(measurements_of(schedule, rows, Missing::kNotAsked, notice),
              ElementsAre(least, RoundTrip{}, RoundTrip{}, RoundTrip{}));
}

TEST_F(Study, SaysWhyNoRowWasUsed) {
  EXPECT_TRUE(samples("").empty());
  EXPECT_TRUE(samples("a,Zu\u0308rich,1\n").empty());
  EXPECT_THAT(notices, ElementsAre(HasSubstr("no rows"), HasSubstr("same letters differently")));
}

TEST_F(Study, StateFollowsIdsAndForgetsChangedClaims) {
  const StudyRoster founders = roster("a,DE,50,8\nb,DE,50,8\nc,DE,50,8\n");
  StudyState state = StudyState::load(folder / "new");
  EXPECT_EQ(state.after.subjects_of(founders)[0].standing, KeptStanding::of_founder());
  KeptStanding earned = KeptStanding::of_founder();
  earned.verified_since = Epoch{1};
  state.after.record(founders, {earned, earned, earned});
  state.save(folder / "new");

  state = StudyState::load(folder / "new");
  EXPECT_EQ(state.after.next_epoch(), Epoch{2});
  const std::vector<Auditee> subjects = state.after.subjects_of(roster("b,DE,50,8\nc,DE,51,8\nd,DE,50,8\n"));
  EXPECT_EQ(subjects[0].standing, earned);
  EXPECT_EQ(subjects[1].standing, KeptStanding{});
  EXPECT_EQ(subjects[2].standing, KeptStanding{});
}

TEST_F(Study, ADamagedStateIsNeverTakenForAFirstEpoch) {
  StudyState state;
  state.after.record(roster("a,DE,50,8\n"), {KeptStanding{}});
  state.save(folder);
  const std::string whole = read_file(folder / "state");
  for (std::size_t size = 0; size < whole.size(); size += 7) {
    std::string flipped = whole;
    flipped[size] ^= 1;
    for (const std::string& damaged : {whole.substr(0, size), flipped}) {
      write_file_atomically(folder / "state", damaged);
      EXPECT_THROW(StudyState::load(folder), Error);
    }
  }
}

TEST_F(Study, ARunGetsItsTurnThoughTheOneBeforeTakesTheFolderBack) {
  const std::filesystem::path study = std::filesystem::temp_directory_path() / fmt::format("study-turn-{}", getpid());
  std::optional<StudyLock> refused(std::in_place, study);
  std::future<void> sound = std::async(std::launch::async, [&] { const StudyLock lock(study); });
  const std::future_status while_held = sound.wait_for(Milliseconds{110});
  refused.reset();
  EXPECT_EQ(while_held, std::future_status::timeout);
  EXPECT_NO_THROW(sound.get());
}

TEST_F(Study, NoRunFailsBecauseAnotherTakesTheFolderBack) {
  const std::filesystem::path study = folder / "contended";
  std::vector<std::future<void>> runs(4);
  for (std::future<void>& run : runs) {
    run = std::async(std::launch::async, [&] {
      for (int turn = 0; turn < 300; ++turn) const StudyLock lock(study);
    });
  }
  for (std::future<void>& run : runs) EXPECT_NO_THROW(run.get());
}

TEST_F(Study, AModelSurvivesItsFile) {
  EXPECT_EQ(read_model(file(model_csv(LatencyModel::built_in()))), LatencyModel::built_in());
  EXPECT_THAT([&] { read_model(file("km,fastest_ms,typical_ms,slow_ms\n0,1,2,3\n50,1,1,3\n")); },
              ThrowsMessage<Error>(HasSubstr("file.csv: the latency model's knot at 50 km")));
}

TEST_F(Study, AFileThatCannotBeReadOrWrittenIsNamed) {
  EXPECT_THAT([&] { read_file(folder / "absent"); }, ThrowsMessage<Error>(HasSubstr("absent: No such file")));
  EXPECT_THAT([&] { read_file(folder); }, ThrowsMessage<Error>(HasSubstr("Is a directory")));
  EXPECT_THAT([&] { write_file_atomically(folder / "no/file", ""); }, ThrowsMessage<Error>(HasSubstr("no/file")));
}

}  // namespace
}  // namespace study_test
}  // namespace driftway
