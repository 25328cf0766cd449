#include "node/logging.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/ansicolor_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/calendar.h"

namespace driftway {
namespace {

constexpr std::chrono::milliseconds kLongestLogWait{100};
constexpr std::size_t kMostUnwrittenBytes = 64 << 10;

void write_to_descriptor(std::string_view text) {
  while (!text.empty()) {
    pollfd output{STDERR_FILENO, POLLOUT, 0};
    poll(&output, 1, -1);  // Another program may have made a shared terminal non-blocking.
    const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
    if (size < 0 && errno != EAGAIN && errno != EINTR) return;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
}

// No call tells whether a write to a terminal or a file will block, so only this thread ever makes one.
class LogWriter {
 public:
  LogWriter() {
    // The thread takes no signal. With SIGTTOU blocked, a terminal also lets a job in the background write.
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    std::thread([this] { run(); }).detach();
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  // Waits until the line is written, so that a crash loses none, unless the writer is known to be stuck.
  void add(std::string_view line) {
    std::unique_lock lock(mutex_);
    if (dropped_ != 0 || unwritten_.size() > kMostUnwrittenBytes) {
      ++dropped_;
      return;
    }
    unwritten_ += line;
    const std::uint64_t number = ++added_;
    changed_.notify_all();
    if (!is_stuck_) is_stuck_ = !changed_.wait_for(lock, kLongestLogWait, [&] { return written_ >= number; });
  }

 private:
  [[noreturn]] void run() {
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [this] { return written_ != added_; });
      std::string text = std::exchange(unwritten_, {});
      if (dropped_ != 0) {
        text += fmt::format("{} lines were dropped, since nothing read the log\n", std::exchange(dropped_, 0));
      }
      const std::uint64_t taken = added_;
      lock.unlock();
      write_to_descriptor(text);
      lock.lock();
      written_ = taken;
      if (written_ == added_) is_stuck_ = false;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string unwritten_;
  std::uint64_t added_ = 0;  // These three count lines.
  std::uint64_t written_ = 0;
  std::uint64_t dropped_ = 0;
  bool is_stuck_ = false;
};

// The stream and its writer last until the process ends, which then does not wait for them.
std::FILE* stream_that_never_blocks() {
  const auto add = [](void* writer, const char* bytes, std::size_t size) {
    static_cast<LogWriter*>(writer)->add({bytes, size});
    return static_cast<ssize_t>(size);
  };
  std::FILE* stream = fopencookie(new LogWriter, "w", {.write = add});
  if (stream == nullptr) throw std::bad_alloc();
  setvbuf(stream, nullptr, _IOLBF, BUFSIZ);
  return stream;
}

// spdlog's own date and time are by gmtime.
class UtcStamp final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*by_gmtime*/,
              spdlog::memory_buf_t& line) override {
    fmt::format_to(std::back_inserter(line), "{:%FT%T}", utc_fields(std::chrono::floor<Milliseconds>(message.time)));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<UtcStamp>(); }
};

[[noreturn]] void stop_with_cause() {
  if (const std::exception_ptr failure = std::current_exception()) {
    try {
      std::rethrow_exception(failure);
    } catch (const std::exception& cause) {
      spdlog::error("stopping: {}", cause.what());
      std::_Exit(1);
    }
  }
  std::abort();
}

}  // namespace

void log_to_standard_error() {
  const bool has_colour = spdlog::sinks::ansicolor_stderr_sink_mt().should_color();
  stderr = stream_that_never_blocks();
  const auto sink = std::make_shared<spdlog::sinks::ansicolor_stderr_sink_mt>(has_colour ? spdlog::color_mode::always
                                                                                         : spdlog::color_mode::never);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", sink));
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<UtcStamp>('*').set_pattern("%*.%eZ %^%l%$: %v");
  spdlog::set_formatter(std::move(formatter));
  std::set_terminate(stop_with_cause);
}

}  // namespace driftway
