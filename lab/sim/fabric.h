// The fake network. A link behaves as TCP does: loss and cuts delay its messages, and never reorder or skip them.
// Messages on different links overtake each other freely. A host's links share the rate of its line, each way.
#pragma once

#include <list>
#include <set>

#include "lab/sim/timeline.h"
#include "lab/wire/stream_queue.h"
#include "protocol/protocol.h"

namespace driftway::sim {

using Host = std::uint32_t;

// One host's access line.
struct Line {
  Time delay{20};
  Time jitter{10};
  std::size_t bytes_per_ms = 2500;
  double loss = 0;  // A lost message is sent again after a timeout.
};

// Hosts on different sides cannot talk. In a one-way cut, what a lower side sends to a higher still arrives.
struct Cut {
  std::map<Host, int> sides;  // Hosts that are not named are on side 0.
  bool one_way = false;
  Time since{};

  int side_of(Host host) const { return sides.contains(host) ? sides.at(host) : 0; }
};

class Fabric {
 public:
  using Deliver = std::function<void(Host, Event)>;
  Fabric(Timeline& timeline, Deliver deliver) : timeline_(timeline), deliver_(std::move(deliver)) {}

  // Two hosts may share an address, as a colluder's twins do.
  void attach(Host host, std::vector<Addresses> addresses, const Line& line, bool accepts_links);
  void detach(Host host, bool closes_links);  // After a power cut, peers learn nothing until the host is back.
  void set_line(Host host, const Line& line);

  void dial(Host from, const Endpoint& endpoint);
  void send(LinkId link, std::shared_ptr<const Bytes> message);
  void close(LinkId link);
  void reset_links_of(Host host);  // Both ends see them close, and what was in flight is lost.

  void set_cut(Cut cut);
  const Cut& cut() const { return cut_; }
  std::optional<Host> reach(Host from, const IpAddress& ip) const;  // Whoever would answer there.
  std::optional<Host> far_host(LinkId link) const;
  std::vector<std::uint64_t> open_ends_of(Host host) const;  // The ids of its links.

  std::function<void(const Bytes&)> on_send;  // A hook, called once for each link that a message is sent over.

 private:
  using Passed = std::function<void(Time)>;  // Told in advance when the last byte will be through.

  // One direction of a line.
  struct Lane {
    driftway::Line line{{}, {}};
    StreamQueue queue{line};
    bool is_due = false;  // To be fed again.
  };
  struct Port {
    std::vector<Addresses> addresses;  // Empty while the host is down. All have the same families.
    bool accepts_links = true;
    Line line;
    Lane up;
    Lane down;
    std::uint64_t boots = 0;
  };
  // One end of a link, and the stream that flows toward it. The ends' ids differ in the lowest bit.
  struct End {
    Host host = 0;
    Host far_host = 0;
    bool open = true;
    Time last_arrival{};
    std::list<std::shared_ptr<const Bytes>> arrived;  // Held up by a cut. Null stands for the close.
  };

  bool passes(Host from, Host to) const;
  void connect(Host from, const Endpoint& endpoint, std::uint64_t boot);
  void transmit(std::uint64_t to, std::shared_ptr<const Bytes> message);
  void carry(std::uint64_t to, std::size_t bytes, double loss, Passed arrived);
  void pass(Lane& lane, std::uint64_t to, std::size_t bytes, Passed passed);
  void feed(Lane& lane);
  void drain(std::uint64_t id);

  Timeline& timeline_;
  Deliver deliver_;
  std::map<Host, Port> ports_;
  std::map<IpAddress, std::set<Host>> ever_at_;
  std::deque<End> ends_;
  Cut cut_;
};

}  // namespace driftway::sim
