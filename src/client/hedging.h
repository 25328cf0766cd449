// Gets files from sources of which some are dead, busy, slow or lying.
#pragma once

#include <deque>
#include <memory>

#include "client/served_files.h"
#include "client/transport.h"
#include "http/client/url.h"

namespace driftway::client {

struct Problem {
  Url source;
  std::string cause;
};

std::string told(std::span<const Problem> problems);  // "SOURCE: CAUSE; SOURCE: CAUSE"

struct Errand {
  // Returns once it is done, or throws Error to pass over the source. It is run again from the start after each
  // download, and must let through whatever else than Error the source throws. Each try of a source has its own copy.
  std::function<void(const Source&)> run;
  int waits = 1;                  // How many of the transport's usual waits its first file may take.
  std::size_t further_bytes = 0;  // As in FileRoom.
  // After a restart in a stall no mirror can tell which verdict is the latest, but each serves the one that it holds.
  // With this, a source that may be such a one gets a second turn, with its `held` files in place of `latest`.
  bool takes_held = false;
  bool expects_stall = false;  // That second turn then comes at once.
  Seconds retries_for{30};     // After the start, a source that was busy or cut short.
  SteadyTime deadline = SteadyTime::max();
  std::function<Milliseconds()> earned = [] { return Milliseconds{}; };  // Beyond that, by its progress so far.
  // Whether there is now an outcome to fall back on, so that the last slow sources are not worth a long wait.
  std::function<bool()> has_fallback = [] { return false; };
  // Whether to leave the other sources alone, when so many have said that they are busy.
  std::function<bool(int)> has_asked_enough = [](int /*busy_replies*/) { return false; };
  std::function<void(const Reply&)> on_reply = [](const Reply&) {};
};

// Errands that run one after another, and never block: whoever drives them does the waiting.
class Errands {
 public:
  explicit Errands(Transport& transport);
  Errands(const Errands&) = delete;
  Errands& operator=(const Errands&) = delete;
  ~Errands();

  Transport& transport() const { return transport_; }

  // It will ask the sources in order until the errand is done with one. The next is asked as soon as one fails, and
  // beside it if it is slow (a hedged request). `then` gets what was wrong with those that were passed over. It may add
  // more errands, and what it throws comes out of `next`.
  using Then = std::function<void(std::vector<Problem>)>;
  void add(std::vector<std::string> sources, Errand errand, Then then);

  // Until when to wait for the transport's next reply. Empty once all errands have ended.
  std::optional<SteadyTime> next();
  void resume(std::optional<Reply> reply);  // With that reply, or with none once that time has come.

  void finish() {
    while (const std::optional<SteadyTime> until = next()) resume(transport_.wait(*until));
  }

 private:
  class Hedging;
  struct Waiting {
    std::vector<std::string> sources;
    Errand errand;
    Then then;
  };

  Transport& transport_;
  std::deque<Waiting> waiting_;
  std::unique_ptr<Hedging> running_;  // The first of those.
};

// One errand, run to its end.
std::vector<Problem> ask_in_turn(std::span<const std::string> sources, Transport& transport, const Errand& errand);

}  // namespace driftway::client
