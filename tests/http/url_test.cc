#include "http/client/url.h"

#include <gtest/gtest.h>

namespace driftway {
namespace url_test {
namespace {

TEST(Url, ShowsNothingOfItsUserPartHoweverThatIsWritten) {
  for (const auto& [given, shown] : std::initializer_list<std::pair<Url, const char*>>{
           {"https://example.org:8/a", "https://example.org:8/a"},
           {"https://reader:secret@example.org:8/a", "https://***@example.org:8/a"},
           {"https://token@[2001:db8::1]", "https://***@[2001:db8::1]"},
           {"socks5h://reader:s/e#c?r@et@example.org", "socks5h://***@example.org"},
           {"reader:secret@example.org:8", "***@example.org:8"},
           {"reader:sec://ret@example.org", "***@example.org"}}) {
    EXPECT_EQ(fmt::format("{}", given), shown);
  }
}

}  // namespace
}  // namespace url_test
}  // namespace driftway
