#include "api/remote_archive.h"

#include "api/log_tables.h"
#include "client/client.h"

namespace driftway {
namespace {

constexpr std::size_t kLargestRestartsBytes = 64 << 20;  // Of a whole log: a hundred at 9,000 relays.

template <typename Value>
Value decoded(const std::string& body, const Url& url, std::string_view what) {
  try {
    return decode<Value>(bytes_of(body));
  } catch (const Invalid& cause) {
    throw Error("{} sent a malformed {}: {}", url, what, cause.what());
  }
}

}  // namespace

std::shared_ptr<const Network> network_served_by(const Egress& egress, const Url& node) {
  auto genesis = decode<Genesis>(bytes_of(download(egress, node, "/v1/genesis").required()));
  genesis.check();
  return std::make_shared<const Network>(std::move(genesis));
}

std::string download_newest(HttpClient& node, std::string_view file, const client::Notice& notice) {
  const std::string path = fmt::format("/v1/epochs/latest/{}", file);
  const std::size_t most_bytes = client::largest_bytes_of(path);
  const Download latest = node.get(path, client::kNotCaughtUp, most_bytes);
  if (!latest.cause.contains(client::kNotCaughtUp)) return latest.required();
  std::string held = node.get(client::held_path(path), {}, most_bytes).required();
  notice(
      "the node has not caught up with its peers, so this is the newest epoch that it holds. There may be later ones");
  return held;
}

Bytes RemoteArchive::file_at(const std::string& path) const {
  const Download file = node_.get(path, {}, client::largest_bytes_of(path));
  return {file.required().begin(), file.required().end()};
}

void RemoteArchive::check_reaches(const Network& network, Epoch epoch) const {
  client::Checkpoint checkpoint = client::Checkpoint::of(network);
  client::follow_to(checkpoint, epoch, std::bind_front(&RemoteArchive::file_at, this));
}

void RemoteArchive::fetch_handovers(Epoch from) const {
  const client::Source node = std::bind_front(&RemoteArchive::file_at, this);
  page_.values.clear();
  for (const Handover& handover : client::handovers_at(node, fmt::format("/v1/handovers?from={}", from.value))) {
    const Epoch last = handover.seal.statement.epoch;
    page_.values[{Table::kSeal, last}] = encode(handover.seal);
    page_.values[{Table::kCommittee, last + 1}] = encode(handover.successor);
  }
}

std::optional<Bytes> RemoteArchive::get(const Key& key) const {
  const auto file_or_none = [this](const std::string& path) {
    return node_.get(path, {}, client::largest_bytes_of(path)).body.transform([](const std::string& body) {
      return Bytes(body.begin(), body.end());
    });
  };
  if (key.table == Table::kRestart) {
    if (!restarts_.contains(key.epoch)) {
      auto file = file_or_none("/v1/restarts/" + (key.epoch == Epoch{0} ? "index" : std::to_string(key.epoch.value)));
      restart_bytes_ += file ? file->size() : 0;
      if (restart_bytes_ > kLargestRestartsBytes) throw Error("the restarts of {} are too large", url_);
      restarts_[key.epoch] = std::move(file);
    }
    return restarts_.at(key.epoch);
  }
  if (key.table == Table::kCommittee && key.epoch.value >= term_epochs_ && !page_.values.contains(key)) {
    fetch_handovers(key.epoch - term_epochs_);
  }
  const auto* served = std::ranges::find(kServedTables, key.table, &ServedTable::table);
  if (served == kServedTables.end() || page_.values.contains(key)) return page_.get(key);
  return file_or_none(fmt::format("/v1/epochs/{}/{}", key.epoch.value, served->name));
}

Epoch RemoteArchive::last_complete(const client::Notice& notice) const {
  return decoded<Seal>(download_newest(node_, "seal", notice), url_, "seal").statement.epoch;
}

}  // namespace driftway
