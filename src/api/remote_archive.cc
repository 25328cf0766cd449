#include "api/remote_archive.h"

#include "api/log_tables.h"
#include "client/client.h"

namespace driftway {
namespace {

template <typename Value>
Value decoded(const std::string& body, const Url& url, std::string_view what) {
  try {
    return decode<Value>(bytes_of(body));
  } catch (const Invalid& cause) {
    throw Error("{} sent a malformed {}: {}", url, what, cause.what());
  }
}

}  // namespace

std::string download_newest(HttpClient& node, std::string_view file, const client::Notice& notice) {
  const Download latest = node.get(fmt::format("/v1/epochs/latest/{}", file), client::kNotCaughtUp);
  if (!latest.cause.contains(client::kNotCaughtUp)) return latest.required();
  std::string held = node.get(fmt::format("/v1/epochs/held/{}", file)).required();
  notice(
      "the node has not caught up with its peers, so this is the newest epoch that it holds. There may be later ones");
  return held;
}

Bytes RemoteArchive::file_at(const std::string& path) const {
  const Download file = node_.get(path);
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
    from = from + term_epochs_;
    page_.values[{Table::kSeal, from - 1}] = encode(handover.seal);
    page_.values[{Table::kCommittee, from}] = encode(handover.successor);
  }
}

std::optional<Bytes> RemoteArchive::get(const Key& key) const {
  if (key.table == Table::kCommittee && key.epoch.value >= term_epochs_ && !page_.values.contains(key)) {
    fetch_handovers(key.epoch - term_epochs_);
  }
  const auto* served = std::ranges::find(kServedTables, key.table, &ServedTable::table);
  if (served == kServedTables.end() || page_.values.contains(key)) return page_.get(key);
  const auto body = node_.get(fmt::format("/v1/epochs/{}/{}", key.epoch.value, served->name)).body;
  return body ? std::optional(Bytes(body->begin(), body->end())) : std::nullopt;
}

Epoch RemoteArchive::last_complete(const client::Notice& notice) const {
  return decoded<Seal>(download_newest(node_, "seal", notice), url_, "seal").statement.epoch;
}

}  // namespace driftway
