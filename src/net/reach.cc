#include "net/reach.h"

#include <latch>

#include "net/tcp_links.h"

namespace driftway {
namespace {

struct Dials final : LinkHandler {
  explicit Dials(std::ptrdiff_t count) : unfinished(count) {}

  void opened(LinkId /*link*/, const Endpoint& remote, bool dialled) override {
    if (!dialled) return;
    reached.insert(remote);
    unfinished.count_down();
  }
  void dial_failed(const Endpoint& /*remote*/) override { unfinished.count_down(); }
  void received(LinkId /*link*/, Bytes /*message*/) override {}
  void closed(LinkId /*link*/) override {}

  std::latch unfinished;
  std::set<Endpoint> reached;
};

}  // namespace

std::set<Endpoint> reachable(const std::set<Endpoint>& endpoints) {
  Dials dials(std::ssize(endpoints));
  const std::unique_ptr<Links> links = make_tcp_links({.most_dialled = endpoints.size()});
  links->start(dials);
  for (const Endpoint& endpoint : endpoints) links->dial(endpoint);
  dials.unfinished.wait();
  links->stop();
  return dials.reached;
}

}  // namespace driftway
