#include "api/render_cache.h"

#include <set>
#include <utility>

#include "base/hash.h"
#include "http/server/memory_file.h"

namespace driftway {
namespace {

constexpr std::size_t kEntryBytes = 1024;  // For the headers, and for keeping it.
constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kLargeBytes = 64 << 10;  // Less is cheaper to copy than to send from a file, and is soon sent.
constexpr std::size_t kLargestInMemoryBytes = 2 << 20;
constexpr std::size_t kSharesOfTheRoomLeft = 8;

// A cache may keep its old headers after a 304, and some say what the body lacks.
HttpResponse tagged(HttpResponse response) {
  const Digest tag = hash_of("entity tag", hash_bytes("entity", bytes_of(*response.body)),
                             hash_bytes("headers", bytes_of(response.headers.lines())));
  response.headers.set("ETag", fmt::format("\"{}\"", to_hex(ByteView(tag.bytes).first(kTagBytes))));
  return response;
}

// Null if no file can be made, as on a full disk. The response is then as good as it was.
std::shared_ptr<MemoryFile> move_to_file(HttpResponse& response, const std::filesystem::path& folder) try {
  auto file = std::make_shared<MemoryFile>(*response.body, folder);
  response.body = {file, &file->content()};
  return file;
} catch (const Error&) {
  return nullptr;
}

}  // namespace

HttpResponse RenderCache::current(std::optional<Epoch> last_complete, const std::string& name, const Render& render) {
  if (std::exchange(last_complete_, last_complete) != last_complete) current_.clear();
  if (const auto found = current_.find(name); found != current_.end()) return found->second;
  HttpResponse response = tagged(render());
  if (const std::size_t bytes = response.body->size(); bytes >= kLargeBytes) {
    const std::shared_ptr<MemoryFile> file = move_to_file(response, bytes > kLargestInMemoryBytes ? folder_ : "");
    if (file) response.body_file = file->descriptor();
  }
  return current_.emplace(name, std::move(response)).first->second;
}

HttpResponse RenderCache::old(const std::string& name, const Render& render) {
  if (const auto found = old_by_name_.find(name); found != old_by_name_.end()) {
    old_.splice(old_.end(), old_, found->second);
    return found->second->response;
  }
  HttpResponse response = tagged(render());
  evict();
  const std::size_t bytes = response.body->size();
  const bool is_for_a_file =
      bytes > kLargestInMemoryBytes || (bytes >= kLargeBytes && bytes_held({}).by_all > kCapacityBytes);
  if (is_for_a_file && !folder_.empty()) {
    // There is no end to old responses, so none may keep a descriptor.
    if (const std::shared_ptr<MemoryFile> file = move_to_file(response, folder_)) file->close_descriptor();
  }
  old_by_name_[name] = old_.insert(old_.end(), {name, response});
  return response;
}

HttpResponse RenderCache::old_for(const Requester& client, const std::string& name, const Render& render) {
  HttpResponse response = old(name, render);
  if (response.body->size() < kLargeBytes) return response;
  const auto [by_all, by_client] = bytes_held(client);
  const std::size_t room = has_disk_to_spare() ? kMostHeldBytes : kCapacityBytes;
  if (by_all + kSharesOfTheRoomLeft * by_client > room) {
    throw HttpError(HttpStatus::kTooManyRequests, "epoch", "too many large downloads are under way");
  }
  const auto download = std::make_shared<const Download>(Download{client, std::move(response.body)});
  downloads_.emplace_back(download);
  response.body = {download, download->body.get()};
  return response;
}

RenderCache::Held RenderCache::bytes_held(const Requester& client) {
  std::erase_if(downloads_, [](const auto& each) { return each.expired(); });
  Held held;
  std::set<Body> counted;
  for (const std::weak_ptr<const Download>& each : downloads_) {
    const std::shared_ptr<const Download> download(each);
    if (counted.insert(download->body).second) held.by_all += download->body->size();
    if (client && download->client == client) held.by_client += download->body->size();
  }
  return held;
}

// A full disk stops the node.
bool RenderCache::has_disk_to_spare() const {
  std::error_code failure;
  const std::uintmax_t available = std::filesystem::space(folder_, failure).available;
  return !failure && available > 4 * kMostHeldBytes;
}

void RenderCache::evict() {
  // Forgetting one that is being sent would free nothing.
  const auto bytes_of_idle = [](const Kept& kept) {
    return kept.response.body.use_count() > 1 ? 0 : kept.response.body->size() + 2 * kept.name.size() + kEntryBytes;
  };
  std::size_t idle = 0;
  for (const Kept& kept : old_) idle += bytes_of_idle(kept);
  for (auto entry = old_.begin(); idle > kCapacityBytes;) {
    if (bytes_of_idle(*entry) == 0) {
      ++entry;
      continue;
    }
    idle -= bytes_of_idle(*entry);
    old_by_name_.erase(entry->name);
    entry = old_.erase(entry);
  }
}

}  // namespace driftway
