// The files that a client starts from, and the one that it keeps between runs.
#pragma once

#include <filesystem>
#include <stop_token>

#include "client/client.h"

namespace driftway::client {

Client read_client_file(const std::filesystem::path& path);  // A checkpoint, a saved state or a genesis file.

std::filesystem::path state_folder();  // The user's, for this program. Empty if the user has no home.

class ClientFiles {
 public:
  // Either path may be empty. With no `state`, one in the user's state folder is kept if `keeps_default`.
  // A state that `is_disposable` is replaced if it is damaged or does not go with the checkpoint.
  ClientFiles(std::filesystem::path checkpoint, std::filesystem::path state, bool keeps_default, Notice notice,
              bool is_disposable = false)
      : checkpoint_(std::move(checkpoint)),
        named_state_(std::move(state)),
        state_(named_state_),
        is_default_(keeps_default && state_.empty()),
        is_disposable_(is_disposable),
        notice_(std::move(notice)) {}

  Client open(WallTime now);
  bool has_other_checkpoint() const;  // In its file, than at the last `open`. Throws Error if that cannot be read.

  // If the client's checkpoint has expired, goes on from another checkpoint's default state that descends from it.
  using Descent = std::function<bool(const Checkpoint& start, const Client& state)>;
  void replace_expired(Client& client, WallTime now, const Descent& descends) const;

  // Earlier checkpoints' default states may know mirrors that a later checkpoint lacks. But nothing shows that such a
  // checkpoint was genuine, so this is only for a client whose own mirrors gave no verdict. Returns whether any was
  // new.
  bool add_mirrors_of_other_states(Client& client) const;

  // Brings `client` up to what other runs have saved meanwhile, and saves it. Throws Error unless its verdict is then
  // safe to show: valid, not behind one that an earlier run showed, and kept from being rolled back by a later run.
  // Where the default state cannot say what was shown, only the current verdict is safe.
  void save(Client& client, WallTime now, const std::stop_token& stop);

 private:
  void resume(Client& client, WallTime now);
  std::vector<Client> other_states(const NetworkId& network) const;

  std::filesystem::path checkpoint_;
  std::filesystem::path named_state_;
  std::filesystem::path state_;  // The one in use.
  bool is_default_;
  bool is_disposable_;
  Notice notice_;
  std::optional<Checkpoint> start_;
  Pins pins_;
  std::string doubt_;  // Why an earlier run may have shown a later verdict.
};

}  // namespace driftway::client
