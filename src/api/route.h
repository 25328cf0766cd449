// What a group of routes is written with. To add a group, declare it below and name it in all_routes.
#pragma once

#include <vector>

#include "api/api.h"
#include "log/gaps.h"

namespace driftway {

// What a route throws while another thread works on its answer.
struct NotReady : std::exception {
  NotReady(std::shared_ptr<const Worker::Job> its_job, bool for_its_view)
      : job(std::move(its_job)), keeps_view(for_its_view) {}

  std::shared_ptr<const Worker::Job> job;  // The route is called again once this is done,
  bool keeps_view;                         // and if this is set, "latest" then still means the same.
};

// Why the archive lacks something of an epoch: it is too early, or this node does not keep it.
[[noreturn]] void throw_missing(const NodeView& view, Epoch epoch, std::string_view what);

// One request on its way through a route. What parses a parameter throws HttpError, naming it.
struct Call {
  const HttpRequest& request;
  const ApiSources& sources;
  ApiCaches& caches;
  Audience audience;
  const NodeView& view;
  std::map<std::string_view, std::string_view> parameters;  // From the path and the query.
  const Worker::Job* awaited = nullptr;                     // If the request has waited for one.
  bool rests_on_seal = false;                               // As its route.

  const Genesis& genesis() const { return sources.network->genesis; }
  std::string_view text(const char* name) const;
  std::uint32_t number(const char* name) const;

  // The parameter `epoch`: a number, or the last complete epoch. Throws NotReady while the node is judging that one.
  Epoch epoch() const;
  const client::SealedTable* table_at_hand(Epoch epoch) const;  // The view's, if it is of that epoch.
  Statement statement(Epoch epoch, std::string_view what) const;

  Gaps gaps() const { return Gaps::of(sources.archive); }
  std::optional<Epoch> skipped_by(Epoch epoch) const;  // The first epoch of the restart that left it out, if one did.

  [[noreturn]] void missing(Epoch epoch, std::string_view what) const;
  Bytes stored(Table table, Epoch epoch, std::string_view what) const;

  // Something that never changes under this name. Only a fixed few names may be current at any time.
  HttpResponse cached(const std::string& name, bool is_current, const RenderCache::Render& render) const;

  // The result of a job that is too slow for the listener's thread. Throws NotReady until it is done.
  template <typename Value>
  std::shared_ptr<const Value> worked_out(const std::string& name, const std::function<Worker::Work()>& plan) const {
    if (awaited == nullptr || awaited->name() != name) throw NotReady(order(name, plan), true);
    return std::static_pointer_cast<const Value>(sources.worker->result_of(*awaited));
  }
  std::shared_ptr<const Worker::Job> order(const std::string& name, const std::function<Worker::Work()>& plan) const;

  // Answers with something that is fixed once the request's epoch is sealed, rendering it only if it is not cached.
  // There is no end to the queries that `name` may end in, so one that has a query is rationed as old epochs are.
  // Another `revision` is rendered anew.
  HttpResponse sealed_resource(std::string_view name, const std::function<HttpResponse(Epoch)>& render,
                               std::uint32_t revision = 0) const;

  // Sets Cache-Control. Nothing is cached for long, since a new launch gives every URL to another network.
  HttpResponse brief(HttpResponse response) const;
  // For an answer that is only this node's word. Unless it is about a numbered epoch, no cache may serve it unasked,
  // since that would go on saying that all is well after the node has died.
  HttpResponse brief_if_numbered(HttpResponse response) const;
};

struct Route {
  std::string_view method;
  std::string path;  // With parameters in braces, as in docs/openapi.yaml.
  Audience audience;
  std::function<HttpResponse(const Call&)> handle;
  std::vector<std::string_view> query;  // The parameters that `handle` applies. Any other is refused.
  bool rests_on_seal = false;  // It needs only the seal and the table, and so answers before the node has judged.
};
using Routes = std::vector<Route>;

const Routes& all_routes();

void add_status_routes(Routes& routes);
void add_epoch_routes(Routes& routes);
void add_verdict_routes(Routes& routes);
void add_bundle_routes(Routes& routes);
void add_log_routes(Routes& routes);
void add_restart_routes(Routes& routes);
void add_partner_routes(Routes& routes);
void add_report_routes(Routes& routes);
void add_explain_routes(Routes& routes);
void add_group_routes(Routes& routes);
void add_round_trip_routes(Routes& routes);
void add_history_routes(Routes& routes);
void add_preview_routes(Routes& routes);
void add_page_routes(Routes& routes);

HttpResponse binary_response(ByteView bytes);

}  // namespace driftway
