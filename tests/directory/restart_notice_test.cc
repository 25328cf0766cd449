#include "directory/restart_notice.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

namespace driftway::test {
namespace restart_notice_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr NetworkId kNetwork{7};

SecretKey maintainer(std::uint8_t number) { return SecretKey(KeySeed{number}); }
RestartRecord record_from(std::uint32_t first) { return {{700}, Digest{1}, {{{first}, 3}}}; }
RestartNotice parsed(std::string_view text) { return RestartNotice::parse(text, "restart.txt", kNetwork, 24); }

RestartNotice signed_by(std::initializer_list<std::uint8_t> signers, std::uint32_t first = 720) {
  RestartNotice notice(kNetwork, record_from(first));
  for (const std::uint8_t signer : signers) notice.sign(maintainer(signer));
  return parsed(notice.text());
}

TEST(RestartNoticeTest, SurvivesEditorsAndMail) {
  const std::string text = signed_by({1, 2}).text();
  for (const std::string& saved : {"\xEF\xBB\xBF" + text, boost::replace_all_copy(text, "\n", " \r\n\r\n"),
                                   boost::replace_all_copy(text, " ", "\n"), text.substr(0, text.size() - 1)}) {
    EXPECT_EQ(parsed(saved).text(), text);
  }
}

TEST(RestartNoticeTest, NoCutOrChangedLetterGivesAnotherRecordOrSigner) {
  const std::string text = signed_by({1}).text();
  for (std::size_t at = 0; at + 1 < text.size(); ++at) {
    std::string changed = text;
    changed[at] = text[at] == '0' ? '1' : '0';
    EXPECT_THAT([&] { parsed(changed); }, ThrowsMessage<Error>(HasSubstr("restart.txt"))) << at;
    if (at + 1 == text.find("signed") || at == text.find("signed")) continue;  // The proposal, as yet unsigned.
    EXPECT_THROW(parsed(text.substr(0, at)), Error) << at;
  }
  EXPECT_THAT([&] { RestartNotice::parse(text, "file", NetworkId{8}, 24); },
              ThrowsMessage<Error>(HasSubstr("it is for network")));
}

TEST(RestartNoticeTest, OneMaintainerOfThreeNeitherStartsNorBlocksARestart) {
  std::vector<std::optional<PublicKey>> keys;
  for (const std::uint8_t number : {1, 2, 3}) keys.emplace_back(maintainer(number).public_key());
  const auto chosen = [&](const std::vector<RestartNotice>& notices) { return signed_by_most(notices, keys, {701}); };
  EXPECT_EQ(chosen({signed_by({3, 4, 5}), signed_by({3})}), std::nullopt);
  EXPECT_EQ(chosen({signed_by({1}), signed_by({3}, 744)}), std::nullopt);
  EXPECT_EQ(chosen({signed_by({1}), signed_by({3}, 744), signed_by({2})}), record_from(720));
  EXPECT_EQ(chosen({signed_by({1, 2}, 744), signed_by({1, 2})}), record_from(744));
  EXPECT_EQ(signed_by_most(std::array{signed_by({1, 2})}, keys, {740}), std::nullopt);
  keys[1].reset();
  EXPECT_EQ(chosen({signed_by({1, 2})}), std::nullopt);
}

}  // namespace
}  // namespace restart_notice_test
}  // namespace driftway::test
