// Keeps responses that never change, and rations the work of making them. For one thread.
//
// What clients want now is made once and kept until the next verdict. An old response is made only while old ones have
// taken under a fifth of the thread's recent time, and while clients that are slow to download do not hold more than
// the cache's size. So whatever is asked of old epochs, time and memory are left for the current one.
#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <map>

#include "base/clock.h"
#include "http/message.h"

namespace driftway {

// Every response has an ETag. What `render` throws is passed on.
class RenderCache {
 public:
  using Render = std::function<HttpResponse()>;
  static constexpr std::size_t kCapacityBytes = 16 << 20;  // For old responses.

  // The largest responses are kept in `folder`, if there is one. Together they take 1.8 KB a relay.
  explicit RenderCache(const Clock& clock, std::filesystem::path folder = {})
      : clock_(clock), folder_(std::move(folder)) {}

  HttpResponse current(std::optional<Epoch> last_complete, const std::string& name, const Render& render);

  // Throws HttpError if it is rationed and must wait.
  HttpResponse old(const std::string& name, bool rationed, const Render& render);

  void charge(Milliseconds work);  // Counts another thread's work against the ration.

 private:
  struct Kept {
    std::string name;
    HttpResponse response;
  };

  void evict();

  const Clock& clock_;
  std::filesystem::path folder_;
  std::optional<Epoch> last_complete_;
  std::map<std::string, HttpResponse> current_;

  std::list<Kept> old_;  // The least recently used first.
  std::map<std::string, std::list<Kept>::iterator> old_by_name_;
  std::size_t old_bytes_ = 0;
  SteadyTime rested_at_;
};

}  // namespace driftway
