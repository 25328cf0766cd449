// The static library's own HTTP. The network names its mirrors by address, and what they send is checked by its seal,
// so this needs no resolver and no TLS. SteppedTransport has all the bounds.
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/clock.h"
#include "capi/downloads.h"
#include "http/client/direct.h"

namespace driftway::capi {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Action = client::SteppedTransport::Action;

constexpr std::size_t kLargestHeadersBytes = 64 << 10;
constexpr int kHttp11 = 11;

[[noreturn]] void refuse_all(std::string_view cause) {
  throw client::Failure(client::Cause::kBadArgument,
                        "{}, and the static library's own HTTP cannot use one. Nothing was sent. Give it a function "
                        "that downloads, or refresh step by step",
                        cause);
}

// Its handlers keep it alive, so closing its socket ends it.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& loop, client::SteppedTransport& transport, std::uint32_t number)
      : socket_(loop), transport_(transport), number_(number) {}

  void start(std::string_view url, std::size_t most_bytes) try {
    constexpr std::string_view kScheme = "http://";
    require(url.starts_with(kScheme), "it has no TLS");
    url.remove_prefix(kScheme.size());
    const std::string host(url.substr(0, url.find('/')));
    require(!host.contains('@'), "it sends no password");
    const Endpoint endpoint = parse_endpoint(host.ends_with(']') || !host.contains(':') ? host + ":80" : host);
    request_ = {http::verb::get, url.size() == host.size() ? "/" : std::string(url.substr(host.size())), kHttp11};
    request_.set(http::field::host, host);
    request_.set(http::field::accept, "*/*");
    response_.header_limit(kLargestHeadersBytes);
    response_.body_limit(most_bytes);
    buffer_.reserve(kLargestHeadersBytes);
    socket_.async_connect({asio::ip::make_address(to_string(endpoint.ip)), endpoint.port}, then(&Exchange::send));
  } catch (const Invalid& cause) {
    fail(fmt::format("the static library asks only plain mirrors, by address: {}", cause.what()));
  }

  void close() {
    boost::system::error_code already_closed;
    socket_.close(already_closed);  // NOLINT(bugprone-unused-return-value)
  }

 private:
  struct Handler {
    std::shared_ptr<Exchange> exchange;
    void (Exchange::*next)();

    void operator()(const boost::system::error_code& error, std::size_t /*bytes*/ = 0) const {
      error ? exchange->fail(error.message()) : (*exchange.*next)();
    }
  };
  Handler then(void (Exchange::*next)()) { return {shared_from_this(), next}; }

  void send() { http::async_write(socket_, request_, then(&Exchange::receive)); }

  void receive() {
    const auto& message = response_.get();
    if (response_.is_done()) {
      const auto retry_after = message[http::field::retry_after];
      transport_.deliver(number_, static_cast<int>(message.result_int()), {retry_after.data(), retry_after.size()},
                         message.body());
      return close();
    }
    if (response_.is_header_done()) {
      const auto stated = response_.content_length();
      transport_.note_progress(number_, message.body().size(),
                               stated ? std::optional<std::size_t>(*stated) : std::nullopt);
    }
    http::async_read_some(socket_, buffer_, response_, then(&Exchange::receive));
  }

  void fail(const std::string& cause) { transport_.deliver(number_, 0, {}, bytes_of(cause)); }

  asio::ip::tcp::socket socket_;
  client::SteppedTransport& transport_;
  std::uint32_t number_;
  http::request<http::empty_body> request_;
  boost::beast::flat_buffer buffer_{kLargestHeadersBytes};
  http::response_parser<http::vector_body<std::uint8_t>> response_;
};

class PlainHttp final : public client::SteppedTransport {
 public:
  explicit PlainHttp(Milliseconds patience) : SteppedTransport(last_number_, kUsualDirectWait, patience) {
    set_time(now());
  }

  SteadyTime now() const override { return SystemClock().now().steady; }

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    set_time(now());
    SteppedTransport::start(id, source, path);
  }

  std::optional<client::Reply> wait(SteadyTime until) override {
    for (bool is_last_look = false; !is_last_look;) {
      while (const std::optional<Action> action = take_action()) act(*action);
      set_time(now());
      if (auto reply = SteppedTransport::wait(until)) return reply;
      is_last_look = now() >= until;
      loop_.run_one_until(std::min<SteadyTime>(until, now() + DownloadPace::kBetweenLooks));
    }
    loop_.poll_one();
    return SteppedTransport::wait(until);
  }

 private:
  void act(const Action& action) {
    if (action.kind == Action::Kind::kDrop) {
      if (const auto exchange = exchanges_.at(action.download).lock()) exchange->close();
      return;
    }
    const Objection objection = objection_to_direct(action.url, own_environment());
    if (objection.is_to_any_host) refuse_all(objection.cause);  // An onion is no address, and fails by itself.
    const auto exchange = std::make_shared<Exchange>(loop_, *this, action.download);
    exchanges_[action.download] = exchange;
    exchange->start(action.url, action.most_bytes);
  }

  std::uint32_t last_number_ = 0;
  asio::io_context loop_;
  asio::executor_work_guard<asio::io_context::executor_type> keeps_waiting_{loop_.get_executor()};
  std::map<std::uint32_t, std::weak_ptr<Exchange>> exchanges_;
};

}  // namespace

std::unique_ptr<client::Transport> own_transport(const EgressOptions& egress, const std::vector<Url>& named,
                                                 Milliseconds patience) {
  if (!egress.proxy.empty()) refuse_all("a proxy is set");
  for (const Url& url : named) {
    const Objection objection = objection_to_direct(url.with_secret(), own_environment());
    if (!objection.cause.empty()) refuse_all(objection.cause);
  }
  return std::make_unique<PlainHttp>(patience);
}

}  // namespace driftway::capi
