#pragma once

#include "http/client/client.h"
#include "log/memory_archive.h"
#include "roster/genesis.h"

namespace driftway {

// Another node's sealed epochs, over HTTP. Nothing that it returns has been checked. For one thread.
class RemoteArchive final : public Archive {
 public:
  RemoteArchive(Url url, std::uint32_t term_epochs)
      : url_(std::move(url)), node_(url_, kDefaultSourcePatience, WhenBusy::kWait), term_epochs_(term_epochs) {}

  std::optional<Bytes> get(const Key& key) const override;
  Epoch last_complete() const;               // Throws Error if it has none.
  Epoch last_held_after(Epoch epoch) const;  // The same, but it need not have caught up if it has one after that.
  // Throws Error unless genuine handovers lead to the term of `epoch`. Do this before walking the log up to an epoch
  // that the node has named, or it could make that walk as long as it liked.
  void check_reaches(const Network& network, Epoch epoch) const;

 private:
  Bytes file_at(const std::string& path) const;
  Epoch epoch_named(std::string_view name) const;
  void fetch_handovers(Epoch from) const;

  Url url_;
  mutable HttpClient node_;
  std::uint32_t term_epochs_;
  mutable MemoryArchive page_;  // Of handovers: the last one fetched.
};

}  // namespace driftway
