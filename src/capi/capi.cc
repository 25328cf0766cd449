#include <cmath>
#include <ranges>

#include "capi/driftway_audit.h"
#include "client/diagnostics.h"
#include "client/filter.h"
#include "client/http_transport.h"
#include "client/refresh.h"
#include "geo/country_codes.h"

using namespace driftway;

struct driftway_client {  // NOLINT(readability-identifier-naming): named by the C interface.
  std::optional<client::Client> loaded;
  std::string error;
  Bytes saved;
  std::string proxy;
  std::optional<Verdict> diagnostics;  // Until the next load or refresh.
};

namespace {

template <typename Work>
int guarded(driftway_client* handle, Work work) {
  try {
    handle->error.clear();
    work();
    return 0;
  } catch (const std::bad_alloc&) {
    handle->error = "out of memory";  // Short enough to need no allocation.
    return 1;
  } catch (const std::exception& cause) {
    handle->error = cause.what();
    return 1;
  }
}

client::Client& loaded(driftway_client* handle) {
  if (!handle->loaded) throw Error("no checkpoint is loaded");
  return *handle->loaded;
}

WallTime time_of(std::int64_t seconds) {
  if (seconds < 0 || seconds > std::int64_t{1} << 36) throw Error("the time {} is not in Unix seconds", seconds);
  return WallTime{Seconds{seconds}};
}

std::int64_t seconds_of(WallTime time) { return std::chrono::floor<Seconds>(time.time_since_epoch()).count(); }

std::vector<Country> countries_in(const char* list) {
  return list == nullptr ? std::vector<Country>{} : parse_countries(list);
}

std::unique_ptr<client::Transport> transport_of(const driftway_client& handle, driftway_download download, void* user) {
  if (download == nullptr) return make_http_transport(kDefaultSourcePatience, handle.proxy);
  return std::make_unique<client::BlockingTransport>([=](const std::string& source, const std::string& path) {
    driftway_bytes file{};
    if (download(user, source.c_str(), path.c_str(), &file) != 0) throw Error("cannot get {}", path);
    return Bytes(file.data, file.data + file.size);
  });
}

// `from()` gives the sources, or the generator to draw mirrors with.
template <typename From>
int refresh_client(driftway_client* handle, From from, driftway_download download, void* user, std::int64_t now) {
  return guarded(handle, [&] {
    handle->diagnostics.reset();
    auto sources = from();
    const auto transport = transport_of(*handle, download, user);
    const SteadyTime began_at = transport->now();
    const auto problems = client::refresh(loaded(handle), sources, *transport, time_of(now));
    try {
      loaded(handle).verdict(time_of(now) + (transport->now() - began_at));
    } catch (const Error& failure) {
      std::string text = failure.what();
      for (const auto& problem : problems) text += fmt::format("; {}: {}", problem.source, problem.cause);
      throw Error("{}", text);
    }
  });
}

Random secret_random() { return {system_entropy(), "client"}; }

void show(const Audited& relay, const Finding& finding, bool has_score, driftway_visit visit, void* user) {
  const std::string addresses = to_string(relay.addresses);
  const std::string country(relay.claim.country.text());
  const std::string status(to_string(finding.status));
  const std::string reason(to_string(finding.reason));
  const std::string basis(to_string(finding.basis));
  const std::string possible =
      fmt::format("{}", fmt::join(std::views::transform(finding.countries, &Country::text), ","));
  const std::optional<Estimate>& estimate = finding.estimate;
  const driftway_relay row{relay.id.c_str(),
                           addresses.c_str(),
                           country.c_str(),
                           status.c_str(),
                           reason.c_str(),
                           possible.c_str(),
                           has_score ? finding.score_percent / 100.0 : NAN,
                           estimate ? estimate->position.latitude_tenths / 10.0 : NAN,
                           estimate ? estimate->position.longitude_tenths / 10.0 : NAN,
                           estimate ? static_cast<double>(estimate->radius_km) : NAN,
                           finding.since ? std::int64_t{finding.since->value} : -1,
                           finding.margin,
                           finding.within_km,
                           basis.c_str()};
  visit(user, &row);
}

int select_relays(driftway_client* handle, const driftway_filter* filter, client::Breadth breadth, std::int64_t now,
                  driftway_visit visit, void* user) {
  return guarded(handle, [&] {
    const driftway_filter asked = filter == nullptr ? driftway_filter{} : *filter;
    Verdict table = loaded(handle).verdict(time_of(now));
    const Verdict chosen =
        client::filtered(handle->diagnostics.value_or(std::move(table)),
                         {countries_in(asked.countries), countries_in(asked.excluded_countries), asked.least_margin,
                          asked.include_unverified == 0 ? breadth : client::Breadth::kAll});
    for (std::size_t row = 0; row < chosen.relays.size(); ++row) {
      show(chosen.relays[row], chosen.findings[row], chosen.has_diagnostics, visit, user);
    }
  });
}

}  // namespace

driftway_client* driftway_new() { return new (std::nothrow) driftway_client; }
void driftway_free(driftway_client* client) { delete client; }
const char* driftway_error(const driftway_client* client) { return client->error.c_str(); }

int driftway_load(driftway_client* client, driftway_bytes trusted) {
  return guarded(client, [&] {
    client->loaded = client::Client::open({trusted.data, trusted.size});
    client->diagnostics.reset();
  });
}

int driftway_resume(driftway_client* client, driftway_bytes state, int64_t now) {
  return guarded(client, [&] {
    loaded(client).resume(client::Client::open({state.data, state.size}), time_of(now));
    const Statement* held = loaded(client).statement();
    if (client->diagnostics && (held == nullptr || held->epoch != client->diagnostics->epoch))
      client->diagnostics.reset();
  });
}

int driftway_save(driftway_client* client, driftway_bytes* state) {
  return guarded(client, [&] {
    client->saved = loaded(client).saved();
    *state = {client->saved.data(), client->saved.size()};
  });
}

int driftway_refresh(driftway_client* client, const char* const* sources, size_t source_count,
                     driftway_download download, void* user, int64_t now) {
  const auto named = [&] { return std::vector<std::string>(sources, sources + source_count); };
  return refresh_client(client, named, download, user, now);
}

int driftway_refresh_from_mirrors(driftway_client* client, driftway_download download, void* user, int64_t now) {
  return refresh_client(client, secret_random, download, user, now);
}

int driftway_add_diagnostics(driftway_client* client, const char* const* sources, size_t source_count,
                             driftway_download download, void* user) {
  return guarded(client, [&] {
    client->diagnostics = client::download_diagnostics(loaded(client), {sources, sources + source_count},
                                                       *transport_of(*client, download, user));
  });
}

int driftway_next_refresh(driftway_client* client, int64_t now, int64_t* when) {
  return guarded(client, [&] {
    Random random = secret_random();
    *when = seconds_of(client::next_refresh(loaded(client), time_of(now), random)) + 1;
  });
}

int driftway_set_proxy(driftway_client* client, const char* proxy) {
  return guarded(client, [&] {
    if (proxy != nullptr && *proxy == '\0') throw Error("the proxy is empty: pass NULL for none");
    client->proxy = proxy == nullptr ? "" : proxy;
  });
}

int driftway_summarize(driftway_client* client, int64_t now, driftway_summary* summary) {
  return guarded(client, [&] {
    const Verdict verdict = loaded(client).verdict(time_of(now));
    *summary = {verdict.epoch.value, seconds_of(verdict.closed_at), seconds_of(loaded(client).statement()->valid_until),
                verdict.enrolled, verdict.directory_size};
  });
}

int driftway_select(driftway_client* client, const driftway_filter* filter, int64_t now, driftway_visit visit,
                    void* user) {
  return select_relays(client, filter, client::Breadth::kStrongestEvidence, now, visit, user);
}

int driftway_select_any_evidence(driftway_client* client, const driftway_filter* filter, int64_t now,
                                 driftway_visit visit, void* user) {
  return select_relays(client, filter, client::Breadth::kAllVerified, now, visit, user);
}
