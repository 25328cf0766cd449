// A few epochs of six real nodes in one process, run once. It is the source of every valid message, block and
// certificate that the targets start from: the nodes restart, join, time out, skip ahead, lose a disk and replace their
// committee in it. It ends with a wave of joins, since short and packed forms are used only for long lists.
#pragma once

#include <map>

#include "protocol/protocol.h"
#include "tests/log/chain.h"

namespace driftway::fuzz {

struct TimedEvent {
  Now now;
  Event event;
};

// One node from one start to the next stop. A node is deterministic, so the same events take it through the same
// states.
struct Life {
  std::uint32_t relay = 0;
  MemoryArchive store;  // At the start.
  Digest entropy;
  std::optional<std::size_t> wave_directory;  // Which of them it has, once the wave has begun.
  std::vector<TimedEvent> events;
};

struct History {
  static constexpr std::uint32_t kNodes = 6;  // Each hosts the relay of its number, and the last one the wave too.

  static const History& get();

  const Context& context(Epoch epoch) const;  // Throws Invalid if the history has no such epoch.

  std::shared_ptr<const Network> network;
  std::shared_ptr<const Directory> directory;
  // The wave's first leader has the second, which lacks some rows. It also misses some joins until it drafts.
  std::array<std::shared_ptr<const Directory>, 2> wave_directories;
  std::map<PublicKey, SecretKey> keys;
  std::vector<Life> lives;
  MemoryArchive log;  // Everything that the first node ever stored.
  std::map<Epoch, Context> contexts;
};

// A node with its store. Its jobs and its probes finish at once.
class Host {
 public:
  Host(const History& history, const Life& life);

  std::vector<Effects> step(const TimedEvent& event, std::vector<Job>* held = nullptr);  // Jobs go there, if given.
  NodeView view() const { return protocol_->view(); }
  const MemoryArchive& store() const { return store_; }

 private:
  MemoryArchive store_;
  std::unique_ptr<Protocol> protocol_;
};

}  // namespace driftway::fuzz
