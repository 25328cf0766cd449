#include "api/route.h"

#include "base/quoted_text.h"
#include "client/served_files.h"
#include "log/earlier_logs.h"

#include "base/number_text.h"

namespace driftway {
namespace {

constexpr Seconds kLongestBriefLife{30};
constexpr int kBriefLivesAnEpoch = 120;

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

Epoch Call::epoch() const {
  const std::string_view name = text("epoch");
  if (name != "latest" && name != "held") {
    const Epoch numbered{number("epoch")};
    if (is_of_earlier_log(numbered)) missing(numbered, "log");  // The store has an earlier network's there.
    return numbered;
  }
  if (name == "latest" && !view.caught_up)
    throw HttpError(HttpStatus::kUnavailable, "epoch", "{}", client::kNotCaughtUp);
  if (!view.last_complete) throw HttpError(HttpStatus::kNotFound, "epoch", "no epoch is complete yet");
  return *view.last_complete;
}

void throw_missing(const NodeView& view, Epoch epoch, std::string_view what) {
  if (epoch >= view.epoch)
    throw HttpError(HttpStatus::kNotFound, "epoch", "epoch {} is not final here yet", epoch.value);
  throw HttpError(HttpStatus::kNotFound, "epoch", "this node does not keep the {} of epoch {}", what, epoch.value);
}

std::optional<Epoch> Call::skipped_by(Epoch epoch) const {
  const Gaps all = gaps();
  const Gap* gap = all.that_skips(epoch);
  return gap == nullptr ? std::nullopt : std::optional(gap->proven_under);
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
  if (is_current) return caches.responses.current(view.last_complete, name, render);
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
    const Statement statement = decode<Seal>(stored(Table::kSeal, asked, name)).statement;
    HttpResponse rendered = render(asked);
    rendered.headers.set("Content-Location", path);
    rendered.headers.set("Driftway-Epoch", std::to_string(asked.value));
    rendered.headers.set("Driftway-Closed-At-Ms", std::to_string(statement.closed_at.time_since_epoch().count()));
    return brief(std::move(rendered));
  };
  const bool is_newest = asked == view.last_complete;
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
