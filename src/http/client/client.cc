#include "http/client/client.h"

#include <thread>

#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr int kMostAttempts = 20;
constexpr int kMostAttemptsWhenWaiting = 60;  // A full queue of other exports takes a node two minutes.
constexpr Seconds kLongestPause{10};
constexpr Seconds kLongestWait{300};

}  // namespace

const std::string& Download::required() const {
  if (!body) throw Error("{}", cause);
  return *body;
}

HttpClient::HttpClient(const Egress& egress, Url base, Milliseconds patience, WhenBusy when_busy)
    : base_(std::move(base)), when_busy_(when_busy), transfer_(std::make_shared<HttpTransfer>(egress, patience)) {}

Download HttpClient::get(std::string_view path, std::string_view lasting_cause, std::size_t most_bytes) {
  long status = 0;
  const auto deadline = HttpTransfer::Clock::now() + HttpTransfer::kLongestDownload;
  const int most_attempts = when_busy_ == WhenBusy::kWait ? kMostAttemptsWhenWaiting : kMostAttempts;
  Seconds waited{};
  for (int attempts = 0;;) {
    transfer_->prepare(base_, path, deadline, most_bytes);
    status = transfer_->status(transfer_->perform());
    if (status != std::to_underlying(HttpStatus::kOk) && !lasting_cause.empty() &&
        transfer_->stated_cause() == lasting_cause) {
      return {.cause = transfer_->cause()};
    }
    const std::optional<Seconds> pause = transfer_->retry_after();
    const bool is_rationed = status == std::to_underlying(HttpStatus::kTooManyRequests);
    if (!pause || (when_busy_ != WhenBusy::kWait && !is_rationed)) break;
    // Other exports can use up the ration for as long as they fill the queue, though its pause is shorter.
    if (when_busy_ != WhenBusy::kWait || !is_rationed) ++attempts;
    if (attempts == most_attempts || waited >= kLongestWait) break;
    waited += std::min(*pause, kLongestPause);
    std::this_thread::sleep_for(std::min(*pause, kLongestPause));
  }

  Download result{.date = transfer_->date()};
  if (status == std::to_underlying(HttpStatus::kOk)) {
    result.body = std::move(transfer_->body());
    return result;
  }
  result.cause = transfer_->cause();
  if (transfer_->retry_after()) throw ServerBusy("{}", result.cause);
  if (status != std::to_underlying(HttpStatus::kNotFound)) throw Error("{}", result.cause);
  return result;
}

}  // namespace driftway
