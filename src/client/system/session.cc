#include "client/system/session.h"

#include "client/diagnostics.h"
#include "files/utc_time.h"

namespace driftway::client {
namespace {

constexpr int kEarlyRefreshIsSoonerBy = 6;
constexpr int kEarlyPausesAnEpoch = 30;  // It leaves one of these for sealing.

}  // namespace

Session::Session(SessionOptions options, const Clock& clock)
    : options_(std::move(options)),
      clock_(&clock),
      files_(options_.checkpoint, options_.state, options_.keeps_default_state, options_.notice, !options_.must_save),
      client_(failing_as(Cause::kBadFile, [&] { return files_.open(now()); })) {
  client_.allow_expired(options_.grace);
}

std::shared_ptr<const Snapshot> Session::saved() {
  if (options_.diagnostics || !client_.is_valid(now())) return nullptr;
  try {
    save({});
    return snapshot_of(client_.verdict(now()));
  } catch (const Failure&) {
    return nullptr;  // A refresh either mends that or tells of it.
  }
}

std::shared_ptr<const Snapshot> Session::refresh(const std::stop_token& stop) {
  has_shown_ = false;
  plain_verdict_.reset();
  const auto transport = new_transport(stop);
  reopen_files();
  if (client_.checkpoint().is_too_old(now())) replace_expired_checkpoint(*transport);
  ask(options_.sources, *transport);
  if (!client_.is_valid(now()) && options_.sources.empty()) ask_mirrors_of_other_states(*transport);
  if (!client_.is_valid(now())) needs_more_time_ = transport->now() >= transport->deadline();
  save(stop);
  Verdict verdict = client_.verdict(now());
  if (options_.diagnostics) verdict = with_diagnostics(stop);
  needs_more_time_ = false;
  tell_age(client_, now(), options_.notice);
  return snapshot_of(std::move(verdict));
}

std::unique_ptr<Transport> Session::new_transport(const std::stop_token& stop) const {
  auto transport = options_.new_transport(stop);
  if (needs_more_time_) transport->extend_deadline(kMoreForSlowLine);
  return transport;
}

// They have a deadline of their own, since in a stall the search for a later verdict can use up all of its time.
Verdict Session::with_diagnostics(const std::stop_token& stop) {
  const auto transport = new_transport(stop);
  try {
    while (true) {
      Verdict verdict = download_diagnostics(client_, sources_for(client_), *transport);
      save(stop);  // Another run may have shown a later verdict meanwhile.
      if (client_.verdict(now()).epoch == verdict.epoch) return verdict;
    }
  } catch (const Failure& failure) {
    needs_more_time_ = transport->now() >= transport->deadline();
    if (failure.cause == Cause::kNoVerdict && client_.is_valid(now()))
      plain_verdict_ = client_.snapshot_of(client_.table());
    throw;
  }
}

bool Session::has_outdated(const Snapshot& snapshot) const {
  return client_.statement() == nullptr || *client_.statement() != snapshot.statement || client_.has_slow_clock(now());
}

bool Session::is_outdated(const Snapshot& snapshot) {
  save({});
  return has_outdated(snapshot);
}

WallTime Session::next_refresh(WallTime planned_at) {
  WallTime time = client::next_refresh(has_shown_ ? client_ : Client(client_.checkpoint()), planned_at, random_);
  const Milliseconds epoch = client_.checkpoint().epoch_length;
  // Not in a long stall, in which each refresh asks every source.
  if (options_.refreshes_early && has_shown_ && planned_at < client_.successor_due() + 2 * epoch) {
    const WallTime from = std::max(planned_at, client_.successor_due());
    time = std::min(time, from + epoch / kEarlyPausesAnEpoch + (time - from) / kEarlyRefreshIsSoonerBy);
  }
  options_.notice(fmt::format("refresh next at {}", utc_text(std::chrono::ceil<Seconds>(time))));
  return time;
}

// The checkpoint's file may have been renewed since the start, or may now be of a relaunched network. One that is too
// old changes nothing, so a clock that leaps ahead for a moment costs the client nothing that it knows.
void Session::reopen_files() {
  if (std::error_code unseen; !std::filesystem::is_regular_file(options_.checkpoint, unseen)) return;
  const bool needs_another = client_.checkpoint().is_too_old(now());
  try {
    if (!needs_another && !files_.has_other_checkpoint()) return;
    ClientFiles files = files_;
    Client reopened = files.open(now());
    const Checkpoint given = reopened.checkpoint();
    if (given.is_too_old(now()) && !(needs_another && reopened.pins() != client_.pins())) return;
    if (client_.descends_from(given)) {
      reopened.resume(client_, now());
    } else if (!needs_another && given.network == client_.checkpoint().network &&
               given.term_start < client_.checkpoint().term_start) {
      return;  // It could only lead back.
    }
    files_ = std::move(files);
    client_ = std::move(reopened);
    client_.allow_expired(options_.grace);
  } catch (const std::runtime_error& cause) {
    if (needs_another) throw Failure(Cause::kBadFile, "{}", cause.what());
    options_.notice(fmt::format("it goes on from the checkpoint that it started with: {}", cause.what()));
  }
}

std::vector<std::string> Session::sources_for(const Client& client) {
  return RefreshOptions{options_.sources}.sources_for(client, random_);
}

void Session::replace_expired_checkpoint(Transport& transport) {
  files_.replace_expired(client_, now(), [&](const Checkpoint& start, const Client& state) {
    return leads_to(start, state.checkpoint(), sources_for(state), transport);
  });
}

void Session::ask_mirrors_of_other_states(Transport& transport) {
  const std::size_t known = client_.former_mirrors().size();
  if (!files_.add_mirrors_of_other_states(client_)) return;
  ask(draw_mirrors(std::span(client_.former_mirrors()).subspan(known), random_), transport);
}

void Session::ask(std::vector<std::string> sources, Transport& transport) {
  const RefreshOptions where{.sources = std::move(sources), .notice = options_.notice};
  Refresh(client_, where, random_, transport, [this] { return now(); }).errands().finish();
}

void Session::save(const std::stop_token& stop) {
  try {
    failing_as(Cause::kBadFile, [&] { files_.save(client_, now(), stop); });
  } catch (const Failure& failure) {
    if (options_.must_save) throw;
    options_.notice(failure.what());
  }
}

std::shared_ptr<const Snapshot> Session::snapshot_of(Verdict verdict) {
  has_shown_ = true;
  return client_.snapshot_of(std::move(verdict));
}

}  // namespace driftway::client
