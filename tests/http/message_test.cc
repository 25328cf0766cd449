#include "http/message.h"

#include <gtest/gtest.h>

namespace driftway::test {
namespace message_test {
namespace {

TEST(HttpHeadersTest, HoldOneValueForEachNameAndNoLineBreak) {
  HttpHeaders headers;
  headers.set("Link-Count", "");
  headers.set("Link", "Age: 1");
  headers.set("Link-Count", "20");
  EXPECT_THROW(headers.set("Age", "1\r\nLink: x"), Error);
  EXPECT_EQ(headers.get("Link"), "Age: 1");
  EXPECT_EQ(headers.get("Age"), "");
  EXPECT_EQ(headers.lines(), "Link-Count: 20\r\nLink: Age: 1\r\n");
}

}  // namespace
}  // namespace message_test
}  // namespace driftway::test
