#include "node/keeper_fetch.h"

#include "base/clock.h"
#include "log/memory_archive.h"
#include "net/tcp_links.h"
#include "node/channel.h"
#include "node/epoch_export.h"
#include "protocol/sync/backfill.h"

namespace driftway {
namespace {

constexpr Seconds kLongestFetch{600};

// Drives one Backfill over real links, on the caller's thread.
class Guest final : private LinkHandler {
 public:
  Guest(const std::shared_ptr<const Context>& recent, const Archive& archive, Epoch epoch)
      : own_{recent->epoch()},
        keepers_(*recent),
        outbox_(Timeouts(recent->genesis().epoch_length), system_entropy()),
        peers_(outbox_, settings_, recent),
        backfill_(outbox_, peers_, archive, epoch, true) {}
  ~Guest() override { links_->stop(); }

  std::vector<Write> run() {
    links_->start(*this);
    const SteadyTime until = clock_.now().steady + kLongestFetch;
    for (SteadyTime wake_at; backfill_.is_whole() && clock_.now().steady < until;) {
      const auto task = tasks_.receive({}, std::min(wake_at, until));
      outbox_.begin(clock_.now());
      if (task) (*task)();
      if (backfill_.advance(keepers_)) return backfill_.writes();
      peers_.advance(own_);
      Effects effects = outbox_.end();
      for (Send& send : effects.sends) links_->send(send.link, std::move(send.message));
      for (const LinkId link : effects.closes) links_->close(link);
      for (const Endpoint& remote : effects.dials) links_->dial(remote);
      for (const Job& job : effects.jobs) tasks_.send(job().resume);
      wake_at = effects.wake_at;
    }
    throw Error("no node supplied the block of epoch {}", backfill_.epoch().value);
  }

 private:
  void opened(LinkId link, const Endpoint& remote, bool /*dialled*/) override {
    tasks_.send([=, this] { peers_.on_opened({link, remote}); });
  }
  void dial_failed(const Endpoint& remote) override {
    tasks_.send([=, this] { peers_.on_dial_failed(remote); });
  }
  void closed(LinkId link) override {
    tasks_.send([=, this] { peers_.on_closed(link); });
  }
  void received(LinkId link, Bytes bytes) override {
    tasks_.send([this, link, bytes = std::move(bytes)] {
      const auto take = [&] {
        const auto message = decode<Message>(bytes);
        if (peers_.on_message(link, message)) backfill_.on_message(link, message);
      };
      if (objection_to(take)) peers_.close(link);
      links_->consumed(link);
    });
  }

  const NodeSettings settings_{.families = kIpv4 | kIpv6};
  const Progress own_;
  const Keepers keepers_;
  SystemClock clock_;
  Outbox outbox_;
  Peers peers_;
  Backfill backfill_;
  Channel<std::function<void()>> tasks_;
  std::unique_ptr<Links> links_ = make_tcp_links({});
};

struct Supplemented final : Archive {
  std::unique_ptr<Archive> base;
  MemoryArchive added;

  std::optional<Bytes> get(const Key& key) const override {
    return added.values.contains(key) ? added.get(key) : base->get(key);
  }
};

}  // namespace

std::unique_ptr<Archive> with_epoch_from_keepers(const std::shared_ptr<const Network>& network,
                                                 std::unique_ptr<Archive> node, Epoch latest, Epoch epoch) {
  const auto recent =
      std::make_shared<const Context>(network, recompute(network, export_epoch(network, *node, latest)).next);
  auto archive = std::make_unique<Supplemented>();
  archive->base = std::move(node);
  archive->added.commit(std::array{write_of(Table::kCommittee, {}, keys_of(first_state(network->genesis).committee))});
  archive->added.commit(Guest(recent, *archive, epoch).run());
  return archive;
}

}  // namespace driftway
