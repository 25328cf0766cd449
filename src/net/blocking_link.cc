#include "net/blocking_link.h"

#include "net/acceptor.h"
#include "net/framing.h"

namespace driftway {

struct BlockingLink::Stream {
  void within_limits(const std::function<void()>& step) {
    const auto now = std::chrono::steady_clock::now();
    if (now >= deadline) throw Error("it took too long");
    socket.expires_at(std::min(deadline, now + patience));
    step();
    if (socket.error() == asio::error::connection_refused) throw LinkRefused("{}", socket.error().message());
    if (!socket.good()) throw Error("{}", socket.error().message());
  }

  Seconds patience;
  std::chrono::steady_clock::time_point deadline;
  asio::ip::tcp::iostream socket;
  FrameReader frames;
};

BlockingLink::BlockingLink(const Endpoint& remote, Seconds patience, Seconds longest)
    : stream_(std::make_unique<Stream>()) {
  stream_->patience = patience;
  stream_->deadline = std::chrono::steady_clock::now() + longest;
  stream_->within_limits([&] { stream_->socket.connect(to_asio(remote)); });
  // Asio's stream takes a dial that runs out of time for a success.
  ErrorCode failure;
  stream_->socket.socket().remote_endpoint(failure);
  if (failure) throw Error("it does not answer");
}

BlockingLink::~BlockingLink() = default;

void BlockingLink::send(ByteView message) {
  Bytes frame = frame_header(message.size());
  frame.insert(frame.end(), message.begin(), message.end());
  stream_->within_limits([&] { stream_->socket << text_of(frame) << std::flush; });
}

Bytes BlockingLink::receive() {
  for (std::array<char, 4096> read{};;) {
    if (std::optional<Bytes> message = stream_->frames.next()) return std::move(*message);
    stream_->within_limits([&] { stream_->socket.peek(); });
    stream_->frames.append(bytes_of(std::string_view(read.data(), stream_->socket.readsome(read.data(), read.size()))));
  }
}

}  // namespace driftway
