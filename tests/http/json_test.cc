#include "http/json.h"

#include <gtest/gtest.h>

namespace driftway {
namespace json_test {
namespace {

TEST(ParseJson, GivesWhatTheLibraryGives) {
  for (const char* text : {R"({"z":[1,-2,2.5,null,true,"a"],"a":{"b":{},"c":[]},"z":[[]]})", "7", "[]"}) {
    EXPECT_EQ(parse_json(text, "it").dump(), Json::parse(text).dump());
  }
  for (const char* text : {"", "{", "[1]2", "<html>", "1e999"}) {
    EXPECT_THROW(parse_json(text, "it"), Json::exception) << text;
    EXPECT_TRUE(parse_json_or_null(text, "it").is_null()) << text;
  }
}

}  // namespace
}  // namespace json_test
}  // namespace driftway
