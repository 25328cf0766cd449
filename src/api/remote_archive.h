#pragma once

#include "client/system/client_files.h"
#include "http/client/client.h"
#include "log/genesis.h"
#include "log/memory_archive.h"

namespace driftway {

std::shared_ptr<const Network> network_served_by(const Egress& egress, const Url& node);  // By that node's word.

// A file of the node's latest complete epoch. A node that is not level with its peers cannot tell which that is. Then
// it is of the newest that the node holds, and `notice` is told so.
std::string download_newest(HttpClient& node, std::string_view file, const client::Notice& notice);

// Another node's sealed epochs, over HTTP. Nothing that it returns has been checked. For one thread.
class RemoteArchive final : public Archive {
 public:
  RemoteArchive(const Egress& egress, Url url, std::uint32_t term_epochs, WhenBusy when_busy = WhenBusy::kWait)
      : url_(std::move(url)), node_(egress, url_, kDefaultSourcePatience, when_busy), term_epochs_(term_epochs) {}

  std::optional<Bytes> get(const Key& key) const override;
  // As download_newest finds it. Throws Error if it has none.
  Epoch last_complete(const client::Notice& notice = [](const std::string&) {}) const;
  // Throws Error unless genuine handovers lead to the term of `epoch`. Do this before walking the log up to an epoch
  // that the node has named, or it could make that walk as long as it liked.
  void check_reaches(const Network& network, Epoch epoch) const;

 private:
  Bytes file_at(const std::string& path) const;
  void fetch_handovers(Epoch from) const;

  Url url_;
  mutable HttpClient node_;
  std::uint32_t term_epochs_;
  mutable MemoryArchive page_;  // Of handovers: the last one fetched.
  mutable std::map<Epoch, std::optional<Bytes>> restarts_;
  mutable std::size_t restart_bytes_ = 0;
};

}  // namespace driftway
