// The files that a client starts from, and the one that it keeps between runs.
#pragma once

#include <filesystem>

#include "client/client.h"

namespace driftway {

client::Client read_client_file(const std::filesystem::path& path);  // A checkpoint, a saved state or a genesis file.

class ClientFiles {
 public:
  // Either path may be empty. With no `state`, one in the user's state folder is kept if `keeps_default`.
  ClientFiles(std::filesystem::path checkpoint, std::filesystem::path state, bool keeps_default)
      : checkpoint_(std::move(checkpoint)), state_(std::move(state)), is_default_(keeps_default && state_.empty()) {}

  // Whether a state descends from the checkpoint. Asked only if that has expired, and the state's past does not say.
  using Descent = std::function<bool(const client::Checkpoint& start, const client::Client& state)>;
  client::Client open(WallTime now, const Descent& descends);

  // Brings `client` up to what other runs have saved meanwhile, and saves it. Throws Error unless its verdict is then
  // safe to show: valid, not behind one that an earlier run showed, and kept from being rolled back by a later run.
  // Where the default state cannot say what was shown, only the current verdict is safe.
  void save(client::Client& client, WallTime now);

 private:
  void resume(client::Client& client, WallTime now);
  void replace_expired(client::Client& client, WallTime now, const Descent& descends) const;

  std::filesystem::path checkpoint_;
  std::filesystem::path state_;
  bool is_default_;
  std::optional<client::Checkpoint> start_;
  std::string doubt_;  // Why an earlier run may have shown a later verdict.
};

}  // namespace driftway
