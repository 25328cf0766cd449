// Which files a client asks one source for, and how it checks them.
#pragma once

#include "client/client.h"

namespace driftway::client {

// It works on a copy of the checkpoint: a liar must not lead the client past the committee of the true latest verdict.
class Client::Visit {
 public:
  Visit(const Client& client, const Source& source, WallTime now, const Proven& proven);

  // Empty if the source's latest is the verdict held. Throws as Client::refresh does.
  std::optional<Held> take_latest(Approach approach);

  const Checkpoint& checkpoint() const { return checkpoint_; }
  const std::vector<Digest>& passed() const { return passed_; }  // As Checkpoint::follow returns them.

 private:
  const Step& step_to(WallTime time, bool has_table) const;
  const Step& step_to(const Statement& offered) const;
  RefreshFile download(const Step& step) const;
  Bytes asked_alike(const std::string& path, Epoch latest) const;
  Held take(RefreshFile file, const Step& asked);
  std::optional<Held> take_bundle();

  bool is_held(const Statement& offered) const { return held_ != nullptr && offered == *held_; }
  void check_is_news(const Statement& offered) const;
  void check(const RefreshFile& file);
  void check(const Bundle& bundle, bool is_whole);
  void check(std::uint8_t format, const AggregateSeal& seal, const std::function<std::vector<Digest>()>& follow_latest);

  Checkpoint checkpoint_;
  std::vector<Digest> passed_;
  const Statement* held_;
  ByteView table_;
  const Source& source_;
  WallTime now_;
  Milliseconds grace_;
  const Proven& proven_;
};

}  // namespace driftway::client
