#include "http/client/client.h"

#include <thread>

#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr int kMostAttempts = 20;
constexpr int kMostAttemptsWhenWaiting = 60;  // A full queue of other exports takes a node two minutes.
constexpr Seconds kLongestPause{10};

}  // namespace

const std::string& Download::required() const {
  if (!body) throw Error("{}", cause);
  return *body;
}

HttpClient::HttpClient(std::string_view base, Milliseconds patience, WhenBusy when_busy)
    : base_(base), when_busy_(when_busy), transfer_(std::make_shared<HttpTransfer>(patience)) {}

Download HttpClient::get(std::string_view path) {
  long status = 0;
  const auto deadline = HttpTransfer::Clock::now() + HttpTransfer::kLongestDownload;
  const int most_attempts = when_busy_ == WhenBusy::kWait ? kMostAttemptsWhenWaiting : kMostAttempts;
  for (int attempt = 1;; ++attempt) {
    status = transfer_->status(curl_easy_perform(transfer_->prepare(base_, path, deadline)));
    const std::optional<Seconds> pause = transfer_->retry_after();
    const bool waits = when_busy_ == WhenBusy::kWait || status == std::to_underlying(HttpStatus::kTooManyRequests);
    if (!pause || !waits || attempt == most_attempts) break;
    std::this_thread::sleep_for(std::min(*pause, kLongestPause));
  }

  Download result{.date = transfer_->date()};
  if (status == std::to_underlying(HttpStatus::kOk)) {
    result.body = std::move(transfer_->body());
    return result;
  }
  result.cause = transfer_->cause();
  if (status != std::to_underlying(HttpStatus::kNotFound)) throw Error("{}", result.cause);
  return result;
}

}  // namespace driftway
