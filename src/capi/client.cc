#include "capi/conversions.h"
#include "client/diagnostics.h"
#include "client/http_transport.h"
#include "client/refresh.h"

using namespace driftway;
using namespace driftway::capi;
using client::Cause;
using client::Failure;

struct driftway_client {  // NOLINT(readability-identifier-naming): named by the C interface.
  std::optional<client::Client> loaded;
  std::string error;
  Bytes saved;
  EgressOptions egress;
  std::optional<Verdict> diagnostics;  // Until the next load or refresh.
};

namespace {

template <typename Work>
int guarded(driftway_client* handle, Work work) {
  return code_of(work, handle->error);
}

client::Client& loaded(driftway_client* handle) {
  if (!handle->loaded) throw Failure(Cause::kBadArgument, "no checkpoint is loaded");
  return *handle->loaded;
}

WallTime time_of(std::int64_t seconds) {
  if (seconds < 0 || seconds > std::int64_t{1} << 36)
    throw Failure(Cause::kBadArgument, "the time {} is not in Unix seconds", seconds);
  return WallTime{Seconds{seconds}};
}

std::unique_ptr<client::Transport> transport_of(const driftway_client& handle, const std::vector<Url>& named,
                                                driftway_download download, void* user) {
  if (download != nullptr) return transport_over(download, user);
  return make_http_transport(failing_as(Cause::kBadArgument, [&] { return Egress(handle.egress, named); }));
}

client::Client opened(driftway_bytes bytes) {
  return failing_as(Cause::kBadFile, [&] { return client::Client::open({bytes.data, bytes.size}); });
}

// `from()` gives the sources, or the generator to draw mirrors with.
template <typename From>
int refresh_client(driftway_client* handle, From from, driftway_download download, void* user, std::int64_t now) {
  return guarded(handle, [&] {
    handle->diagnostics.reset();
    auto sources = from();
    std::vector<Url> named;
    if constexpr (std::ranges::range<decltype(sources)>) named.assign(sources.begin(), sources.end());
    const auto transport = transport_of(*handle, named, download, user);
    const SteadyTime began_at = transport->now();
    const auto problems = client::refresh(loaded(handle), sources, *transport, time_of(now));
    try {
      loaded(handle).verdict(time_of(now) + (transport->now() - began_at));
    } catch (const Error& failure) {
      std::string text = failure.what();
      for (const auto& problem : problems) text += fmt::format("; {}: {}", problem.source, problem.cause);
      throw Failure(client::cause_of(failure), "{}", text);
    }
  });
}

Random secret_random() { return {system_entropy(), "client"}; }

int select_relays(driftway_client* handle, const driftway_filter* filter, client::Breadth breadth, std::int64_t now,
                  driftway_visit visit, void* user) {
  return guarded(handle, [&] {
    const driftway_filter asked = filter == nullptr ? driftway_filter{} : *filter;
    std::vector<driftway_setting> lists;
    if (asked.countries != nullptr) lists.push_back({"country", asked.countries});
    if (asked.excluded_countries != nullptr) lists.push_back({"not_in", asked.excluded_countries});
    client::Filter parsed = selection_of(lists).filter;
    parsed.least_margin = asked.least_margin;
    parsed.breadth = asked.include_unverified == 0 ? breadth : client::Breadth::kAll;

    const Verdict table = loaded(handle).verdict(time_of(now));
    const client::Choice choice(handle->diagnostics ? *handle->diagnostics : table, parsed);
    choice.require_enough();
    const Verdict chosen = choice.chosen();  // A copy, since `visit` may refresh the client.
    for (std::size_t row = 0; row < chosen.relays.size(); ++row) show(chosen, row, visit, user);
  });
}

}  // namespace

driftway_client* driftway_new() { return new (std::nothrow) driftway_client; }
void driftway_free(driftway_client* client) { delete client; }
const char* driftway_error(const driftway_client* client) { return client->error.c_str(); }

int driftway_load(driftway_client* client, driftway_bytes trusted) {
  return guarded(client, [&] {
    client->loaded = opened(trusted);
    client->diagnostics.reset();
  });
}

int driftway_resume(driftway_client* client, driftway_bytes state, int64_t now) {
  return guarded(client, [&] {
    failing_as(Cause::kBadFile, [&] { loaded(client).resume(opened(state), time_of(now)); });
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
    client->diagnostics =
        client::download_diagnostics(loaded(client), {sources, sources + source_count},
                                     *transport_of(*client, {sources, sources + source_count}, download, user));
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
    if (proxy != nullptr && *proxy == '\0')
      throw Failure(Cause::kBadArgument, "the proxy is empty: pass NULL for none");
    client->egress.proxy = proxy == nullptr ? "" : proxy;
  });
}

int driftway_set_ca_file(driftway_client* client, const char* path) {
  return guarded(client, [&] {
    if (path != nullptr && *path == '\0') throw Failure(Cause::kBadArgument, "the path is empty: pass NULL for none");
    client->egress.ca_file = path == nullptr ? "" : path;
  });
}

int driftway_summarize(driftway_client* client, int64_t now, driftway_summary* summary) {
  return guarded(client, [&] {
    const Verdict verdict = loaded(client).verdict(time_of(now));
    *summary = summary_of(verdict, *loaded(client).statement());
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
