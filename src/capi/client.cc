// The functions of a driftway_client that wait for their downloads, or take callbacks.
#include "capi/core/choice.h"
#include "capi/downloads.h"
#include "client/diagnostics.h"
#include "client/system/blocking_transport.h"

using namespace driftway;
using namespace driftway::capi;
using client::Cause;
using client::Failure;

namespace {

std::unique_ptr<client::Transport> transport_of(const driftway_client& handle, const std::vector<std::string>& named,
                                                driftway_download download, void* user) {
  if (download != nullptr) return transport_over(download, user, handle.settings.patience);
  return own_transport(handle.egress, {named.begin(), named.end()}, handle.settings.patience);
}

int refresh_client(driftway_client* handle, std::optional<std::span<const char* const>> named,
                   driftway_download download, void* user, std::int64_t now) {
  return handle->guarded([&] {
    client::RefreshOptions options = handle->begin_refresh();
    if (named) options.sources.assign(named->begin(), named->end());
    if (named && named->empty())
      return handle->end_refresh({}, time_of(now));  // That must not come to mean any mirror.
    const auto transport = transport_of(*handle, options.sources, download, user);
    const auto clock = [&, began_at = transport->now()] { return time_of(now) + (transport->now() - began_at); };
    Random random(system_entropy(), "client");
    client::Refresh refresh(handle->loaded(), options, random, *transport, clock);
    refresh.errands().finish();
    handle->end_refresh(refresh.problems(), clock());
  });
}

int select_relays(driftway_client* handle, const driftway_filter* filter, client::Breadth breadth, std::int64_t now,
                  driftway_visit visit, void* user) {
  return handle->guarded([&] {
    const driftway_filter asked = filter == nullptr ? driftway_filter{} : *filter;
    std::vector<driftway_setting> lists;
    if (asked.countries != nullptr) lists.push_back({"country", asked.countries});
    if (asked.excluded_countries != nullptr) lists.push_back({"not_in", asked.excluded_countries});
    client::Filter parsed = filter_of(lists);
    parsed.least_margin = asked.least_margin;
    parsed.breadth = asked.include_unverified == 0 ? breadth : client::Breadth::kAll;

    const auto snapshot = handle->snapshot(time_of(now));
    const OwnedChoice choice(snapshot, client::Choice(snapshot->verdict, parsed), time_of(now));
    for (std::size_t place = 0; place < choice.count; ++place) {
      const OwnedChoice::Relay relay(choice, place);
      visit(user, &relay);
    }
  });
}

}  // namespace

std::unique_ptr<client::Transport> capi::transport_over(driftway_download download, void* user, Milliseconds patience,
                                                        std::stop_token stop) {
  return std::make_unique<client::BlockingTransport>(
      [download, user, stop = std::move(stop)](const std::string& source, const std::string& path) {
        if (stop.stop_requested()) throw client::Cancelled();
        driftway_bytes file{};
        if (download(user, source.c_str(), path.c_str(), &file) != 0) throw Error("cannot get {}", path);
        return Bytes(file.data, file.data + file.size);
      },
      patience);
}

int driftway_refresh(driftway_client* client, const char* const* sources, size_t source_count,
                     driftway_download download, void* user, int64_t now) {
  return refresh_client(client, std::span(sources, source_count), download, user, now);
}

int driftway_refresh_from_mirrors(driftway_client* client, driftway_download download, void* user, int64_t now) {
  return refresh_client(client, std::nullopt, download, user, now);
}

int driftway_add_diagnostics(driftway_client* client, const char* const* sources, size_t source_count,
                             driftway_download download, void* user) {
  return client->guarded([&] {
    client::RefreshOptions options = client->settings.refresh;
    if (source_count != 0) options.sources.assign(sources, sources + source_count);
    const client::Client& loaded = client->loaded();
    Random random(system_entropy(), "diagnostics");
    client->decoded = loaded.snapshot_of(client::download_diagnostics(
        loaded, options.sources_for(loaded, random), *transport_of(*client, options.sources, download, user)));
  });
}

int driftway_next_refresh(driftway_client* client, int64_t now, int64_t* when) {
  return driftway_plan_refresh(client, system_entropy().bytes.data(), now, when);
}

const driftway_relay* driftway_pick_relay(const driftway_choice* choice) {
  return driftway_relay_at(choice, driftway_pick(choice, system_entropy().bytes.data()));
}

int driftway_set_proxy(driftway_client* client, const char* proxy) {
  return client->guarded([&] {
    if (proxy != nullptr && *proxy == '\0')
      throw Failure(Cause::kBadArgument, "the proxy is empty: pass NULL for none");
    client->egress.proxy = proxy == nullptr ? "" : proxy;
  });
}

int driftway_set_ca_file(driftway_client* client, const char* path) {
  return client->guarded([&] {
    if (path != nullptr && *path == '\0') throw Failure(Cause::kBadArgument, "the path is empty: pass NULL for none");
    client->egress.ca_file = path == nullptr ? "" : path;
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
