#include "http/server/request_reader.h"

#include <gmock/gmock.h>

namespace driftway::test {
namespace request_reader_test {
namespace {

// The target and body of each request, and then the status of the refusal, if there is one.
std::string read_in_pieces(std::string_view stream, std::size_t piece_bytes) {
  const HttpLimits limits{.header_bytes = 100, .body_bytes = 50};
  RequestReader reader(limits);
  std::string found;
  try {
    for (std::size_t at = 0; at < stream.size(); at += piece_bytes) {
      reader.add(stream.substr(at, piece_bytes));
      while (const auto request = reader.next(false)) found += fmt::format("{}={} ", request->target, request->body);
    }
    EXPECT_FALSE(reader.next(true));
  } catch (const HttpError& refusal) {
    EXPECT_FALSE(reader.style().keeps_alive);
    found += std::to_string(std::to_underlying(refusal.status));
  }
  return found;
}

TEST(RequestReaderTest, FindsTheSameHoweverTheBytesArrive) {
  const std::string chunked = "POST /c HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string long_text(300, 'x');
  const std::vector<std::pair<std::string, std::string>> cases{
      {"GET /a HTTP/1.1\r\n\r\nPOST /b HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi", "/a= /b=hi "},
      {chunked + "1\r\nh\r\n1\r\ni\r\n0\r\n\r\nGET /a HTTP/1.1\r\n\r\n", "/c=hi /a= "},
      {"GET /a HTTP/1.1\r\n\r\nGET /b HT", "/a= 400"},
      {"POST /b HTTP/1.1\r\nContent-Length: 3\r\n\r\nhi", "400"},
      {"POST /b HTTP/1.1\r\nContent-Length: 300\r\n\r\n" + long_text, "413"},
      {chunked + "12c\r\n" + long_text + "\r\n0\r\n\r\n", "413"},
      {chunked + "1;" + long_text, "431"},
      {"GET /a HTTP/1.1\r\nX: " + long_text + "\r\n\r\n", "431"},
      {"GET /" + long_text + " HTTP/1.1\r\n\r\n", "431"}};
  for (const auto& [stream, expected] : cases) {
    for (std::size_t piece_bytes = 1; piece_bytes <= stream.size(); ++piece_bytes) {
      ASSERT_EQ(read_in_pieces(stream, piece_bytes), expected) << stream << " in pieces of " << piece_bytes;
    }
  }
}

TEST(RequestReaderTest, BoundsTrailersAndChunkExtensions) {
  const std::string chunked = "POST /c HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  std::string extended = chunked;
  std::string trailed = chunked + "0\r\n";
  for (int line = 0; line < 20; ++line) {
    extended += "1;a=" + std::string(40, 'x') + "\r\nh\r\n";
    trailed += "X: y\r\n";
  }
  for (const std::string& stream : {extended + "0\r\n\r\n", trailed + "\r\n"}) {
    for (const std::size_t piece_bytes : {1, 30, 4096}) EXPECT_EQ(read_in_pieces(stream, piece_bytes), "431");
  }
}

TEST(RequestReaderTest, BoundsHeadersOfManyShortLines) {
  std::string stream = "GET /a HTTP/1.1\r\n";
  while (stream.size() < 300) stream += "X: y\r\n";
  for (std::size_t piece_bytes = 1; piece_bytes <= stream.size(); ++piece_bytes) {
    ASSERT_EQ(read_in_pieces(stream + "\r\n", piece_bytes), "431") << piece_bytes;
  }
}

}  // namespace
}  // namespace request_reader_test
}  // namespace driftway::test
