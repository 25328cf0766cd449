#include "client/system/http_transport.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "client/failure.h"
#include "client/served_files.h"
#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr Milliseconds kLongestPoll{1000};
constexpr Seconds kLongestWaitAtExit{10};

// `exit` tears down libcurl's TLS library under the threads that still use it. So it first stops them, and waits until
// each has let go of its CurlUse.
class CurlUse {
 public:
  CurlUse() {
    prepare();
    ++all_->count;
    ++on_this_thread_;
  }
  CurlUse(const CurlUse&) = delete;
  CurlUse& operator=(const CurlUse&) = delete;
  ~CurlUse() {
    --on_this_thread_;
    --all_->count;
  }

  // Stops at exit. Throws Cancelled if that has begun.
  std::stop_token until_exit() const {
    if (all_->exit.stop_requested()) throw client::Cancelled();
    return all_->exit.get_token();
  }

  // Handlers run in reverse order, so this one is registered after those of libcurl's start.
  static void prepare() {
    static std::once_flag once;
    std::call_once(once, [] {
      all_ = new All;
      curl_global_init(CURL_GLOBAL_DEFAULT);
      pthread_atfork(nullptr, nullptr, [] { all_ = new All{.of_parent = all_}; });
      std::atexit(stop_all);
    });
  }

 private:
  struct All {  // Never destroyed, since threads run on during exit.
    std::stop_source exit;
    std::atomic<int> count = 0;
    const All* of_parent = nullptr;  // After a fork. Its threads are not in this process.
  };

  static void stop_all() {
    all_->exit.request_stop();
    const auto deadline = HttpTransfer::Clock::now() + kLongestWaitAtExit;
    while (all_->count > on_this_thread_ && HttpTransfer::Clock::now() < deadline) {
      std::this_thread::sleep_for(Milliseconds{1});
    }
  }

  static inline All* all_ = nullptr;
  static inline thread_local int on_this_thread_ = 0;  // A signal's handler may call `exit` in a download.
};

client::Reply reply_of(std::size_t id, HttpTransfer& transfer, CURLcode result) {
  try {
    if (const auto status = transfer.status(result); status != std::to_underlying(HttpStatus::kOk)) {
      return client::Reply::refusal(id, status, transfer.cause(), !transfer.stated_cause().empty(),
                                    transfer.stated_retry_after_s());
    }
    return {.id = id,
            .file = Bytes(transfer.body().begin(), transfer.body().end()),
            .sender = {transfer.answering_host(), transfer.answering_address()}};
  } catch (const Error& cause) {
    return {.id = id, .failure = cause.what()};
  } catch (const std::bad_alloc&) {
    return {.id = id, .failure = client::kTooLargeForMemory};
  }
}

class HttpTransport : public client::Transport {
 public:
  HttpTransport(Egress egress, Milliseconds patience, std::stop_token stop)
      : egress_(std::move(egress)), patience_(patience), stop_(std::move(stop)) {}

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    HttpTransfer& transfer = transfers_.try_emplace(id, egress_, patience_).first->second;
    const std::size_t largest_bytes = client::largest_bytes_of(path);
    transfer.check_growth_by([this, id, largest_bytes](std::size_t bytes) {
      std::size_t of_all = 0;
      for (auto& [other, running] : transfers_) of_all += running.body().size();
      if (!room.has_space(id, largest_bytes, bytes, of_all)) throw Error("{}", client::kOutOfRoom);
    });
    const auto deadline = HttpTransfer::Clock::now() + HttpTransfer::kLongestDownload;
    curl_multi_add_handle(multi_.get(), transfer.prepare(source, path, deadline, largest_bytes));
  }

  void cancel(std::size_t id) override {
    curl_multi_remove_handle(multi_.get(), transfers_.at(id).handle());
    transfers_.erase(id);
  }

  std::size_t bytes_received(std::size_t id) const override {
    curl_off_t bytes = 0;
    curl_easy_getinfo(transfers_.at(id).handle(), CURLINFO_SIZE_DOWNLOAD_T, &bytes);
    return bytes;
  }

  std::size_t bytes_left(std::size_t id) const override {
    curl_off_t length = -1;
    curl_easy_getinfo(transfers_.at(id).handle(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    return length < 0 ? SIZE_MAX : length - std::min<std::size_t>(length, bytes_received(id));
  }

  std::optional<client::Reply> wait(SteadyTime until) override {
    const auto wake = [&] { curl_multi_wakeup(multi_.get()); };
    const std::stop_callback at_stop(stop_, wake);
    const std::stop_callback at_exit(exit_, wake);
    for (int count = 0;;) {
      if (stop_.stop_requested() || exit_.stop_requested()) throw client::Cancelled();
      if (const CURLMcode failure = curl_multi_perform(multi_.get(), &count); failure != CURLM_OK) {
        throw Error("cannot download: {}", curl_multi_strerror(failure));
      }
      if (const CURLMsg* done = curl_multi_info_read(multi_.get(), &count)) {
        if (auto reply = finish(*done)) return reply;
        continue;
      }
      const Milliseconds left = until - now();
      if (left <= Milliseconds{}) return std::nullopt;
      curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(std::min(left, kLongestPoll).count()), nullptr);
    }
  }

  SteadyTime now() const override { return std::chrono::floor<Milliseconds>(HttpTransfer::Clock::now()); }
  Milliseconds usual_wait() const override { return egress_.has_proxy() ? kUsualProxyWait : kUsualDirectWait; }
  Milliseconds patience() const override { return patience_; }

 private:
  // Empty if the download has begun again.
  std::optional<client::Reply> finish(const CURLMsg& done) {
    auto& [id, transfer] =
        *std::ranges::find(transfers_, done.easy_handle, [](const auto& each) { return each.second.handle(); });
    if (transfer.turns_to_tunnel(done.data.result)) {
      curl_multi_remove_handle(multi_.get(), transfer.handle());
      curl_multi_add_handle(multi_.get(), transfer.handle());
      return std::nullopt;
    }
    client::Reply reply = reply_of(id, transfer, done.data.result);
    reply.bytes_received = bytes_received(id);
    cancel(reply.id);
    return reply;
  }

  Egress egress_;
  Milliseconds patience_;
  std::stop_token stop_;
  CurlUse use_;
  std::stop_token exit_ = use_.until_exit();
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(), curl_multi_cleanup};
  std::map<std::size_t, HttpTransfer> transfers_;
};

}  // namespace

std::unique_ptr<client::Transport> make_http_transport(Egress egress, Milliseconds patience, std::stop_token stop) {
  return std::make_unique<HttpTransport>(std::move(egress), patience, std::move(stop));
}

void prepare_http_for_exit() { CurlUse::prepare(); }

}  // namespace driftway
