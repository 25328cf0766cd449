// The last of a node's defences against what peers send. Work on one peer's behalf drops that peer if it fails
// (Peers::on_behalf_of). If any other step meets a defect, the node's logic starts afresh from its store, and the
// process goes on: the same bytes could be sent to every node at once, and clients would lose all mirrors.
//
// Safety. The failed step's effects are thrown away with all else that was in memory, so this is a crash after the step
// before, which the protocol must survive anyway (commit_queue.h).
//
// An Error that is not Invalid still ends the node, since it is about its disk or a result that differs from the seal.
// So does any failure before a peer has spoken.
#pragma once

#include "protocol/protocol.h"

namespace driftway {

inline constexpr std::string_view kStartedAfresh = "dropped every peer, and started afresh from the store";

class Revival final : public Protocol {
 public:
  using Start = std::function<std::unique_ptr<Protocol>(std::shared_ptr<const Directory>, const Digest& entropy)>;

  Revival(Start start, std::shared_ptr<const Directory> directory, const Digest& entropy)
      : start_(std::move(start)), directory_(std::move(directory)), entropy_(entropy) {}

  Effects step(Now now, Event event) override;
  NodeView view() const override { return node_->view(); }

 private:
  Effects start_afresh(Now now, const std::string& cause);

  Start start_;
  std::shared_ptr<const Directory> directory_;
  Digest entropy_;
  std::unique_ptr<Protocol> node_ = start_(directory_, entropy_);
  std::set<LinkId> links_;
  bool has_heard_ = false;    // Since the logic last started.
  bool awaits_plan_ = false;  // Probes that were planned before that are not its own.
  std::uint64_t revivals_ = 0;
};

}  // namespace driftway
