// A node's HTTP routes (docs/http.md), as a function from request to response.
#pragma once

#include "api/accounts_shelf.h"
#include "api/metrics_text.h"
#include "api/refresh_files.h"
#include "api/render_cache.h"
#include "api/work_ration.h"
#include "base/cpu_time.h"
#include "explain/relay_health.h"
#include "history/index.h"
#include "log/receipt.h"
#include "protocol/events.h"
#include "protocol/view.h"

namespace driftway {

// Each is served what those before it are.
enum class Audience : std::uint8_t {
  kPublic,   // Only the routes that read the finalized log.
  kPage,     // Also the page.
  kMonitor,  // Also the health of the node and of its relays.
  kLocal,    // Every route.
};

// All that the routes may touch. Any thread may use these.
struct ApiSources {
  std::shared_ptr<const Network> network;
  const Archive& archive;
  const Clock& clock;
  std::function<std::shared_ptr<const NodeView>()> view;  // May lag behind the archive, and never leads it.
  std::function<std::optional<Admission>(Bytes)> submit;  // Waits for the node. Empty if it is too busy.
  std::function<std::vector<RelayHealth>()> hosted = [] { return std::vector<RelayHealth>(); };
  Digest settings;
  std::shared_ptr<const history::Index> history = std::make_shared<const history::Index>();  // Lags behind the view.
  std::shared_ptr<AccountsShelf> accounts = std::make_shared<AccountsShelf>();
  std::shared_ptr<RefreshFiles> refresh_files = std::make_shared<RefreshFiles>();
  std::filesystem::path data_folder;
  std::size_t memory_bytes = SIZE_MAX;                             // That the node may use.
  std::function<std::optional<Admission>(RestartRecord)> endorse;  // As `submit`.
  // What is wrong with its files, for the operator.
  std::function<std::vector<std::string>()> faults = [] { return std::vector<std::string>(); };
  WorkRation::CpuTime cpu_time = thread_cpu_time;
  std::shared_ptr<Worker> worker = std::make_shared<Worker>();
  std::shared_ptr<Worker> waiting_room = std::make_shared<Worker>();  // For requests that wait for the node's judging.
};

// What the routes keep between requests.
struct ApiCaches {
  RenderCache responses;
  std::shared_ptr<WorkRation> ration;
  std::map<Epoch, ReceiptBook> receipt_books;
  std::pair<std::optional<Epoch>, std::string> country_metrics;
  AlarmMetrics alarm_metrics;
};

// For one thread.
class Api {
 public:
  Api(ApiSources sources, Audience audience)
      : sources_(std::move(sources)),
        audience_(audience),
        caches_{RenderCache(sources_.data_folder), std::make_shared<WorkRation>(sources_.clock, sources_.cpu_time)} {}

  // Neither throws. The first is empty while the answer waits for another thread, as for HttpServer::Handler.
  std::optional<HttpResponse> try_answer(const HttpRequest& request);
  HttpResponse answer(const HttpRequest& request);  // Waits for that thread.

 private:
  // Both note whether the route is one that anybody may ask for, and so any site's page.
  std::optional<HttpResponse> answer_or_error(const HttpRequest& request, bool& is_public);
  HttpResponse dispatch(const HttpRequest& request, bool& is_public);

  ApiSources sources_;
  Audience audience_;
  ApiCaches caches_;
  SteadyTime next_complaint_;
};

}  // namespace driftway
