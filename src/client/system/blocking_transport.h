#pragma once

#include "base/clock.h"
#include "client/transport.h"

namespace driftway::client {

// Over a function that returns a file or throws Error, and so makes one download at a time.
class BlockingTransport : public Transport {
 public:
  using Get = std::function<Bytes(const std::string& source, const std::string& path)>;
  explicit BlockingTransport(Get get, Milliseconds patience = kDefaultSourcePatience)
      : get_(std::move(get)), patience_(patience) {}

  void start(std::size_t id, const std::string& source, const std::string& path) override {
    const SteadyTime began = now();
    try {
      reply_ = {.id = id, .file = get_(source, path)};
      reply_->bytes_received = reply_->file->size();
    } catch (const Error& cause) {
      const bool may_be_refusal = !counts_as_silence(now() - began);
      reply_ = {.id = id, .failure = cause.what(), .cause_is_lost = may_be_refusal, .may_lack_file = may_be_refusal};
    }
  }
  void cancel(std::size_t /*id*/) override { reply_.reset(); }
  std::size_t bytes_received(std::size_t /*id*/) const override { return 0; }
  std::optional<Reply> wait(SteadyTime /*until*/) override { return std::exchange(reply_, {}); }
  SteadyTime now() const override { return SystemClock().now().steady; }
  Milliseconds usual_wait() const override { return patience_; }
  Milliseconds patience() const override { return patience_; }

 private:
  // A silent source would be so for each other file too, and use up the others' time. But a refusal over a slow circuit
  // looks the same. So the first slow failures pass for refusals, and so does any that is well under the slowest.
  bool counts_as_silence(Milliseconds taken) {
    if (taken < patience_ / 4) return false;
    slowest_failure_ = std::max(slowest_failure_, taken);
    in_slow_failures_ += taken;
    return in_slow_failures_ > 3 * patience_ / 2 && taken >= 3 * slowest_failure_ / 4;
  }

  Get get_;
  Milliseconds patience_;
  std::optional<Reply> reply_;
  Milliseconds slowest_failure_{};
  Milliseconds in_slow_failures_{};
};

}  // namespace driftway::client
