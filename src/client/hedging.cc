#include "client/hedging.h"

#include <map>
#include <ranges>
#include <set>

namespace driftway::client {
namespace {

constexpr std::size_t kMostAtOnce = 6;
constexpr std::size_t kHedgesBeforeSlowing = 12;  // By then the client's own line is the likely cause.
constexpr std::size_t kMostSlowings = 6;
constexpr std::size_t kHedgesAThinning = 4;
constexpr std::size_t kTrickleDivisor = 8;
constexpr int kPartOfTimeAsLeader = 4;
constexpr int kWaitsABusyReply = 3;
constexpr int kMostWaitsWhenCrowded = 10;
constexpr int kLateWakeDivisor = 4;
constexpr int kWakesADownload = 3;
constexpr int kMostWaitsExcused = 8;
constexpr int kBusyRepliesBeforePausing = 2;
constexpr Milliseconds kFirstPause{500};
constexpr Milliseconds kLongestPause{8000};
constexpr Seconds kLeastWaitForLast{30};
constexpr std::size_t kUselessBytesASecond = 1200;  // So a new client's file is worth a whole refresh's time.
constexpr std::size_t kLeastBytesASecondOnCourse = 8000;
constexpr int kMostWaitsOnCourse =
    3;  // For a small file. A large one gets more, since it has a smaller share of the line.
constexpr Seconds kLongestOnCourse{30};
constexpr int kSourcesBeforeHeld = 4;  // Outside a stall, one of them has the latest.
constexpr const char* kOutOfTime = "the refresh ran out of time. On a very slow line, raise the timeout";

// Not an Error, so that it passes through the errand.
struct FileNeeded : std::exception {
  explicit FileNeeded(std::string needed) : path(std::move(needed)) {}
  std::string path;
};

}  // namespace

// An errand blocks on its source. To follow several sources on one thread, it is run again over the files that a source
// has sent so far, until it asks for no other. A source's `held` files count as another source, after all the real
// ones.
class Errands::Hedging {
 public:
  Hedging(std::span<const std::string> sources, Transport& transport, const Errand& errand)
      : sources_(sources), transport_(transport), errand_(errand), usual_wait_(transport.usual_wait() * errand.waits) {
    for (std::size_t source = 0; source < sources.size(); ++source) queue_.emplace(began_at_, source);
  }

  std::optional<SteadyTime> next() {
    note_kept_files();
    let_download_end();
    if (is_done_ || has_given_up_ || (queue_.empty() && attempts_.empty()) || is_out_of_time()) return std::nullopt;
    until_ = std::min(deadline(), !queue_.empty()   ? std::max(queue_.begin()->first, hedge_at_)
                                  : may_thin_last() ? std::min(hedge_at_, give_up_at())
                                                    : give_up_at());
    return until_;  // Also when that time has passed, since an answer may have come while this machine was busy.
  }

  void resume(std::optional<Reply> reply) {
    if (reply) return take(std::move(*reply));
    let_download_end();
    has_given_up_ = is_out_of_time() || (queue_.empty() && until_ == give_up_at());
    if (has_given_up_) return;
    if (queue_.empty()) {
      ++hedges_;
      thin_out();
      postpone_hedge(hedge_wait());
    } else if (is_on_course()) {
      postpone_hedge(usual_wait_);
    } else if (!excuse_sources(transport_.now() - until_)) {
      start_next();
    }
  }

  std::vector<Problem> end() {
    leave_the_rest();
    return std::move(problems_);
  }

 private:
  struct Attempt {
    std::function<void(const Source&)> run;
    SteadyTime started_at;
    std::map<std::string, Reply> replies;  // By path.
    std::size_t bytes = 0;                 // In those.
    std::size_t bytes_received = 0;        // On the line, by its downloads that have ended.
    std::size_t progress_last_seen = 0;
    bool was_set_aside = false;
    std::string awaited;
    std::optional<std::string> had_overtime_for;  // A path.
  };

  const std::string& name_of(std::size_t source) const { return sources_[source % sources_.size()]; }
  bool is_held(std::size_t source) const { return source >= sources_.size(); }
  SteadyTime deadline() const { return deadline_ == SteadyTime::max() ? deadline_ : deadline_ + errand_.earned(); }
  bool is_out_of_time() const { return !is_done_ && transport_.now() >= deadline(); }

  // A refresh keeps nothing of a file that it breaks off. So on a line that is too slow for its files, each try would
  // fail at the same place. A liar gains no more by this than by junk, since both come out of one allowance.
  void let_download_end() {
    if (!is_out_of_time() || errand_.has_fallback()) return;
    for (auto& [source, attempt] : attempts_) {
      const auto received = static_cast<double>(attempt.bytes_received + transport_.bytes_received(source));
      if (received == 0 || attempt.had_overtime_for == attempt.awaited) continue;
      const auto needed =
          (transport_.now() - attempt.started_at) * (static_cast<double>(transport_.bytes_left(source)) / received);
      if (needed > kStallsARefresh * transport_.patience()) continue;
      attempt.had_overtime_for = attempt.awaited;
      deadline_ += transport_.give_back(std::chrono::ceil<Milliseconds>(needed) + transport_.patience());
      return;
    }
  }

  void leave_the_rest() {
    for (const auto& [source, attempt] : attempts_) {
      transport_.cancel(source);
      if (attempt.started_at + usual_wait_ <= transport_.now()) problems_.push_back({name_of(source), "it is slow"});
    }
    if (!is_out_of_time() || (attempts_.empty() && queue_.empty())) return;
    const std::size_t next = attempts_.empty() ? queue_.begin()->second : attempts_.begin()->first;
    problems_.insert(problems_.begin(), {name_of(next), kOutOfTime});
  }

  // The time that it took to ask them all, or to get the fallback, says how slow the client's own line may be.
  SteadyTime give_up_at() const {
    if (!errand_.has_fallback()) return SteadyTime::max();
    const SteadyTime since = std::max(last_start_, last_without_fallback_);
    return since + std::max<Milliseconds>(kLeastWaitForLast, since - began_at_);
  }

  // The last sources share a slow line too. Each thinning begins a download anew, so that must end.
  bool may_thin_last() const { return attempts_.size() > 1 && hedges_ <= kHedgesBeforeSlowing * kMostSlowings; }

  void start_next() {
    if (!attempts_.empty()) ++hedges_;
    if (thin_out()) return postpone_hedge(hedge_wait());
    const std::size_t source = queue_.extract(queue_.begin()).mapped();
    if (attempts_.size() == kMostAtOnce) drop_slowest();
    const SteadyTime now = transport_.now();
    hedge_at_ = now + back_off_ + hedge_wait();
    has_excused_ = false;
    last_start_ = now;
    Attempt& attempt = attempts_[source] = {errand_.run};
    if (auto earlier = set_aside_.extract(source)) attempt = std::move(earlier.mapped());
    attempt.started_at = now;
    advance(source);
  }

  // A busy source shows that sound ones are slow too, and a second copy of a file would only take another's turn.
  Milliseconds hedge_wait() const {
    const int for_crowding = std::min(1 + kWaitsABusyReply * busy_replies_, kMostWaitsWhenCrowded);
    if (was_thinned_ && has_no_leader()) return usual_wait_;
    return usual_wait_ * std::max(for_crowding, 1 << std::min(hedges_ / kHedgesBeforeSlowing, kMostSlowings));
  }

  std::size_t progress_of(std::size_t source) const {
    return attempts_.at(source).bytes + transport_.bytes_received(source);
  }

  // Whether a download is about to end, so that a second copy would only take another client's turn. A liar can use
  // this too, but it must keep sending, and only for a bounded time.
  bool is_on_course() const {
    const Milliseconds allowed =
        std::min<Milliseconds>(usual_wait_ * kMostWaitsOnCourse * errand_.waits, kLongestOnCourse);
    return std::ranges::any_of(attempts_, [&](const auto& each) {
      const Milliseconds taken = transport_.now() - each.second.started_at;
      const std::size_t received = transport_.bytes_received(each.first);
      const std::size_t bytes_a_second = received * std::milli::den / (taken.count() + 1);
      return taken < allowed && bytes_a_second >= kLeastBytesASecondOnCourse &&
             transport_.bytes_left(each.first) <= bytes_a_second * (allowed - taken).count() / std::milli::den;
    });
  }

  // A download that states no size may be endless junk. Once such ones have led for a good part of the time, none is
  // worth beginning another anew for, and all share the line to the end.
  bool has_no_leader() const {
    return transport_.now() >= lead_ends_at() &&
           std::ranges::all_of(std::views::keys(attempts_),
                               [&](std::size_t source) { return transport_.bytes_left(source) == SIZE_MAX; });
  }
  SteadyTime lead_ends_at() const { return began_at_ + (errand_.deadline - began_at_) / kPartOfTimeAsLeader; }

  // If two downloads move and neither ends, the client's own line is the likely cause, so the one that is farthest from
  // its end makes way for a while. What is left may be junk: the other gets another turn, and turns grow longer until
  // one is long enough. A source that trickles cannot hold the lead by saying that little is left.
  bool thin_out() {
    std::map<std::size_t, std::size_t> moved;  // By source.
    for (auto& [source, attempt] : attempts_) {
      const std::size_t progress = progress_of(source);
      const std::size_t before = std::exchange(attempt.progress_last_seen, progress);
      if (progress > before) moved[source] = progress - before;
    }
    if (moved.size() < 2 || has_no_leader()) return false;
    const std::size_t most = std::ranges::max(std::views::values(moved));
    const std::size_t behind = std::ranges::min(std::views::keys(moved), {}, [&](std::size_t source) {
      return std::tuple(moved[source] * kTrickleDivisor >= most, SIZE_MAX - transport_.bytes_left(source),
                        progress_of(source), attempts_.at(source).started_at);
    });
    transport_.cancel(behind);
    attempts_.erase(behind);
    queue_.emplace(began_at_, behind);
    hedges_ += kHedgesAThinning;
    was_thinned_ = true;
    return true;
  }

  void drop_slowest() {
    const std::size_t source = std::ranges::min(std::views::keys(attempts_), {}, [&](std::size_t each) {
      return std::pair(progress_of(each), attempts_.at(each).started_at);
    });
    attempts_.at(source).bytes_received += transport_.bytes_received(source);
    transport_.cancel(source);
    pass_over(source, "it is slow", Milliseconds{});
  }

  void take(Reply reply) {
    errand_.on_reply(reply);
    const std::size_t source = reply.id;
    attempts_.at(source).bytes_received += reply.bytes_received;
    if (!errand_.has_fallback()) last_without_fallback_ = transport_.now();
    const bool is_behind = reply.failure.contains(kNotCaughtUp);
    if (is_behind || reply.cause_is_lost) queue_held(source, is_behind && errand_.expects_stall);
    // That says nothing of any line, so there is no need to back off. But one such source is tried at a time.
    if (reply.retry_after && is_behind) {
      return pass_over(source, reply.failure, *reply.retry_after * std::ssize(sources_));
    }
    if (reply.retry_after) {
      ++busy_replies_;
      pass_over(source, reply.failure, reply.retry_after);
      return back_off();
    }
    Attempt& attempt = attempts_.at(source);
    const bool is_first_file = attempt.replies.empty();
    if (reply.file) attempt.bytes += reply.file->size();
    attempt.replies[attempt.awaited] = std::move(reply);
    advance(source);
    // A change of committee takes a second file. Only the first counts, so a staller can buy no more than one wait.
    if (is_first_file && attempts_.contains(source)) postpone_hedge(hedge_wait());
  }

  // Not last, or each slow source in the queue would keep it back.
  void queue_held(std::size_t source, bool comes_first) {
    if (!errand_.takes_held || is_held(source) || !maybe_behind_.insert(source).second) return;
    auto place = queue_.begin();
    for (int ahead = 0; !comes_first && place != queue_.upper_bound(began_at_); ++place) {
      if (!is_held(place->second) && ++ahead > kSourcesBeforeHeld) break;
    }
    queue_.emplace_hint(place, began_at_, sources_.size() + source);
  }

  // A machine that wakes late is starved, and more downloads would only add to its load. But only once for each source
  // that it asks, or it would never leave a staller.
  bool excuse_sources(Milliseconds lateness) {
    if (attempts_.empty() || lateness <= usual_wait_ / kLateWakeDivisor) return false;
    if (std::exchange(has_excused_, true)) return false;
    postpone_hedge(std::min(usual_wait_ + kWakesADownload * lateness, kMostWaitsExcused * usual_wait_));
    return true;
  }

  void postpone_hedge(Milliseconds wait) { hedge_at_ = std::max(hedge_at_, transport_.now() + wait); }

  // When all are busy, refusals fill every line unless each client's pauses grow exponentially.
  void back_off() {
    if (!attempts_.empty()) postpone_hedge(hedge_wait());
    if (busy_replies_ <= kBusyRepliesBeforePausing) return;
    back_off_ = std::clamp(2 * back_off_, kFirstPause, kLongestPause);
    hedge_at_ += back_off_;
    if (hedge_at_ > began_at_ + errand_.retries_for) queue_.erase(queue_.upper_bound(began_at_), queue_.end());
  }

  void advance(std::size_t source) {
    Attempt& attempt = attempts_.at(source);
    const auto downloaded = [&](const std::string& path) {
      const auto found = attempt.replies.find(path);
      if (found == attempt.replies.end()) throw FileNeeded(path);
      const Reply& reply = found->second;
      if (reply.may_lack_file) throw Invalid("{}", reply.failure);
      if (!reply.file) throw Error("{}", reply.failure);
      return *reply.file;
    };
    try {
      attempt.run(downloaded);
    } catch (const FileNeeded& needed) {
      note_kept_files();
      if (!transport_.room.has_space(source, 0, 0, 0)) return pass_over(source, kOutOfRoom);
      if (is_behind_another(source)) return set_aside(source);
      attempt.awaited = needed.path;
      return transport_.start(source, name_of(source), is_held(source) ? held_path(needed.path) : needed.path);
    } catch (const Error& cause) {
      return pass_over(source, cause.what());
    } catch (const std::bad_alloc&) {
      return pass_over(source, kTooLargeForMemory);
    }
    attempts_.erase(source);
    is_done_ = true;
  }

  // Junk shows only at its last byte, so on a slow line a few liars could use up the time before any honest source's
  // turn. A staller gains nothing, since only bytes that came count.
  void give_back_time_of(const Attempt& useless) {
    if (deadline_ == SteadyTime::max() || errand_.has_fallback()) return;
    const Milliseconds used = transport_.now() - began_at_ - (deadline_ - errand_.deadline);
    deadline_ +=
        transport_.give_back(std::min<Milliseconds>(used, Seconds{useless.bytes_received / kUselessBytesASecond}));
  }

  void note_kept_files() {
    transport_.room = {.further_bytes = errand_.further_bytes};
    for (const auto* attempts : {&attempts_, &set_aside_}) {
      for (const auto& [source, attempt] : *attempts) transport_.room.kept_bytes[source] = attempt.bytes;
    }
  }

  // Whether its first file has just come, and another source is already sending its second.
  bool is_behind_another(std::size_t source) const {
    const Attempt& attempt = attempts_.at(source);
    return attempt.replies.size() == 1 && !attempt.was_set_aside &&
           std::ranges::any_of(
               attempts_, [&](const auto& other) { return other.first != source && !other.second.replies.empty(); });
  }

  // It goes on from there as the next hedge, if one is needed.
  void set_aside(std::size_t source) {
    attempts_.at(source).was_set_aside = true;
    set_aside_.insert(attempts_.extract(source));
    queue_.emplace(SteadyTime::min(), source);
  }

  void pass_over(std::size_t source, std::string cause, std::optional<Milliseconds> retry_after = {}) {
    give_back_time_of(attempts_.at(source));
    attempts_.erase(source);
    problems_.push_back({name_of(source), std::move(cause)});
    const SteadyTime now = transport_.now();
    hedge_at_ = now;
    if (retry_after && now + *retry_after <= began_at_ + errand_.retries_for)
      queue_.emplace(now + *retry_after, source);
    if (errand_.has_asked_enough(busy_replies_)) queue_.clear();
  }

  std::span<const std::string> sources_;
  Transport& transport_;
  const Errand& errand_;
  Milliseconds usual_wait_;
  SteadyTime began_at_ = transport_.now();
  SteadyTime deadline_ = errand_.deadline;
  SteadyTime hedge_at_ = began_at_;
  SteadyTime until_;
  SteadyTime last_start_ = began_at_;
  SteadyTime last_without_fallback_ = began_at_;
  std::multimap<SteadyTime, std::size_t> queue_;  // Sources, by when they may be asked. Retries are after began_at_.
  std::map<std::size_t, Attempt> attempts_;       // By source. Each awaits one download.
  std::map<std::size_t, Attempt> set_aside_;
  std::set<std::size_t> maybe_behind_;
  std::size_t hedges_ = 0;
  int busy_replies_ = 0;
  Milliseconds back_off_{};
  bool has_excused_ = false;
  bool was_thinned_ = false;
  bool is_done_ = false;
  bool has_given_up_ = false;
  std::vector<Problem> problems_;
};

std::string told(std::span<const Problem> problems) {
  std::string text;
  for (const auto& [source, cause] : problems) text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", source, cause);
  return text;
}

Errands::Errands(Transport& transport) : transport_(transport) {}
Errands::~Errands() = default;

void Errands::add(std::vector<std::string> sources, Errand errand, Then then) {
  waiting_.push_back({std::move(sources), std::move(errand), std::move(then)});
}

std::optional<SteadyTime> Errands::next() {
  while (!waiting_.empty()) {
    Waiting& first = waiting_.front();
    if (!running_) running_ = std::make_unique<Hedging>(first.sources, transport_, first.errand);
    if (const std::optional<SteadyTime> until = running_->next()) return until;
    std::vector<Problem> problems = std::exchange(running_, nullptr)->end();
    const Then then = std::move(first.then);
    waiting_.pop_front();
    then(std::move(problems));
  }
  return std::nullopt;
}

void Errands::resume(std::optional<Reply> reply) { running_->resume(std::move(reply)); }

std::vector<Problem> ask_in_turn(std::span<const std::string> sources, Transport& transport, const Errand& errand) {
  std::vector<Problem> problems;
  Errands errands(transport);
  errands.add({sources.begin(), sources.end()}, errand, [&](std::vector<Problem> met) { problems = std::move(met); });
  errands.finish();
  return problems;
}

}  // namespace driftway::client
