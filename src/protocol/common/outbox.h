#pragma once

#include <exception>
#include <span>

#include "protocol/common/messages.h"
#include "protocol/common/shown_rate.h"
#include "protocol/common/step_times.h"
#include "protocol/common/timeouts.h"

namespace driftway {

// Held by whatever starts jobs. A job that finishes after its holder is gone is dropped.
struct Lifetime {
  std::shared_ptr<const int> token = std::make_shared<const int>();
};

// The present step: its time, and the effects that the node's parts have asked for so far.
class Outbox {
 public:
  Outbox(Timeouts its_timeouts, const Digest& entropy) : timeouts(its_timeouts), random(entropy, "node") {}

  void begin(Now time);
  Effects end() { return std::exchange(effects, {}); }

  // Whether `time` has come. If not, the node is woken when it does.
  bool due(SteadyTime time);
  SteadyTime steady_time_of(WallTime time) const { return now.steady + (time - now.wall); }

  void send(LinkId link, const Message& message) { send(std::span(&link, 1), message); }
  std::size_t send(std::span<const LinkId> links, const Message& message);  // Returns the message's size.
  void store(Write write);                                                  // No message waits for it.
  void commit(Urgency urgency) { effects.urgency = std::max(effects.urgency, urgency); }
  void count(const std::string& name, std::uint64_t amount = 1) { counters[name] += amount; }
  void note_step(std::string_view literal_name) { step_times.note(literal_name, now.wall); }
  void notice(std::string text) { effects.notices.push_back(std::move(text)); }
  void warn(std::string text) { effects.warnings.push_back(std::move(text)); }

  // Runs `work` on another thread, then passes its result to `then` in a later step.
  template <typename Work, typename Then>
  void run(const Lifetime& owner, Work work, const Then& then) {
    effects.jobs.emplace_back([alive = std::weak_ptr(owner.token), work = std::move(work), then]() mutable -> Finished {
      try {
        return {[alive, then, result = work()]() mutable {
          if (!alive.expired()) then(std::move(result));
        }};
      } catch (const Invalid& cause) {  // Work on unchecked bytes has its own objection_to, so a quorum signed these.
        return {[text = std::string(cause.what())] { throw Error("{}", text); }};
      } catch (...) {
        return {[failure = std::current_exception()] { std::rethrow_exception(failure); }};
      }
    });
  }
  template <typename Work, typename Then>
  void run_judging(const Lifetime& owner, Work work, const Then& then) {
    run(owner, std::move(work), then);
    effects.jobs.back().judges = true;
  }

  const Timeouts timeouts;
  Random random;
  Now now;
  Effects effects;
  std::map<std::string, std::uint64_t> counters;
  ShownRate line;
  StepTimes step_times;  // Of the open epoch.
};

inline constexpr std::string_view kMetADefect = "it met a defect in this program, which is worth reporting";

// Runs work on what others sent, and returns why that is refused, if it is. Input that trips a defect, such as an
// index out of range, is refused too: it could be sent to every node at once. What is this machine's own, such as a
// failing disk or a lack of memory, is passed on.
template <typename Check>
std::optional<std::string> objection_to(Check check) {
  try {
    check();
    return std::nullopt;
  } catch (const Invalid& cause) {
    return cause.what();
  } catch (const std::runtime_error&) {
    throw;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& defect) {
    return fmt::format("{}: {}", kMetADefect, defect.what());
  }
}

}  // namespace driftway
