#include "http/client/post.h"

#include <gtest/gtest.h>

#include <boost/asio.hpp>
#include <thread>

namespace driftway::test {
namespace post_test {
namespace {

// A local proxy takes the whole body at once, and answers only when a slow line has carried it.
TEST(Post, WaitsForASlowLineToCarryTheBody) {
  using boost::asio::ip::tcp;
  const std::string body = std::string(100'000, ' ') + "}";
  boost::asio::io_context context;
  tcp::acceptor listener(context, {boost::asio::ip::address_v4::loopback(), 0});
  const std::jthread slow_line([&] {
    tcp::socket socket = listener.accept();
    std::string piece(64 << 10, 0);
    boost::system::error_code failure;
    while (!failure && !piece.contains('}')) {
      socket.read_some(boost::asio::buffer(piece), failure);
    }
    std::this_thread::sleep_for(Seconds{3});
    socket.write_some(boost::asio::buffer(std::string_view("HTTP/1.1 204 -\r\n\r\n")), failure);
  });
  EXPECT_NO_THROW(post_json(Egress::of_environment(),
                            "http://127.0.0.1:" + std::to_string(listener.local_endpoint().port()), body, "1",
                            Seconds{1}));
}

}  // namespace
}  // namespace post_test
}  // namespace driftway::test
