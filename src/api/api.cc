#include "api/api.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>

#include "api/route.h"
#include "base/quoted_text.h"

namespace driftway {
namespace {

using Parameters = std::map<std::string_view, std::string_view>;

constexpr Seconds kBetweenComplaints{10};

// What a request holds while it waits.
struct AwaitedJob {
  std::shared_ptr<const Worker::Job> job;
  std::shared_ptr<const NodeView> view;  // Null if it is to get the newest.
};

// Takes what comes before `separator` off the front of `text`.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

std::optional<Parameters> match(std::string_view pattern, std::string_view path) {
  if (std::ranges::count(pattern, '/') != std::ranges::count(path, '/')) return std::nullopt;
  Parameters parameters;
  while (!pattern.empty() || !path.empty()) {
    const std::string_view expected = take_until(pattern, '/');
    const std::string_view found = take_until(path, '/');
    if (expected.starts_with('{')) {
      parameters[expected.substr(1, expected.size() - 2)] = found;
    } else if (expected != found) {
      return std::nullopt;
    }
  }
  return parameters;
}

// An answer that passed over a part of the query would be taken for the answer to all of it. Nothing is unescaped here.
void add_query(const Route& route, std::string_view query, Parameters& parameters) {
  while (!query.empty()) {
    std::string_view value = take_until(query, '&');
    if (value.empty()) continue;
    const std::string_view name = take_until(value, '=');
    if (std::ranges::count(route.query, name) == 0) {
      throw HttpError(HttpStatus::kBadRequest, "query", "this route has no parameter {}: it takes {}",
                      quoted_text(name), route.query.empty() ? "none" : fmt::to_string(fmt::join(route.query, ", ")));
    }
    if (!parameters.emplace(name, value).second) {
      throw HttpError(HttpStatus::kBadRequest, "query", "{} is given twice", quoted_text(name));
    }
  }
}

// A web page can point its own name at loopback, and a browser then lets it read the answers. It cannot do that with an
// address, or with "localhost".
bool cannot_be_rebound(std::string_view host) {
  if (host.starts_with('[')) return true;
  const std::string_view name = take_until(host, ':');
  return name.find_first_not_of("0123456789.") == std::string_view::npos || boost::iequals(name, "localhost");
}

}  // namespace

const Routes& all_routes() {
  static const Routes routes = [] {
    Routes all;
    // They are tried in order, and nearly every request is a client's.
    for (const auto add :
         {add_bundle_routes, add_status_routes, add_epoch_routes, add_verdict_routes, add_log_routes,
          add_restart_routes, add_partner_routes, add_report_routes, add_explain_routes, add_group_routes,
          add_round_trip_routes, add_history_routes, add_preview_routes, add_page_routes}) {
      add(all);
    }
    return all;
  }();
  return routes;
}

HttpResponse Api::dispatch(const HttpRequest& request, bool& is_public) {
  if (audience_ == Audience::kLocal && !cannot_be_rebound(request.host)) {
    throw HttpError(HttpStatus::kMisdirected, "Host", "the local address answers only to localhost or an IP address");
  }
  std::string_view query = request.target;
  const std::string_view path = take_until(query, '?');
  for (const Route& route : all_routes()) {
    std::optional<Parameters> parameters = match(route.path, path);
    if (!parameters) continue;
    is_public =
        route.audience == Audience::kPublic || (route.audience == Audience::kPage && audience_ == Audience::kPage);
    if (is_public && request.method == "OPTIONS") return preflight_response();
    if (route.audience > audience_) {
      throw HttpError(HttpStatus::kNotFound, "path", "this route is served only on the node's local address{}",
                      route.audience == Audience::kPage      ? ", unless its operator sets public_page"
                      : route.audience == Audience::kMonitor ? ", and at monitor_http"
                                                             : "");
    }
    const bool reads = route.method == "GET";
    if (request.method != route.method && !(reads && request.method == "HEAD")) {
      HttpResponse refusal =
          response_of(HttpError(HttpStatus::kMethodNotAllowed, "method", "this route takes {}", route.method));
      refusal.headers.set("Allow", reads ? "GET, HEAD" : route.method);
      return refusal;
    }
    // Sites and mailers add a query to any link that a person follows, and the page keeps its own state after "#".
    if (route.path != "/") add_query(route, query, *parameters);
    const AwaitedJob waited =
        request.pending.has_value() ? std::any_cast<AwaitedJob>(std::exchange(request.pending, {})) : AwaitedJob{};
    const std::shared_ptr<const NodeView> view = waited.view ? waited.view : sources_.view();
    try {
      return route.handle({request, sources_, caches_, audience_, *view, std::move(*parameters),
                           waited.view ? waited.job.get() : nullptr, route.rests_on_seal});
    } catch (const NotReady& later) {
      request.pending = AwaitedJob{later.job, later.keeps_view ? view : nullptr};
      throw;
    }
  }
  throw HttpError(HttpStatus::kNotFound, "path", "there is no route {}", quoted_text(path));
}

HttpResponse Api::answer(const HttpRequest& request) {
  for (;;) {
    if (std::optional<HttpResponse> response = try_answer(request)) return std::move(*response);
    std::any_cast<const AwaitedJob&>(request.pending).job->wait();
  }
}

std::optional<HttpResponse> Api::try_answer(const HttpRequest& request) {
  if (const auto* waiting = std::any_cast<AwaitedJob>(&request.pending);
      waiting != nullptr && !waiting->job->is_done()) {
    return std::nullopt;
  }
  bool is_public = audience_ < Audience::kMonitor;  // Unless a route matches.
  std::optional<HttpResponse> response = answer_or_error(request, is_public);
  if (response) response->allows_other_origins = is_public;
  return response;
}

std::optional<HttpResponse> Api::answer_or_error(const HttpRequest& request, bool& is_public) {
  try {
    HttpResponse response = dispatch(request, is_public);
    if (!request.if_none_match.empty()) {
      const std::string_view tag = response.headers.get("ETag");
      const bool is_held = !tag.empty() && (request.if_none_match == "*" || request.if_none_match.contains(tag));
      if (is_held) response.status = HttpStatus::kNotModified;
    }
    return response;
  } catch (const NotReady&) {
    return std::nullopt;
  } catch (const HttpError& error) {
    return response_of(error);
  } catch (const std::exception& error) {
    // Clients can repeat a failing request without end, and each failure is not worth a line.
    if (const SteadyTime now = sources_.clock.now().steady; now >= next_complaint_) {
      next_complaint_ = now + kBetweenComplaints;
      spdlog::error("cannot answer {}: {}", quoted_text(request.target), error.what());
    }
    return response_of(HttpError(HttpStatus::kInternalError, "node", "this node has a fault, which its log describes"));
  }
}

}  // namespace driftway
