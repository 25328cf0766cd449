// Keeps responses that never change, and rations the work of making them. For one thread.
//
// A rationed response is made only while the rationed ones have taken under a fifth of the thread's recent time, and
// while clients that are slow to download do not hold more than the cache's size. So whatever is asked of old epochs,
// time and memory are left for the current one.
#pragma once

#include <functional>
#include <list>

#include "api/http.h"
#include "io/clock.h"

namespace driftway {

class RenderCache {
 public:
  static constexpr std::size_t kCapacityBytes = 16 << 20;
  static constexpr int kRestPerWork = 5;
  static constexpr Milliseconds kBurst{2'000};  // Of rest that may be owed.

  explicit RenderCache(const Clock& clock) : clock_(clock) {}

  // The response has an ETag. Throws HttpError if it is rationed and must wait, and whatever `render` throws.
  HttpResponse get(const std::string& name, bool rationed, const std::function<HttpResponse()>& render);

 private:
  struct Kept {
    std::string name;
    HttpResponse response;
  };

  void evict();

  const Clock& clock_;
  std::list<Kept> kept_;  // The least recently used first.
  std::map<std::string, std::list<Kept>::iterator> by_name_;
  std::size_t bytes_ = 0;
  SteadyTime rested_at_;
};

}  // namespace driftway
