#include "node/logging.h"

#include <poll.h>
#include <spdlog/sinks/ansicolor_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

namespace driftway {
namespace {

constexpr int kLongestWaitMs = 100;
constexpr std::size_t kLongestLineBytes = 3'800;  // A pipe that polls as writable takes 4,096 bytes at once.

class DroppingSink final : public spdlog::sinks::ansicolor_stderr_sink_mt {
 public:
  void log(const spdlog::details::log_msg& line) override {
    const std::lock_guard lock(mutex_);
    pollfd output{STDERR_FILENO, POLLOUT, 0};
    if (poll(&output, 1, dropped_ == 0 ? kLongestWaitMs : 0) == 0) {
      ++dropped_;
      return;
    }
    if (dropped_ != 0) {
      const std::string note =
          fmt::format("{} lines were dropped, since nothing read the log", std::exchange(dropped_, 0));
      ansicolor_sink::log({line.logger_name, spdlog::level::warn, note});
    }
    spdlog::details::log_msg cut = line;
    cut.payload = {line.payload.data(), std::min(line.payload.size(), kLongestLineBytes)};
    ansicolor_sink::log(cut);
  }

 private:
  std::mutex mutex_;
  std::size_t dropped_ = 0;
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
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("node", std::make_shared<DroppingSink>()));
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %^%l%$: %v", spdlog::pattern_time_type::utc);
  std::set_terminate(stop_with_cause);
}

}  // namespace driftway
