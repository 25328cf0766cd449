// Boost's parser can stop after one value, and so holds only one in memory. A day of pings is hundreds of megabytes.
#include "study/json_records.h"

#include <algorithm>
#include <boost/json/src.hpp>
#include <vector>

#include "base/error.h"

namespace driftway {
namespace {

class JsonCursor {
 public:
  explicit JsonCursor(std::string_view text) : rest_(text) { skip(0); }

  std::string_view rest() const { return rest_; }
  std::size_t line() const { return line_; }

  void skip(std::size_t bytes) {  // And the white space after them.
    const std::string_view passed = rest_.substr(0, rest_.find_first_not_of(" \t\r\n", bytes));
    line_ += std::ranges::count(passed, '\n');
    rest_.remove_prefix(passed.size());
  }
  bool take(char mark) {
    if (!rest_.starts_with(mark)) return false;
    skip(1);
    return true;
  }

 private:
  std::string_view rest_;
  std::size_t line_ = 1;
};

}  // namespace

// A CSV file's title may begin with a bracket too.
bool is_json_records(std::string_view text) {
  JsonCursor cursor(text);
  if (cursor.take('[') && (cursor.take(']') || cursor.rest().empty())) return true;
  return cursor.take('{');
}

void for_each_json_record(std::string_view text, std::string_view name,
                          const std::function<void(const boost::json::object&, std::size_t line)>& handle) {
  constexpr const char* kCutShort = "the JSON ends too early, as an interrupted download does; get the file again";
  JsonCursor cursor(text);
  std::vector<unsigned char> room(1 << 16);  // It outlives the parser, which may end with half a record in it.
  boost::json::stream_parser parser;
  const auto read_one = [&] {
    require(!cursor.rest().empty(), kCutShort);
    require(cursor.rest().starts_with('{'), "expected a JSON object");
    boost::json::error_code error;
    parser.reset(boost::json::make_shared_resource<boost::json::monotonic_resource>(room.data(), room.size()));
    const std::size_t used = parser.write_some(cursor.rest(), error);
    if (error) {
      cursor.skip(used);
      throw Invalid("this is not valid JSON: {}", error.message());
    }
    require(parser.done(), kCutShort);
    handle(parser.release().get_object(), cursor.line());
    cursor.skip(used);
  };
  try {
    while (!cursor.rest().empty()) {
      if (!cursor.take('[')) {
        read_one();
      } else if (!cursor.take(']')) {
        read_one();
        while (cursor.take(',')) read_one();
        require(!cursor.rest().empty(), kCutShort);
        require(cursor.take(']'), "this is not valid JSON: expected a comma or ]");
      }
    }
  } catch (const Error& error) {
    throw Error("{}, line {}: {}", name, cursor.line(), error.what());
  }
}

}  // namespace driftway
