// Keeps responses that never change, and bounds what slow downloads hold of them. For one thread.
//
// What clients want now is made once and kept until the next verdict. Of old responses it keeps those that were used
// last. One that is being sent cannot be freed, so once those fill the memory that is meant for them, more go to files.
// A stranger may hold an eighth of the room that is left, so that it takes dozens to fill it.
#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <map>

#include "base/numbers.h"
#include "http/message.h"

namespace driftway {

// Every response has an ETag. What `render` throws is passed on.
class RenderCache {
 public:
  using Render = std::function<HttpResponse()>;
  static constexpr std::size_t kCapacityBytes = 16
                                                << 20;  // For old responses that wait, and again for those being sent.
  static constexpr std::size_t kMostHeldBytes = 256 << 20;  // With those in files.

  // The largest responses are kept in `folder`, if there is one. The current ones take 1.8 KB a relay.
  explicit RenderCache(std::filesystem::path folder = {}) : folder_(std::move(folder)) {}

  HttpResponse current(std::optional<Epoch> last_complete, const std::string& name, const Render& render);
  HttpResponse old(const std::string& name, const Render& render);
  // The same for a stranger. Throws HttpError if the response is large, and the client has no room for it.
  HttpResponse old_for(const Requester& client, const std::string& name, const Render& render);

 private:
  using Body = std::shared_ptr<const std::string_view>;
  struct Kept {
    std::string name;
    HttpResponse response;
  };
  struct Download {
    Requester client;
    Body body;
  };
  struct Held {
    std::size_t by_all = 0;
    std::size_t by_client = 0;
  };

  Held bytes_held(const Requester& client);
  bool has_disk_to_spare() const;
  void evict();

  std::filesystem::path folder_;
  std::optional<Epoch> last_complete_;
  std::map<std::string, HttpResponse> current_;

  std::list<Kept> old_;  // The least recently used first.
  std::map<std::string, std::list<Kept>::iterator> old_by_name_;
  std::vector<std::weak_ptr<const Download>> downloads_;
};

}  // namespace driftway
