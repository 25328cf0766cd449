#include "http/client/file_start.h"

#include <curl/curl.h>
#include <gtest/gtest.h>

#include <boost/asio.hpp>
#include <thread>

namespace driftway::test {
namespace file_start_test {
namespace {

TEST(FileStart, ReadsNoFurtherThoughAQuickServerIgnoresTheRange) {
  using boost::asio::ip::tcp;
  constexpr int kPolls = 50;
  constexpr std::size_t kEnough = 300;
  const std::string answer = "HTTP/1.0 200 -\r\n\r\n" + std::string(8 << 20, 'x');
  boost::asio::io_context context;
  tcp::acceptor listener(context, {boost::asio::ip::address_v4::loopback(), 0});
  const Url url = "http://127.0.0.1:" + std::to_string(listener.local_endpoint().port());
  const std::jthread server([&] {
    for (int poll = 0; poll < kPolls; ++poll) {
      tcp::socket socket = listener.accept();
      std::string request;
      boost::system::error_code failure;
      boost::asio::read_until(socket, boost::asio::dynamic_buffer(request), "\r\n\r\n", failure);
      boost::asio::write(socket, boost::asio::buffer(answer), failure);
    }
  });
  for (int poll = 0; poll < kPolls; ++poll) {
    const std::size_t size = download_start(Egress::of_environment(), url, kEnough, 0, {}).size();
    EXPECT_GE(size, kEnough);
    EXPECT_LE(size, kEnough + CURL_MAX_WRITE_SIZE);
  }
}

}  // namespace
}  // namespace file_start_test
}  // namespace driftway::test
