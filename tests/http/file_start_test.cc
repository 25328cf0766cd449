#include "http/client/file_start.h"

#include <curl/curl.h>
#include <gtest/gtest.h>

#include <boost/asio.hpp>
#include <thread>

#include "base/error.h"

namespace driftway::test {
namespace file_start_test {
namespace {

using boost::asio::ip::tcp;

constexpr std::size_t kEnough = 300;

// Answers so many requests with 8 MB, whatever range they ask for.
class QuickServer {
 public:
  QuickServer(int status, int requests, bool refuses_ranges = false)
      : answer_("HTTP/1.0 " + std::to_string(status) + " -\r\n\r\n" + std::string(8 << 20, 'x')),
        refuses_ranges_(refuses_ranges),
        thread_([this, requests] {
          for (int each = 0; each < requests; ++each) answer_one();
        }) {}

  std::string start() { return download_start(Egress::of_environment(), url_, kEnough, 0, {}); }

 private:
  void answer_one() {
    tcp::socket socket = listener_.accept();
    std::string request;
    boost::system::error_code failure;
    boost::asio::read_until(socket, boost::asio::dynamic_buffer(request), "\r\n\r\n", failure);
    const std::string_view refusal = "HTTP/1.0 416 -\r\n\r\n";
    const bool is_refused = refuses_ranges_ && request.contains("Range:");
    boost::asio::write(socket, boost::asio::buffer(is_refused ? refusal : answer_), failure);
  }

  boost::asio::io_context context_;
  tcp::acceptor listener_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  Url url_ = "http://127.0.0.1:" + std::to_string(listener_.local_endpoint().port());
  std::string answer_;
  bool refuses_ranges_;
  std::jthread thread_;
};

TEST(FileStart, ReadsNoFurtherThoughAQuickServerIgnoresTheRange) {
  constexpr int kPolls = 50;
  QuickServer server(200, kPolls);
  for (int poll = 0; poll < kPolls; ++poll) {
    const std::size_t size = server.start().size();
    EXPECT_GE(size, kEnough);
    EXPECT_LE(size, kEnough + CURL_MAX_WRITE_SIZE);
  }
}

TEST(FileStart, ReadsNoFurtherThoughAServerRefusesTheRange) {
  QuickServer server(200, 2, true);
  EXPECT_LE(server.start().size(), kEnough + CURL_MAX_WRITE_SIZE);
}

TEST(FileStart, TakesNoLongErrorPageForTheFile) {
  QuickServer server(404, 1);
  EXPECT_THROW(server.start(), Error);
}

}  // namespace
}  // namespace file_start_test
}  // namespace driftway::test
