#include "capi/core/handle.h"

#include "capi/core/choice.h"
#include "client/state_name.h"
#include "http/client/direct.h"

using namespace driftway;
using namespace driftway::capi;
using client::Cause;
using client::Failure;

namespace {

using Kind = client::SteppedTransport::Action::Kind;
static_assert(std::array<int, 4>{DRIFTWAY_DONE, DRIFTWAY_GET, DRIFTWAY_DROP, DRIFTWAY_WAIT} ==
              std::array{int(Kind::kDone), int(Kind::kGet), int(Kind::kDrop), int(Kind::kWait)});

client::Client opened(ByteView bytes) {
  return failing_as(Cause::kBadFile, [&] { return client::Client::open(bytes); });
}

WallTime time_of_ms(std::int64_t ms) { return time_of(ms / std::milli::den) + Milliseconds{ms % std::milli::den}; }

// The steady clock counts from the first step, so that no clock's origin can make a sum overflow.
void set_times(Steps& steps, std::int64_t now_ms, std::int64_t steady_ms) {
  constexpr std::uint64_t kLongestRefreshMs = std::uint64_t{1} << 40;
  steps.now = time_of_ms(now_ms);
  if (!steps.refresh) steps.first_steady_ms = steady_ms;
  if (steady_ms < steps.first_steady_ms) return;
  const auto passed = static_cast<std::uint64_t>(steady_ms) - static_cast<std::uint64_t>(steps.first_steady_ms);
  steps.transport.set_time(SteadyTime{Milliseconds{std::min(passed, kLongestRefreshMs)}});
}

}  // namespace

void ClientSettings::set(std::string_view name, std::string_view value) {
  if (name == "from") {
    refresh.sources.emplace_back(value);
  } else if (name == "timeout") {
    patience = Seconds{client::number_value(value, 1, kLongestSourcePatience.count())};
  } else if (name == "allow_expired") {
    grace = client::grace_value(value);
  } else {
    throw Invalid("there is no such setting");
  }
}

client::Client& driftway_client::loaded() {
  if (!client) throw Failure(Cause::kBadArgument, "no checkpoint is loaded");
  client->allow_expired(settings.grace);
  return *client;
}

std::shared_ptr<const client::Snapshot> driftway_client::snapshot(WallTime now) {
  const client::Client& shown = steps ? steps->before : loaded();
  shown.check_is_valid(now);
  if (!decoded || decoded->statement != *shown.statement()) decoded = shown.snapshot_of(shown.table());
  return decoded;
}

const client::RefreshOptions& driftway_client::begin_refresh() {
  steps.reset();
  next_refresh.reset();
  if (decoded && decoded->verdict.has_diagnostics) decoded.reset();
  notices.clear();
  settings.refresh.notice = [this](const std::string& notice) { notices += notice + "\n"; };
  return settings.refresh;
}

void driftway_client::end_refresh(std::span<const client::Problem> problems, WallTime now) {
  try {
    loaded().check_is_valid(now);
  } catch (const Failure& failure) {
    throw Failure(failure.cause, "{}{}{}", failure.what(), problems.empty() ? "" : "; ", told(problems));
  }
  tell_age(*client, now, settings.refresh.notice);
}

driftway_client* driftway_new() { return new (std::nothrow) driftway_client; }
void driftway_free(driftway_client* client) { delete client; }
const char* driftway_error(const driftway_client* client) { return client->error.c_str(); }
const char* driftway_notices(const driftway_client* client) { return client->notices.c_str(); }

int driftway_configure(driftway_client* client, const driftway_setting* settings, size_t setting_count) {
  return client->guarded([&] {
    ClientSettings given;
    for_each_setting({settings, setting_count}, [&](std::string_view name, std::string_view value) {
      if (name == "https_only") {
        given.refresh.is_https_only = client::flag_value(value);
      } else if (name == "proxied") {
        given.is_proxied = client::flag_value(value);
      } else {
        given.set(name, value);
      }
    });
    client->steps.reset();
    client->settings = std::move(given);
  });
}

int driftway_load_bytes(driftway_client* client, const uint8_t* trusted, size_t size) {
  return client->guarded([&] {
    client->steps.reset();
    client->client = opened({trusted, size});
    client->decoded.reset();
  });
}

int driftway_resume_bytes(driftway_client* client, const uint8_t* state, size_t size, int64_t now) {
  return client->guarded([&] {
    client->steps.reset();
    failing_as(Cause::kBadFile, [&] { client->loaded().resume(opened({state, size}), time_of(now)); });
  });
}

int driftway_load(driftway_client* client, driftway_bytes trusted) {
  return driftway_load_bytes(client, trusted.data, trusted.size);
}

int driftway_resume(driftway_client* client, driftway_bytes state, int64_t now) {
  return driftway_resume_bytes(client, state.data, state.size, now);
}

int driftway_state_suffix(driftway_client* client, const char** suffix) {
  return client->guarded([&] {
    client->state_suffix = client::state_suffix(client->loaded().checkpoint().network);
    *suffix = client->state_suffix.c_str();
  });
}

int driftway_is_foreign_state(driftway_client* client, const uint8_t* state, size_t size, int* is_foreign) {
  return client->guarded([&] {
    *is_foreign = opened({state, size}).checkpoint().network == client->loaded().checkpoint().network ? 0 : 1;
  });
}

int driftway_check_direct(driftway_client* client, const char* url, const char* const* environment, size_t count) {
  return client->guarded([&] {
    const auto [is_to_any_host, cause] = objection_to_direct(url, {environment, count});
    if (cause.empty()) return;
    throw Failure(is_to_any_host ? Cause::kBadArgument : Cause::kOther, "{}, so nothing was sent", cause);
  });
}

int driftway_save(driftway_client* client, driftway_bytes* state) {
  return client->guarded([&] {
    client->saved = client->loaded().saved();
    *state = {client->saved.data(), client->saved.size()};
  });
}

int driftway_begin_refresh(driftway_client* client, const uint8_t* entropy) {
  return client->guarded([&] {
    const client::Client& present = client->loaded();
    client->begin_refresh();
    const ClientSettings& settings = client->settings;
    const Milliseconds usual_wait = settings.is_proxied ? kUsualProxyWait : kUsualDirectWait;
    client->steps = std::make_unique<Steps>(present, random_of(entropy, "client"), client->last_download, usual_wait,
                                            settings.patience);
  });
}

int driftway_step(driftway_client* client, int64_t now_ms, int64_t steady_ms, const driftway_action** action) {
  *action = &(client->action = {.kind = DRIFTWAY_DONE, .url = ""});
  return client->guarded([&] {
    std::unique_ptr<Steps> steps = std::move(client->steps);  // So that any failure ends the refresh.
    if (!steps) throw Failure(Cause::kBadArgument, "no refresh has begun");
    set_times(*steps, now_ms, steady_ms);
    if (!steps->refresh) {
      if (client->needs_more_time) steps->transport.extend_deadline(client::kMoreForSlowLine);
      steps->refresh.emplace(client->loaded(), client->settings.refresh, steps->random, steps->transport,
                             [&now = steps->now] { return now; });
    }
    auto [kind, download, url, most_bytes, wait] = steps->transport.step(steps->refresh->errands());
    if (kind == Kind::kDone) {
      client->needs_more_time =
          !client->loaded().is_valid(steps->now) && steps->transport.now() >= steps->transport.deadline();
      return client->end_refresh(steps->refresh->problems(), steps->now);
    }
    client->url = std::move(url);
    client->action = {std::to_underlying(kind), download, client->url.c_str(), static_cast<std::uint32_t>(most_bytes),
                      static_cast<std::uint32_t>(wait.count())};
    client->steps = std::move(steps);
  });
}

int driftway_progress(driftway_client* client, uint32_t download, size_t received_bytes, int64_t stated_bytes) {
  return client->guarded([&] {
    const auto stated = static_cast<std::size_t>(std::min<std::int64_t>(stated_bytes, INT32_MAX));
    if (!client->steps) return;
    client->steps->transport.note_progress(download, received_bytes,
                                           stated_bytes < 0 ? std::nullopt : std::optional(stated));
  });
}

int driftway_deliver(driftway_client* client, uint32_t download, int status, const char* retry_after,
                     const uint8_t* body, size_t size) {
  return client->guarded([&] {
    if (!client->steps) return;
    client->steps->transport.deliver(download, status, retry_after == nullptr ? "" : retry_after, {body, size});
  });
}

int driftway_redirect(driftway_client* client, uint32_t download, int status, const char* location) {
  return client->guarded([&] {
    if (client->steps) client->steps->transport.redirect(download, status, location == nullptr ? "" : location);
  });
}

int driftway_plan_refresh(driftway_client* client, const uint8_t* entropy, int64_t now, int64_t* when) {
  return client->guarded([&] {
    Random random = random_of(entropy, "client");
    *when = seconds_of(client::next_refresh(client->loaded(), time_of(now), random)) + 1;
  });
}

int driftway_sleep_before_refresh(driftway_client* client, const uint8_t* entropy, int64_t now_ms, int64_t steady_ms,
                                  uint32_t* sleep_ms) {
  return client->guarded([&] {
    constexpr std::int64_t kFarthestMs = std::int64_t{1} << 60;  // So that no difference overflows.
    const WallTime wall = time_of_ms(now_ms);
    const SteadyTime steady{Milliseconds{std::clamp(steady_ms, -kFarthestMs, kFarthestMs)}};
    if (!client->next_refresh) {
      Random random = random_of(entropy, "client");
      client->next_refresh.emplace(client::next_refresh(client->loaded(), wall, random), wall, steady);
    }
    *sleep_ms = static_cast<std::uint32_t>(client->next_refresh->next_sleep(wall, steady).count());
  });
}

int driftway_summarize(driftway_client* client, int64_t now, driftway_summary* summary) {
  return client->guarded([&] { *summary = summary_of(*client->snapshot(time_of(now))); });
}

int driftway_choose_at(driftway_client* client, const driftway_setting* settings, size_t setting_count, int64_t now,
                       const driftway_choice** choice) {
  *choice = nullptr;
  return client->guarded([&] {
    const client::Filter filter = filter_of({settings, setting_count});
    const auto snapshot = client->snapshot(time_of(now));
    *choice = new OwnedChoice(snapshot, client::Choice(snapshot->verdict, filter), time_of(now));
  });
}
