// Mirrors and the clients' connections to them, in virtual time.
//
// A mirror admits and paces with the node's own SharedLine. Of TCP there are the handshake, slow start, the time that a
// hang-up takes to arrive, and the packets' headers. There is no loss, and a client's own line has no limit.
#pragma once

#include <bit>

#include "bench/client/fiber.h"
#include "client/system/http_transport.h"
#include "http/server/response_writer.h"
#include "http/server/shared_line.h"

namespace driftway::crowd {

using Duration = std::chrono::nanoseconds;

class Timeline {
 public:
  Duration now() const { return now_; }
  void at(Duration time, std::function<void()> event) { events_.emplace(std::max(time, now_), std::move(event)); }
  void run_until(Duration end) {
    while (!events_.empty() && events_.begin()->first < end) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
  }

 private:
  Duration now_{};
  std::multimap<Duration, std::function<void()>> events_;
};

struct File {
  HttpResponse response;
  std::size_t bytes = 0;  // That it stands for.
};

struct Download {
  IpAddress from;
  Duration round_trip;
  std::function<void()> on_end;  // Empty once the client has hung up.
  Duration hang_up_arrives = Duration::max();
  const File* file = nullptr;  // Null if it is refused.
  std::size_t bytes = 0;
  std::size_t sent = 0;
  std::size_t received = 0;
  Duration began_at;
  SharedLine::Place place;
};

class Mirror {
 public:
  Mirror(Timeline& time, std::uint64_t rate) : bytes_per_second(rate), time_(time), line_(rate) {}

  void answer(const std::shared_ptr<Download>& download, const File& file) {
    if (teases) return tease(download);
    if (is_silent) return;
    ++requests;
    header_bytes += kBarePacketsARequest * kPacketHeaderBytes;
    std::optional<SharedLine::Place> place = line_.admit(instant(), download->from, file.bytes);
    const HttpRefusal refusal = file.response.is_refused_tersely ? HttpRefusal::kBusyInBrief : HttpRefusal::kBusy;
    download->file = place ? &file : nullptr;
    download->bytes = place ? file.bytes : ResponseWriter::refusal(refusal, true, {}).bytes_left();
    download->began_at = time_.now();
    if (!place) place = line_.admit_refusal(download->from, download->bytes);
    if (!place) return deliver(download, download->bytes = 0);
    download->place = *place;
    queue(download);
  }

  const std::uint64_t bytes_per_second;
  bool is_silent = false;
  bool teases = false;  // It sends junk that always seems about to end, just fast enough to be waited for.
  std::uint64_t requests = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t header_bytes = 0;

 private:
  static constexpr std::size_t kPacketHeaderBytes = 66;
  static constexpr std::size_t kPacketPayloadBytes = 1448;
  static constexpr std::size_t kBarePacketsARequest = 3;
  static constexpr std::size_t kFirstWindowBytes = 10 * kPacketPayloadBytes;

  SharedLine::Instant instant() const { return SharedLine::Instant(time_.now()); }

  void tease(const std::shared_ptr<Download>& download) {
    if (!download->on_end) return;
    download->received += 4000;
    download->bytes = download->received + 1;
    time_.at(time_.now() + Milliseconds{250}, [=, this] { tease(download); });
  }

  void queue(const std::shared_ptr<Download>& download) {
    line_.queue(download->place, ++last_sender_, download->bytes - download->sent);
    queued_[last_sender_] = download;
    if (!std::exchange(is_pacing_, true)) pace();
  }

  void pace() {
    while (const auto turn = line_.take_turn(instant())) send(queued_.extract(turn->sender).mapped(), turn->bytes);
    is_pacing_ = !queued_.empty();
    if (is_pacing_) time_.at(line_.next_turn_at().time_since_epoch(), [this] { pace(); });
  }

  void send(const std::shared_ptr<Download>& download, std::size_t bytes) {
    if (is_silent || time_.now() >= download->hang_up_arrives) return;
    sent_bytes += bytes;
    header_bytes += (bytes / kPacketPayloadBytes + 1) * kPacketHeaderBytes;
    download->sent += bytes;
    const Duration window_opens =
        download->began_at +
        download->round_trip * (static_cast<int>(std::bit_width(download->sent / kFirstWindowBytes + 1)) - 1);
    const auto leave = [this, download, sent = download->sent] {
      deliver(download, sent);
      if (sent < download->bytes) queue(download);
    };
    window_opens > time_.now() ? time_.at(window_opens, leave) : leave();
  }

  void deliver(const std::shared_ptr<Download>& download, std::size_t sent) {
    time_.at(time_.now() + download->round_trip / 2, [download, sent] {
      download->received = sent;
      if (sent == download->bytes && download->on_end) std::exchange(download->on_end, {})();
    });
  }

  Timeline& time_;
  SharedLine line_;
  std::map<SharedLine::Sender, std::shared_ptr<Download>> queued_;
  SharedLine::Sender last_sender_ = 0;
  bool is_pacing_ = false;
};

// One refresh: a fiber, and the transport on which it waits.
class Connections final : public client::Transport, public std::enable_shared_from_this<Connections> {
 public:
  using Ask = std::function<void(const std::string& source, const std::string& path, const std::shared_ptr<Download>&)>;

  Connections(Timeline& time, Duration round_trip, Ask ask, const std::function<void(Connections&)>& work)
      : time_(time), round_trip_(round_trip), ask_(std::move(ask)), fiber_([this, work] { work(*this); }) {}

  void resume() {
    const auto self = keeps_itself_ = shared_from_this();
    ++wakes_;
    if (fiber_.resume()) keeps_itself_.reset();
  }

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    const auto download = downloads_[id] = std::make_shared<Download>(Download{.round_trip = round_trip_});
    download->on_end = [this, id] {
      ended_.push_back(id);
      resume();
    };
    const Duration handshake = bytes_by_source_.try_emplace(id).second ? round_trip_ : Duration{};
    time_.at(time_.now() + handshake + round_trip_ / 2, [=, ask = ask_] { ask(source, path, download); });
    time_.at(time_.now() + kDefaultSourcePatience, [download] {
      if (download->received == 0 && download->on_end) std::exchange(download->on_end, {})();
    });
  }

  void cancel(std::size_t id) override {
    const std::shared_ptr<Download> download = downloads_.extract(id).mapped();
    download->on_end = {};
    download->hang_up_arrives = time_.now() + round_trip_ / 2;
    bytes_by_source_.erase(id);
  }

  std::size_t bytes_received(std::size_t id) const override { return downloads_.at(id)->received; }
  std::size_t bytes_left(std::size_t id) const override {
    return bytes_received(id) == 0 ? SIZE_MAX : downloads_.at(id)->bytes - bytes_received(id);
  }

  std::optional<client::Reply> wait(SteadyTime until) override {
    if (until <= now()) return std::nullopt;
    if (until != SteadyTime::max()) {
      time_.at(until.time_since_epoch(), [weak = weak_from_this(), wakes = wakes_] {
        if (const auto self = weak.lock(); self && self->wakes_ == wakes) self->resume();
      });
    }
    Fiber::suspend();
    return ended_.empty() ? std::nullopt : std::optional(reply_to(std::exchange(ended_, {}).front()));
  }

  SteadyTime now() const override { return SteadyTime(std::chrono::floor<Milliseconds>(time_.now())); }
  Milliseconds usual_wait() const override { return kUsualDirectWait; }

  std::size_t bytes_from_last_source = 0;

 private:
  client::Reply reply_to(std::size_t id) {
    const std::shared_ptr<Download> download = downloads_.extract(id).mapped();
    if (download->file == nullptr) bytes_by_source_.erase(id);
    if (download->received == 0) return {.id = id, .failure = "no answer"};
    if (download->file == nullptr) return {.id = id, .failure = "busy", .retry_after = kBusyRetryAfter};
    const HttpResponse& response = download->file->response;
    if (response.status != HttpStatus::kOk) return {.id = id, .failure = "not found", .may_lack_file = true};
    bytes_from_last_source = bytes_by_source_[id] += download->bytes;
    return {.id = id, .file = Bytes(response.body->begin(), response.body->end())};
  }

  Timeline& time_;
  Duration round_trip_;
  Ask ask_;
  Fiber fiber_;
  std::shared_ptr<Connections> keeps_itself_;
  std::uint64_t wakes_ = 0;
  std::map<std::size_t, std::shared_ptr<Download>> downloads_;
  std::map<std::size_t, std::size_t> bytes_by_source_;  // Of those to which it has a connection.
  std::vector<std::size_t> ended_;
};

}  // namespace driftway::crowd
