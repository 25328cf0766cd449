#include "api/render_cache.h"

#include "base/hash.h"
#include "http/server/memory_file.h"

#include <utility>

namespace driftway {
namespace {

constexpr int kTimePerWork = 5;
constexpr Milliseconds kMostRestOwed{2'000};
constexpr std::size_t kEntryBytes = 1024;  // For the name and the headers.
constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kSmallestFileBytes = 64 << 10;  // Below this, copying is cheaper than a second system call.
constexpr std::size_t kLargestInMemoryBytes = 2 << 20;

std::size_t cost(const HttpResponse& response) { return response.body->size() + kEntryBytes; }

HttpResponse prepared(HttpResponse response, const std::filesystem::path& folder) {
  const Digest tag = hash_bytes("entity tag", bytes_of(*response.body));
  response.headers.set("ETag", fmt::format("\"{}\"", to_hex(ByteView(tag.bytes).first(kTagBytes))));
  if (response.body->size() >= kSmallestFileBytes) {
    const auto file =
        std::make_shared<const MemoryFile>(*response.body, response.body->size() > kLargestInMemoryBytes ? folder : "");
    response.body = {file, &file->content()};
    response.body_file = file->descriptor();
  }
  return response;
}

}  // namespace

HttpResponse RenderCache::current(std::optional<Epoch> last_complete, const std::string& name, const Render& render) {
  if (std::exchange(last_complete_, last_complete) != last_complete) current_.clear();
  const auto found = current_.find(name);
  return found != current_.end() ? found->second : current_.emplace(name, prepared(render(), folder_)).first->second;
}

HttpResponse RenderCache::old(const std::string& name, bool rationed, const Render& render) {
  if (const auto found = old_by_name_.find(name); found != old_by_name_.end()) {
    old_.splice(old_.end(), old_, found->second);
    return found->second->response;
  }

  evict();
  const SteadyTime started = clock_.now().steady;
  if (rationed && (rested_at_ > started + kMostRestOwed || old_bytes_ > kCapacityBytes)) {
    throw HttpError(HttpStatus::kTooManyRequests, "epoch",
                    "this node is busy with other old epochs, filters or explanations");
  }
  const auto charge_work = [&] {
    rested_at_ = std::max(rested_at_, started) + kTimePerWork * (clock_.now().steady - started);
  };
  HttpResponse response;
  try {
    response = prepared(render(), folder_);
  } catch (const HttpError&) {  // Finding that a part of an epoch is not kept can take as long as answering.
    charge_work();
    throw;
  }
  charge_work();

  old_bytes_ += cost(response);
  old_by_name_[name] = old_.insert(old_.end(), {name, response});
  return response;
}

void RenderCache::charge(Milliseconds work) {
  rested_at_ = std::max(rested_at_, clock_.now().steady - work) + kTimePerWork * work;
}

void RenderCache::evict() {
  for (auto entry = old_.begin(); entry != old_.end() && old_bytes_ > kCapacityBytes;) {
    if (entry->response.body.use_count() > 1) {  // Being sent: forgetting it would free nothing.
      ++entry;
      continue;
    }
    old_bytes_ -= cost(entry->response);
    old_by_name_.erase(entry->name);
    entry = old_.erase(entry);
  }
}

}  // namespace driftway
