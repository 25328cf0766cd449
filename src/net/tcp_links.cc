// One thread serves every link, and all state but the counters and `consumed_` belongs to it. A link reads one buffer
// at a turn, and only when the receiver has room for more of its messages.
#include "net/tcp_links.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <mutex>
#include <set>
#include <thread>
#include <unordered_map>

#include "base/thread_name.h"
#include "net/acceptor.h"
#include "net/framing.h"

namespace driftway {
namespace {

using Instant = std::chrono::steady_clock::time_point;
using Message = std::shared_ptr<const Bytes>;

constexpr std::size_t kReadBytes = 32 << 10;
constexpr std::size_t kBatchMessages = 32;
constexpr std::size_t kBatchBytes = 256 << 10;
constexpr std::size_t kQueueEntryBytes = 128;  // What queueing a message costs, however short it is.

// The kernel gives up on a silent peer after this, so a link that a partition cut is soon dialled afresh instead of
// waiting out ever longer retransmission timers.
constexpr int kSilentPeerMs = 30'000;
constexpr int kKeepAliveIdleS = 60;
constexpr int kKeepAliveIntervalS = 10;

Instant now() { return std::chrono::steady_clock::now(); }
std::size_t queue_cost(const Message& message) { return message->size() + kQueueEntryBytes; }

struct Link {
  LinkId id;
  TcpSocket socket;
  Acceptor::Ticket ticket;
  bool dialled = false;
  bool open = true;

  FrameReader frames;
  std::optional<Instant> unfinished_since;  // While it waits for the rest of a message.
  std::deque<std::size_t> unconsumed;       // The sizes of the messages handed over.
  std::size_t unconsumed_bytes = 0;
  bool paused = false;  // By its own read-ahead.

  std::deque<Message> queue;
  std::size_t queue_bytes = 0;
  std::optional<Instant> writing_since;
};
using LinkPointer = std::shared_ptr<Link>;

class TcpLinks final : public Links {
 public:
  explicit TcpLinks(TcpOptions options) : options_(std::move(options)) {}
  ~TcpLinks() override { stop(); }

  void start(LinkHandler& handler) override {
    handler_ = &handler;
    acceptor_.emplace(context_, options_.listen, options_.accepted,
                      [this](TcpSocket socket, const Endpoint& remote, Acceptor::Ticket ticket) {
                        adopt(std::move(socket), remote, std::move(ticket), false);
                      });
    sweep();
    thread_ = std::thread([this] {
      name_this_thread("links");
      context_.run();
    });
  }

  void stop() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  void also_listen(std::vector<Endpoint> endpoints) override {
    asio::post(context_, [this, wanted = std::move(endpoints)] { acceptor_->also_listen(wanted); });
  }
  void dial(const Endpoint& remote) override {
    asio::post(context_, [this, remote] { connect(remote); });
  }
  void send(LinkId id, Message message) override { send_together({{id, std::move(message)}}); }
  void send_together(std::vector<std::pair<LinkId, Message>> messages) override {
    asio::post(context_, [this, all = std::move(messages)] {
      for (const auto& [id, message] : all) {
        if (const LinkPointer link = find(id)) enqueue(link, message);
      }
      for (const auto& [id, message] : all) {
        if (const LinkPointer link = find(id); link && !link->writing_since) write(link);
      }
    });
  }
  void close(LinkId id) override {
    asio::post(context_, [this, id] {
      if (const LinkPointer link = find(id)) drop(link);
    });
  }
  // Waking this thread costs more than a short message does, so it waits for the next read unless one is held up.
  void consumed(LinkId id) override {
    const std::lock_guard lock(consumed_mutex_);
    consumed_.push_back(id);
    if (is_held_up_ && consumed_.size() == 1) asio::post(context_, [this] { release_consumed(); });
  }

  std::map<std::string, std::uint64_t> counters() const override {
    return {{"link_bytes_sent", bytes_sent_},        {"link_bytes_received", bytes_received_},
            {"links_overflowed", overflowed_},       {"links_stalled", stalled_},
            {"link_messages_oversized", oversized_}, {"links_refused", acceptor_ ? acceptor_->refused() : 0}};
  }

 private:
  LinkPointer find(LinkId id) const {
    const auto found = links_.find(id);
    return found == links_.end() ? nullptr : found->second;
  }

  void connect(const Endpoint& remote) {
    struct Attempt {
      TcpSocket socket;
      asio::steady_timer timeout;
      Acceptor::Ticket ticket;
    };
    const auto attempt =
        std::make_shared<Attempt>(Attempt{TcpSocket(context_), asio::steady_timer(context_), dial_tickets_});
    ErrorCode failure;
    attempt->socket.open(to_asio(remote).protocol(), failure);
    if (!failure && options_.dial_from && options_.dial_from->index() == remote.ip.index()) {
      attempt->socket.bind(to_asio({*options_.dial_from, 0}), failure);
    }
    if (failure || std::cmp_greater(dial_tickets_.use_count() - 1, options_.most_dialled)) {
      return handler_->dial_failed(remote);
    }
    attempt->timeout.expires_after(options_.dial_timeout);
    attempt->timeout.async_wait([attempt](ErrorCode ignored) { attempt->socket.close(ignored); });
    attempt->socket.async_connect(to_asio(remote), [this, attempt, remote](ErrorCode refused) {
      attempt->timeout.cancel();
      if (!refused) attempt->socket.set_option(asio::ip::tcp::no_delay(true), refused);
      if (refused) return handler_->dial_failed(remote);
      adopt(std::move(attempt->socket), remote, std::move(attempt->ticket), true);
    });
  }

  void adopt(TcpSocket socket, const Endpoint& remote, Acceptor::Ticket ticket, bool dialled) {
    const auto set = [&](int level, int name, int value) {
      setsockopt(socket.native_handle(), level, name, &value, sizeof value);
    };
    set(SOL_SOCKET, SO_KEEPALIVE, 1);
    set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleS);
    set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalS);
    set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilentPeerMs);
    socket.non_blocking(true);

    last_id_ = last_id_ + 1;
    const auto link = std::make_shared<Link>(Link{last_id_, std::move(socket), std::move(ticket), dialled});
    links_.emplace(link->id, link);
    handler_->opened(link->id, remote, dialled);
    hand_over(link);
  }

  void drop(const LinkPointer& link) {
    if (!std::exchange(link->open, false)) return;
    ErrorCode ignored;
    link->socket.close(ignored);
    if (link->dialled) {
      link->ticket.reset();
    } else {
      const auto hold = std::make_shared<asio::steady_timer>(context_, options_.accepted_counts_for);
      hold->async_wait([hold, link](ErrorCode) {});
    }
    unfinished_bytes_ -= std::exchange(link->frames, {}).held_bytes();
    while (!link->queue.empty()) dequeue(*link);
    if (!link->unconsumed.empty()) draining_.emplace(link->id, link);
    links_.erase(link->id);
    held_up_.erase(link->id);
    handler_->closed(link->id);
  }

  // An open link is always in one of three states: paused, in `waiting_`, or waiting for its socket.
  void hand_over(const LinkPointer& link) {
    held_up_.erase(link->id);
    while (link->open) {
      link->paused = link->unconsumed.size() >= options_.read_ahead_messages ||
                     link->unconsumed_bytes >= options_.read_ahead_bytes;
      if (link->paused) return hold_up(*link);
      if (unconsumed_bytes_ >= options_.all_read_ahead_bytes) {
        waiting_.push_back(link->id);
        return hold_up(*link);
      }

      std::optional<Bytes> message;
      try {
        message = link->frames.next();
      } catch (const Invalid&) {
        ++oversized_;
        return drop(link);
      }
      if (!message) {
        if (link->frames.held_bytes() != 0 && !link->unfinished_since) link->unfinished_since = now();
        return link->socket.async_wait(TcpSocket::wait_read, [this, link](ErrorCode) { read(link); });
      }
      link->unfinished_since.reset();
      link->unconsumed.push_back(message->size());
      link->unconsumed_bytes += message->size();
      unconsumed_bytes_ += message->size();
      unfinished_bytes_ -= kFrameHeaderBytes + message->size();
      handler_->received(link->id, std::move(*message));
    }
  }

  void hold_up(Link& link) {
    link.unfinished_since.reset();
    held_up_.insert(link.id);
    if (!is_held_up_.exchange(true)) asio::post(context_, [this] { release_consumed(); });
  }

  void release_consumed() {
    std::unique_lock lock(consumed_mutex_);
    const std::vector<LinkId> ids = std::exchange(consumed_, {});
    lock.unlock();
    for (const LinkId id : ids) release(id);
    is_held_up_ = !held_up_.empty();
  }

  void read(const LinkPointer& link) {
    release_consumed();
    if (!link->open) return;
    ErrorCode failure;
    const std::size_t size = link->socket.read_some(asio::buffer(scratch_), failure);
    if (failure && failure != asio::error::would_block) return drop(link);
    link->frames.append({scratch_.data(), size});
    bytes_received_ += size;
    unfinished_bytes_ += size;
    while (unfinished_bytes_ > options_.all_unfinished_bytes) {
      drop_worst([](const Link& other) {
        return std::pair(-other.unfinished_since.value_or(Instant::max()).time_since_epoch(),
                         other.frames.held_bytes());
      });
    }
    hand_over(link);
  }

  void release(LinkId id) {
    auto& home = links_.contains(id) ? links_ : draining_;
    const auto found = home.find(id);
    if (found == home.end() || found->second->unconsumed.empty()) return;
    const LinkPointer link = found->second;
    link->unconsumed_bytes -= link->unconsumed.front();
    unconsumed_bytes_ -= link->unconsumed.front();
    link->unconsumed.pop_front();
    if (link->unconsumed.empty()) draining_.erase(id);

    while (!waiting_.empty() && unconsumed_bytes_ < options_.all_read_ahead_bytes) {
      const auto next = links_.find(waiting_.front());
      waiting_.pop_front();
      if (next != links_.end()) hand_over(LinkPointer(next->second));
    }
    if (link->paused) hand_over(link);
  }

  void enqueue(const LinkPointer& link, const Message& message) {
    link->queue.push_back(message);
    link->queue_bytes += queue_cost(message);
    queued_bytes_ += kQueueEntryBytes + (queued_copies_[message.get()]++ == 0 ? message->size() : 0);
    if (link->queue_bytes > options_.link_queue_bytes) {
      ++overflowed_;
      drop(link);
    }
    while (queued_bytes_ > options_.all_queues_bytes) {
      drop_worst([](const Link& other) {
        return std::pair(-other.writing_since.value_or(Instant::max()).time_since_epoch(), other.queue_bytes);
      });
    }
  }

  void dequeue(Link& link) {
    const Message& message = link.queue.front();
    link.queue_bytes -= queue_cost(message);
    queued_bytes_ -= kQueueEntryBytes;
    if (--queued_copies_[message.get()] == 0) {
      queued_copies_.erase(message.get());
      queued_bytes_ -= message->size();
    }
    link.queue.pop_front();
  }

  void write(const LinkPointer& link) {
    link->writing_since.reset();
    if (link->queue.empty()) return;
    link->writing_since = now();

    std::vector<Message> pieces;  // Headers and messages by turns.
    std::vector<asio::const_buffer> buffers;
    for (const Message& message : link->queue) {
      if (pieces.size() == 2 * kBatchMessages || asio::buffer_size(buffers) >= kBatchBytes) break;
      for (const Message& piece : {std::make_shared<const Bytes>(frame_header(message->size())), message}) {
        pieces.push_back(piece);
        buffers.push_back(asio::buffer(*piece));
      }
    }
    asio::async_write(link->socket, buffers,
                      [this, link, pieces = std::move(pieces)](ErrorCode failure, std::size_t size) {
                        bytes_sent_ += size;
                        if (failure || !link->open) return drop(link);
                        for (std::size_t sent = 0; sent < pieces.size() / 2; ++sent) dequeue(*link);
                        write(link);
                      });
  }

  template <typename Badness>
  void drop_worst(Badness badness) {
    ++overflowed_;
    drop(LinkPointer(
        std::ranges::max_element(links_, {}, [&](const auto& entry) { return badness(*entry.second); })->second));
  }

  void sweep() {
    const Instant overdue = now() - options_.stall_timeout;
    for (const auto& [id, link] : std::map(links_)) {
      if (link->unfinished_since.value_or(overdue) < overdue || link->writing_since.value_or(overdue) < overdue) {
        ++stalled_;
        drop(link);
      }
    }
    std::erase_if(waiting_, [this](LinkId id) { return !links_.contains(id); });
    sweeper_.expires_after(options_.stall_timeout / 4);
    sweeper_.async_wait([this](ErrorCode) { sweep(); });
  }

  const TcpOptions options_;
  asio::io_context context_{1};
  asio::steady_timer sweeper_{context_};
  std::optional<Acceptor> acceptor_;
  LinkHandler* handler_ = nullptr;

  LinkId last_id_;
  std::map<LinkId, LinkPointer> links_;
  std::map<LinkId, LinkPointer> draining_;  // Closed, with messages that still count against the read-ahead.
  std::deque<LinkId> waiting_;              // For room in the read-ahead of all links, first come first served.
  std::set<LinkId> held_up_;                // Those, and the paused.
  Acceptor::Ticket dial_tickets_ = std::make_shared<char>();  // Each dialled link holds a copy.
  std::unordered_map<const Bytes*, std::size_t> queued_copies_;
  std::size_t queued_bytes_ = 0;
  std::size_t unconsumed_bytes_ = 0;
  std::size_t unfinished_bytes_ = 0;
  std::array<std::uint8_t, kReadBytes> scratch_{};

  std::mutex consumed_mutex_;
  std::vector<LinkId> consumed_;  // One entry for each message that has yet to be released.
  std::atomic<bool> is_held_up_ = false;

  std::atomic<std::uint64_t> bytes_sent_ = 0;
  std::atomic<std::uint64_t> bytes_received_ = 0;
  std::atomic<std::uint64_t> overflowed_ = 0;
  std::atomic<std::uint64_t> stalled_ = 0;
  std::atomic<std::uint64_t> oversized_ = 0;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<Links> make_tcp_links(TcpOptions options) { return std::make_unique<TcpLinks>(std::move(options)); }

}  // namespace driftway
