// A transport whose caller makes the downloads and reads the clock, so that nothing here ever waits.
#pragma once

#include <map>

#include "client/hedging.h"

namespace driftway::client {

class SteppedTransport : public Transport {
 public:
  // The values are those of driftway_core.h.
  struct Action {
    enum class Kind : std::uint8_t { kDone, kGet, kDrop, kWait } kind = Kind::kDone;
    std::uint32_t download = 0;
    std::string url;
    std::size_t most_bytes = 0;
    Milliseconds wait{};
  };

  // Downloads are numbered on from `last_number`, so that a late answer is never taken for another refresh's.
  SteppedTransport(std::uint32_t& last_number, Milliseconds usual_wait, Milliseconds patience)
      : last_number_(last_number), usual_wait_(usual_wait), patience_(patience) {}

  void set_time(SteadyTime now) { now_ = std::max(now_, now); }
  Action step(Errands& errands);  // Runs them until there is something for the caller to do.

  // As driftway_progress and driftway_deliver.
  void note_progress(std::uint32_t number, std::size_t received_bytes, std::optional<std::size_t> stated_bytes);
  void deliver(std::uint32_t number, int status, std::string_view retry_after, ByteView body);
  void redirect(std::uint32_t number, int status, std::string_view location);  // As driftway_redirect.

  void start(std::size_t id, const std::string& source, const std::string& path) override;
  void cancel(std::size_t id) override;
  std::size_t bytes_received(std::size_t id) const override { return downloads_.at(id).received_bytes; }
  std::size_t bytes_left(std::size_t id) const override;
  std::optional<Reply> wait(SteadyTime until) override;  // Only what has come already.
  SteadyTime now() const override { return now_; }
  Milliseconds usual_wait() const override { return usual_wait_; }
  Milliseconds patience() const override { return patience_; }

 protected:
  std::optional<Action> take_action();  // The next download to start or drop.

 private:
  struct Download {
    std::uint32_t number = 0;
    Url url;
    std::size_t most_bytes = 0;
    DownloadPace pace;
    std::size_t received_bytes = 0;
    std::optional<std::size_t> stated_bytes;
    std::optional<Reply> reply;
    int redirects_left = 0;
  };

  Download* running(std::uint32_t number);
  void break_off(Download& download, std::string_view cause);

  std::uint32_t& last_number_;
  Milliseconds usual_wait_;
  Milliseconds patience_;
  SteadyTime now_;
  std::map<std::size_t, Download> downloads_;  // By id.
  std::deque<Action> actions_;                 // That the caller has yet to be given.
  std::optional<SteadyTime> until_;            // Of the wait that the errands are in.
};

}  // namespace driftway::client
