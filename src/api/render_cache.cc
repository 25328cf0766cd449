#include "api/render_cache.h"

namespace driftway {
namespace {

constexpr std::size_t kEntryBytes = 1024;  // For the name and the headers.
constexpr std::size_t kTagBytes = 16;

std::size_t cost(const HttpResponse& response) { return response.body->capacity() + kEntryBytes; }

}  // namespace

HttpResponse RenderCache::get(const std::string& name, bool rationed, const std::function<HttpResponse()>& render) {
  if (const auto found = by_name_.find(name); found != by_name_.end()) {
    kept_.splice(kept_.end(), kept_, found->second);
    return found->second->response;
  }

  evict();
  const SteadyTime started = clock_.now().steady;
  if (rationed && (rested_at_ > started + kBurst || bytes_ > kCapacityBytes)) {
    throw HttpError(HttpStatus::kTooManyRequests, "epoch", "this node is busy serving other old epochs");
  }
  HttpResponse response = render();
  const Digest tag = hash_bytes("entity tag", bytes_of(*response.body));
  response.headers["ETag"] = fmt::format("\"{}\"", to_hex(ByteView(tag.bytes).first(kTagBytes)));
  if (rationed) rested_at_ = std::max(rested_at_, started) + kRestPerWork * (clock_.now().steady - started);

  bytes_ += cost(response);
  by_name_[name] = kept_.insert(kept_.end(), {name, response});
  return response;
}

void RenderCache::evict() {
  for (auto entry = kept_.begin(); entry != kept_.end() && bytes_ > kCapacityBytes;) {
    if (entry->response.body.use_count() > 1) {  // Being sent: forgetting it would free nothing.
      ++entry;
      continue;
    }
    bytes_ -= cost(entry->response);
    by_name_.erase(entry->name);
    entry = kept_.erase(entry);
  }
}

}  // namespace driftway
