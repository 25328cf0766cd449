#include "directory/majority.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "directory/source.h"

namespace driftway::test {
namespace majority_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Directory majority(std::initializer_list<std::optional<Directory>> directories) {
  std::vector<std::shared_ptr<const Directory>> copies;
  for (const auto& each : directories) copies.push_back(each ? std::make_shared<const Directory>(*each) : nullptr);
  return listed_by_most(copies);
}

Directory one_relay(std::uint8_t key, std::string_view addresses) {
  return {{{"ada", {PublicKey{key}, parse_addresses(addresses)}}}};
}

Directory drawn_directory(Random& random) {
  constexpr std::array kAddresses{"192.0.2.1", "192.0.2.2", "2001:db8::1", "192.0.2.1 2001:db8::1",
                                  "192.0.2.1 2001:db8::2"};
  Directory directory{.network_size = static_cast<std::uint32_t>(random.below(20))};
  for (int relay = 0; relay < 8; ++relay) {
    if (random.below(3) == 0) continue;
    directory.by_id[fmt::format("r{}", relay)] = {PublicKey{static_cast<std::uint8_t>(random.below(2))},
                                                  parse_addresses(kAddresses.at(random.below(kAddresses.size())))};
  }
  return directory;
}

TEST(Majority, OneHostileOrAbsentMaintainerOfThreeChangesNothing) {
  Random random(Digest{}, "directories");
  for (int round = 0; round < 500; ++round) {
    const Directory honest = drawn_directory(random);
    const Directory hostile = drawn_directory(random);
    ASSERT_EQ(majority({hostile, honest, honest}), honest);
    ASSERT_EQ(majority({honest, hostile, honest}), honest);
    ASSERT_EQ(majority({honest, honest, hostile}), honest);
    ASSERT_EQ(majority({honest, std::nullopt, honest}), honest);
    ASSERT_EQ(majority({hostile, honest, hostile, honest, honest}), honest);
    ASSERT_EQ(majority({honest}), honest);
  }
}

TEST(Majority, ThoseWhoNeverAnsweredListNobody) {
  const Directory listed = one_relay(1, "192.0.2.1");
  EXPECT_EQ(majority({listed, std::nullopt, std::nullopt}), Directory{});
  EXPECT_EQ(majority({listed, Directory{}, std::nullopt}), Directory{});
  EXPECT_EQ(majority({listed, listed, Directory{}, Directory{}}), Directory{});
}

TEST(Majority, EachFamilyIsCountedAloneAmongThoseWhoHaveOneKey) {
  const Directory both = one_relay(1, "192.0.2.1 2001:db8::1");
  EXPECT_EQ(majority({both, one_relay(1, "192.0.2.1"), one_relay(1, "2001:db8::1")}), both);
  EXPECT_EQ(majority({both, one_relay(1, "192.0.2.1"), one_relay(2, "2001:db8::1")}), one_relay(1, "192.0.2.1"));
  EXPECT_EQ(majority({both, one_relay(1, "192.0.2.2"), Directory{}}), Directory{});
}

TEST(DirectorySources, EachOfSeveralNeedsAKeyAndAPlaceOfItsOwn) {
  const auto sources = [](std::vector<std::string> places, const std::vector<std::string>& keys) {
    return directory_sources(places, parse_directory_keys(keys));
  };
  const std::string one(64, 'a');
  const std::string other(64, 'b');
  const auto both = sources({"own.csv", "https://example.org/d.csv"}, {one, other});
  EXPECT_EQ(both.at(0), (DirectorySource{.file = "own.csv", .key = from_hex<PublicKey>(one)}));
  EXPECT_EQ(both.at(1).url.shown(), "https://example.org/d.csv");
  EXPECT_EQ(both.at(1).key, from_hex<PublicKey>(other));

  EXPECT_THAT([&] { sources({"a", "b"}, {}); }, ThrowsMessage<Invalid>(HasSubstr("one directory key for each")));
  EXPECT_THAT([&] { sources({"a"}, {one, other}); }, ThrowsMessage<Invalid>(HasSubstr("one directory key for each")));
  EXPECT_THAT([&] { sources({"a", "b"}, {one, std::string(64, 'A')}); },
              ThrowsMessage<Invalid>(HasSubstr("counts once")));
  EXPECT_THAT([&] { sources({"a", "a"}, {one, other}); }, ThrowsMessage<Invalid>(HasSubstr("one place twice")));
  EXPECT_THAT([&] { sources({}, {}); }, ThrowsMessage<Invalid>(HasSubstr("expected a file or a URL")));
}

}  // namespace
}  // namespace majority_test
}  // namespace driftway::test
