// Signed editions, and what a node does with one.
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "directory/directory_watch.h"
#include "directory/source.h"
#include "files/patch.h"
#include "tests/support/fixtures.h"

namespace driftway::test {
namespace edition_test {
namespace {

using testing::HasSubstr;

constexpr WallTime kNoon{Seconds{1'800'000'000}};
constexpr NetworkId kNetwork{7};

SecretKey maintainer() { return SecretKey(KeySeed{1}); }

std::string plain_text(int relays) {
  Directory directory;
  for (int relay = 0; relay < relays; ++relay) {
    directory.by_id[fmt::format("r{}", relay)] = {{}, parse_addresses("192.0.2.123")};
  }
  return directory_text(directory);
}

std::string edition_text(int relays, WallTime at, NetworkId network = kNetwork, const SecretKey& key = maintainer()) {
  return signed_directory_text(plain_text(relays), {network, at, at + Seconds{60}}, key);
}

struct Following : testing::Test {
  DirectoryWatch start_on(std::string_view text) const {
    scratch.write("directory.csv", text);
    return {feed, {kNoon}};
  }
  std::size_t relays_after(DirectoryWatch& watch, std::string_view text) const {
    std::filesystem::rename(scratch.write("next.csv", text), feed.file);
    watch.poll({kNoon});
    watch.poll({kNoon});
    return watch.directory()->by_id.size();
  }

  Scratch scratch;
  DirectoryFeed feed{.file = scratch / "directory.csv",
                     .trust = {kNetwork, maintainer().public_key()},
                     .spare = scratch / "spare.csv"};
};

TEST_F(Following, AFreshEditionBoundsTheNext) {
  const std::string large = edition_text(5, kNoon + Seconds{1}) + std::string(9 << 20, '\n');
  DirectoryWatch watch = start_on(edition_text(4, kNoon));
  EXPECT_EQ(relays_after(watch, large), 4);
  EXPECT_THAT(watch.problem(), HasSubstr("is longer than"));
  watch.poll({kNoon + Seconds{61}});
  EXPECT_EQ(watch.directory()->by_id.size(), 5);
}

TEST_F(Following, AMaintainersKeyBuysNoLongerRowsOrCells) {
  DirectoryWatch watch = start_on(edition_text(4, kNoon));
  const std::string start = "r," + to_hex(PublicKey{}) + ",192.0.2.1";
  for (const auto& [row, cause] : {std::pair(start + std::string(20'000, ','), "over 16384 cells"),
                                   {start + std::string(2000, ' ') + "::1", "address: it is too long"},
                                   {std::string(2 << 20, 'r') + start, "the row is longer"}}) {
    const Edition next{kNetwork, kNoon + Seconds{1}, kNoon + Seconds{60}};
    EXPECT_EQ(relays_after(watch, signed_directory_text(plain_text(0) + row + "\n", next, maintainer())), 4);
    EXPECT_THAT(watch.problem(), HasSubstr(cause));
  }
}

TEST_F(Following, ASpareThatFailsForAMomentStillRefusesAnOlderEdition) {
  const auto sound = scratch.write("sound.csv", edition_text(4, kNoon));
  std::filesystem::create_symlink(feed.spare, feed.spare);
  const pid_t mender = fork();  // This suite may start no thread.
  if (mender == 0) {
    std::this_thread::sleep_for(Milliseconds{200});
    _exit(std::rename(sound.c_str(), feed.spare.c_str()));
  }
  EXPECT_EQ(start_on(edition_text(5, kNoon - Seconds{1})).directory()->by_id.size(), 4);
  waitpid(mender, nullptr, 0);
}

TEST_F(Following, ASpareStaysWithItsKeyWhenTheSettingsChange) {
  const std::array keys{SecretKey(KeySeed{1}), SecretKey(KeySeed{2}), SecretKey(KeySeed{3})};
  const auto source = [&](std::size_t maintainer) { return DirectorySource{.key = keys.at(maintainer).public_key()}; };
  const auto first = scratch.write("last-good-directory.csv", edition_text(1, kNoon, kNetwork, keys[0]));
  const auto second = scratch.write("last-good-directory-2.csv", edition_text(1, kNoon, kNetwork, keys[1]));
  EXPECT_THAT(spares_for(std::array{source(2), source(1), source(0)}, first.parent_path()),
              testing::ElementsAre(scratch / "last-good-directory-3.csv", second, first));
}

std::string marked_text(int relays) { return plain_text(relays) + "\n"; }

TEST_F(Following, NoCutOfAPlainFileBansARelayAlsoAfterARestart) {
  feed.trust.signer.reset();
  for (const std::string& whole :
       {plain_text(4), marked_text(4), marked_text(2) + plain_text(4).substr(plain_text(2).size())}) {
    for (std::size_t size = 0; size < whole.size(); ++size) {
      DirectoryWatch watch = start_on(whole);
      relays_after(watch, whole.substr(0, size));
      ASSERT_EQ(directory_text(*watch.directory()), plain_text(4)) << size;
      ASSERT_EQ(directory_text(*start_on(whole.substr(0, size)).directory()), plain_text(4)) << size;
    }
  }
}

TEST_F(Following, APlainFileBansIfItEndsAsItDidOrMarksItsEnd) {
  feed.trust.signer.reset();
  const auto rows = [](std::initializer_list<int> relays) {
    std::string text = plain_text(0);
    for (const int relay : relays) text += plain_text(relay + 1).substr(plain_text(relay).size());
    return text;
  };
  DirectoryWatch watch = start_on(plain_text(5));
  EXPECT_EQ(relays_after(watch, rows({4, 3, 2})), 5);
  EXPECT_THAT(watch.problem(), HasSubstr("end it with an empty line"));
  EXPECT_EQ(relays_after(watch, rows({0, 1, 4, 5})), 4);
  EXPECT_EQ(relays_after(watch, marked_text(2)), 2);
}

std::string without_first_row(int relays) { return plain_text(0) + plain_text(relays).substr(plain_text(1).size()); }

TEST_F(Following, AWriterThatHasMarkedItsEndMustDoSoToBan) {
  feed.trust.signer.reset();
  start_on(marked_text(5));
  DirectoryWatch watch = start_on(without_first_row(5));  // As if that row had been moved to the end, and cut off.
  EXPECT_EQ(watch.directory()->by_id.size(), 5);
  EXPECT_EQ(relays_after(watch, without_first_row(5) + "\r\n"), 4);
}

TEST_F(Following, AWriterThatNeverEndsItsLastLineCanBan) {
  feed.trust.signer.reset();
  const auto unended = [](const std::string& text) { return text.substr(0, text.size() - 1); };
  DirectoryWatch watch = start_on(unended(plain_text(4)));
  EXPECT_EQ(relays_after(watch, unended(without_first_row(4))), 3);
}

TEST_F(Following, NoCutOfAnEditionIsAShorterDirectoryEvenWithoutAKey) {
  feed.trust.signer.reset();
  DirectoryWatch watch = start_on(edition_text(3, kNoon));
  const std::string next = edition_text(4, kNoon + Seconds{1});
  for (std::size_t size = 0; size + 1 < next.size(); ++size) {
    ASSERT_EQ(relays_after(watch, next.substr(0, size)), 3) << size;
    ASSERT_NE(watch.problem(), "") << size;
  }
  EXPECT_EQ(relays_after(watch, next), 4);
  EXPECT_EQ(watch.problem(), "");
}

TEST_F(Following, RefusesWhatIsNotTheMaintainersNextEditionAlsoAfterARestart) {
  const WallTime later = kNoon + Seconds{1};
  std::string redated = edition_text(2, kNoon - Seconds{1});
  redated.replace(redated.find("T07:"), 4, "T08:");
  DirectoryWatch watch = start_on(edition_text(3, kNoon));
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {edition_text(2, kNoon - Seconds{1}), "older copy"},
           {edition_text(2, kNoon), "older copy"},
           {edition_text(2, later, NetworkId{8}), "another network"},
           {edition_text(2, later, kNetwork, SecretKey(KeySeed{2})), "is signed with key"},
           {edition_text(2, kNoon + Seconds{7200}), "in the future"},
           {edition_text(2, later) + "x," + std::string(64, '0') + ",::1\n", "was edited"},
           {redated, "signature is wrong"},
           {plain_text(2), "not a signed directory"}}) {
    EXPECT_EQ(relays_after(watch, text), 3) << cause;
    EXPECT_THAT(watch.problem(), HasSubstr(cause));
    const DirectoryWatch restarted = start_on(text);
    EXPECT_EQ(restarted.directory()->by_id.size(), 3) << cause;
    EXPECT_THAT(restarted.problem(), HasSubstr(cause));
  }
  EXPECT_EQ(relays_after(watch, edition_text(2, later)), 2);
}

TEST_F(Following, ACopyThatNoRosterCouldNeedIsRefused) {
  DirectoryWatch watch = start_on(edition_text(3, kNoon));
  EXPECT_EQ(relays_after(watch, edition_text(4, kNoon + Seconds{1}) + std::string(200 * kMostRelays, '\n')), 3);
  EXPECT_THAT(watch.problem(), HasSubstr("is longer than"));
}

TEST_F(Following, ANewKeyIsNotHeldToTheDatesOfTheOldOne) {
  start_on(edition_text(3, kNoon));
  const SecretKey successor(KeySeed{2});
  feed.trust.signer = successor.public_key();
  EXPECT_THROW(start_on(edition_text(3, kNoon)), Error);
  EXPECT_EQ(start_on(edition_text(2, kNoon - Seconds{9}, kNetwork, successor)).directory()->by_id.size(), 2);
}

TEST_F(Following, AnEditionOutlivesOtherLineEndsAndAByteOrderMark) {
  std::string saved = "\ufeff";
  for (const char letter : edition_text(3, kNoon)) saved += letter == '\n' ? " \r\n" : std::string(1, letter);
  EXPECT_EQ(start_on(saved).directory()->by_id.size(), 3);
}

TEST(Patch, ThatIsCutOrForAnotherEditionOrUnpacksToAHugeOneIsRefused) {
  const std::string last = edition_text(30, kNoon);
  const std::string next = edition_text(31, kNoon + Seconds{1});
  const auto applied = [&](ByteView patch) { return apply_patch(patch, bytes_of(last), 2 * last.size()); };
  const Bytes patch = make_patch(bytes_of(next), bytes_of(last));
  EXPECT_EQ(text_of(applied(patch)), next);
  for (std::size_t size = 0; size < patch.size(); ++size) EXPECT_THROW(applied(ByteView(patch).first(size)), Invalid);
  EXPECT_THROW(applied(make_patch(bytes_of(last), bytes_of(next))), Invalid);
  EXPECT_THROW(applied(make_patch(Bytes(1 << 20), bytes_of(last))), Invalid);
}

}  // namespace
}  // namespace edition_test
}  // namespace driftway::test
