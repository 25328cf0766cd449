#include "api/route.h"

#include "base/quoted_text.h"
#include "client/served_files.h"
#include "log/earlier_logs.h"

#include "base/number_text.h"

namespace driftway {
namespace {

constexpr Seconds kLongestBriefLife{30};
constexpr int kBriefLivesAnEpoch = 120;
constexpr Seconds kShortestWaitForJudging{10};  // In the short epochs of a trial.
constexpr Seconds kLongestWaitForJudging{30};
constexpr Milliseconds kBetweenLooks{5};
constexpr int kLooksInAJob = 50;

[[noreturn]] void wait_for_judging(const ApiSources& sources, std::function<void()> wake) {
  const auto plan = [&] {
    return [view = sources.view] {
      for (int look = 0; look < kLooksInAJob && view()->newest_table() != view()->last_complete; ++look) {
        std::this_thread::sleep_for(kBetweenLooks);
      }
      return nullptr;
    };
  };
  throw NotReady(sources.waiting_room->order("judging", plan, std::move(wake)), false);
}

}  // namespace

std::string_view Call::text(const char* name) const {
  const auto found = parameters.find(name);
  if (found == parameters.end()) throw HttpError(HttpStatus::kBadRequest, name, "it is required");
  return found->second;
}

std::uint32_t Call::number(const char* name) const {
  const std::string_view digits = text(name);
  if (const auto value = parse_number<std::uint32_t>(digits)) return *value;
  throw HttpError(HttpStatus::kBadRequest, name, "{} is not a whole number from 0 to {}", quoted_text(digits),
                  UINT32_MAX);
}

// A client that has seen an epoch's table may ask for the rest of that epoch, and must not be given the one before.
Epoch Call::epoch() const {
  const std::string_view name = text("epoch");
  const bool is_ahead = !rests_on_seal && view.newest_table() != view.last_complete;
  const Seconds patience = std::clamp(genesis().epoch_length / 10, kShortestWaitForJudging, kLongestWaitForJudging);
  const bool waits = is_ahead && sources.clock.now().steady < view.table_taken_at + patience;
  if (name != "latest" && name != "held") {
    const Epoch numbered{number("epoch")};
    if (is_of_earlier_log(numbered)) missing(numbered, "log");  // The store has an earlier network's there.
    if (waits && numbered == view.newest_table()) wait_for_judging(sources, request.wake);
    return numbered;
  }
  if (name == "latest" && (!view.caught_up || (is_ahead && !waits)))
    throw HttpError(HttpStatus::kUnavailable, "epoch", "{}", client::kNotCaughtUp);
  if (waits) wait_for_judging(sources, request.wake);
  const std::optional<Epoch> last = rests_on_seal ? view.newest_table() : view.last_complete;
  if (!last) throw HttpError(HttpStatus::kNotFound, "epoch", "no epoch is complete yet");
  return *last;
}

const client::SealedTable* Call::table_at_hand(Epoch epoch) const {
  return view.table && view.table->epoch() == epoch ? view.table.get() : nullptr;
}

Statement Call::statement(Epoch epoch, std::string_view what) const {
  const client::SealedTable* table = table_at_hand(epoch);
  return table != nullptr ? table->seal.statement : decode<Seal>(stored(Table::kSeal, epoch, what)).statement;
}

void throw_missing(const NodeView& view, Epoch epoch, std::string_view what) {
  if (epoch >= view.epoch)
    throw HttpError(HttpStatus::kNotFound, "epoch", "epoch {} is not final here yet", epoch.value);
  throw HttpError(HttpStatus::kNotFound, "epoch", "this node does not keep the {} of epoch {}", what, epoch.value);
}

std::optional<Epoch> Call::skipped_by(Epoch epoch) const {
  const Gaps all = gaps();
  const Gap* gap = all.that_skips(epoch);
  return gap == nullptr ? std::nullopt : std::optional(gap->record.first_epoch());
}

void Call::missing(Epoch epoch, std::string_view what) const {
  if (const auto restart = skipped_by(epoch); restart && !sources.archive.get({Table::kSeal, epoch})) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "the restart at epoch {} skipped epoch {}", restart->value,
                    epoch.value);
  }
  throw_missing(view, epoch, what);
}

Bytes Call::stored(Table table, Epoch epoch, std::string_view what) const {
  std::optional<Bytes> bytes = sources.archive.get({table, epoch});
  if (!bytes) missing(epoch, what);
  return std::move(*bytes);
}

HttpResponse Call::cached(const std::string& name, bool is_current, const RenderCache::Render& render) const {
  if (is_current) return caches.responses.current(view.newest_table(), name, render);
  if (audience == Audience::kLocal) return caches.responses.old(name, render);
  std::optional<WorkRation::Meter> meter;  // It runs on while the cache hashes and files the answer.
  return caches.responses.old_for(request.client, name, [&] {
    if (awaited == nullptr) caches.ration->admit_answer(request.client);
    meter.emplace(*caches.ration, request.client, WorkRation::Meter::Of::kAnswer);
    return render();
  });
}

std::shared_ptr<const Worker::Job> Call::order(const std::string& name,
                                               const std::function<Worker::Work()>& plan) const {
  const auto rationed = [&]() -> Worker::Work {
    Worker::Work work = plan();
    if (audience == Audience::kLocal) return work;
    return [work = std::move(work), ration = caches.ration, client = request.client,
            place = caches.ration->admit_job(request.client)] {
      const WorkRation::Meter meter(*ration, client, WorkRation::Meter::Of::kJob);
      return work();
    };
  };
  return sources.worker->order(name, rationed, request.wake);
}

HttpResponse Call::sealed_resource(std::string_view name, const std::function<HttpResponse(Epoch)>& render,
                                   std::uint32_t revision) const {
  const Epoch asked = epoch();
  const std::string path = fmt::format("/v1/epochs/{}/{}", asked.value, name);
  const auto render_with_headers = [&] {
    const WallTime closed_at = statement(asked, name).closed_at;
    HttpResponse rendered = render(asked);
    rendered.headers.set("Content-Location", path);
    rendered.headers.set("Driftway-Epoch", std::to_string(asked.value));
    rendered.headers.set("Driftway-Closed-At-Ms", std::to_string(closed_at.time_since_epoch().count()));
    return brief(std::move(rendered));
  };
  const bool is_newest = asked == view.newest_table();
  HttpResponse response =
      cached(fmt::format("{}#{}", path, revision), is_newest && !name.contains('?'), std::cref(render_with_headers));
  // It may have been cached before the restart.
  if (const auto restart = is_newest ? std::nullopt : skipped_by(asked)) {
    response.headers.set("Driftway-Orphaned-By", std::to_string(restart->value));
  }
  return response;
}

HttpResponse Call::brief(HttpResponse response) const {
  const Seconds life = std::clamp(genesis().epoch_length / kBriefLivesAnEpoch, Seconds{1}, kLongestBriefLife);
  response.headers.set("Cache-Control", fmt::format("public, max-age={}", life.count()));
  return response;
}

HttpResponse Call::brief_if_numbered(HttpResponse response) const {
  if (parameters.contains("epoch") && parse_number<std::uint32_t>(text("epoch"))) return brief(std::move(response));
  response.headers.set("Cache-Control", "no-cache, max-age=0");
  return response;
}

HttpResponse binary_response(ByteView bytes) { return response_of(kBinaryType, std::string(text_of(bytes))); }

}  // namespace driftway
