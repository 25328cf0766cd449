#include "lab/sim/fabric.h"

namespace driftway::sim {
namespace {

constexpr Time kDialTimeout{5000};
constexpr Time kRetransmission{300};
constexpr std::size_t kBurstBytes = 14'480;  // Ten segments.

}  // namespace

void Fabric::attach(Host host, std::vector<Addresses> addresses, const Line& line, bool accepts_links) {
  Port& port = ports_[host];
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  for (const Addresses& each : addresses) {
    for (const IpAddress& ip : each.all()) ever_at_[ip].insert(host);
  }
  port.addresses = std::move(addresses);
  port.accepts_links = accepts_links;
  set_line(host, line);
}

void Fabric::set_line(Host host, const Line& line) {
  Port& port = ports_[host];
  port.line = line;
  for (Lane* lane : {&port.up, &port.down}) lane->line.set_rate(line.bytes_per_ms * 8 * std::milli::den);
}

void Fabric::detach(Host host, bool closes_links) {
  for (const std::uint64_t id : open_ends_of(host)) {
    closes_links ? close({id}) : ports_[host].up.queue.drop({id ^ 1});
    ends_[id].open = false;
  }
  ports_[host].addresses.clear();
  ++ports_[host].boots;
}

bool Fabric::passes(Host from, Host to) const {
  return cut_.side_of(from) == cut_.side_of(to) || (cut_.one_way && cut_.side_of(from) < cut_.side_of(to));
}

std::optional<Host> Fabric::reach(Host from, const IpAddress& ip) const {
  const Families family = std::holds_alternative<Ipv4>(ip) ? kIpv4 : kIpv6;
  const std::vector<Addresses>& own = ports_.at(from).addresses;
  if (own.empty() || (own.front().families() & family) == 0) return std::nullopt;
  const auto is_it = [&](const Addresses& addresses) { return addresses.reachable_from(family) == ip; };
  if (!ever_at_.contains(ip)) return std::nullopt;
  for (const Host host : ever_at_.at(ip)) {
    if (std::ranges::any_of(ports_.at(host).addresses, is_it) && passes(from, host) && passes(host, from)) return host;
  }
  return std::nullopt;
}

std::optional<Host> Fabric::far_host(LinkId link) const {
  return link.value < ends_.size() ? std::optional(ends_[link.value].far_host) : std::nullopt;
}

void Fabric::dial(Host from, const Endpoint& endpoint) {
  const Port& port = ports_.at(from);
  timeline_.after(2 * port.line.delay + timeline_.draw({}, port.line.jitter),
                  [this, from, endpoint, boot = port.boots] { connect(from, endpoint, boot); });
}

void Fabric::connect(Host from, const Endpoint& endpoint, std::uint64_t boot) {
  if (ports_.at(from).boots != boot) return;
  const std::optional<Host> to = reach(from, endpoint.ip);
  if (!to || !ports_.at(*to).accepts_links) {
    return timeline_.after(timeline_.dice.chance(0.5) ? kDialTimeout : Time{}, [this, from, endpoint, boot] {
      if (ports_.at(from).boots == boot) deliver_(from, DialFailed{endpoint});
    });
  }
  ++timeline_.counts["links opened"];
  const std::uint64_t id = ends_.size();
  ends_.push_back({from, *to});
  ends_.push_back({*to, from});
  deliver_(*to, LinkOpened{{id + 1}});
  if (ends_[id].open) deliver_(from, LinkOpened{{id}, endpoint});
}

void Fabric::send(LinkId link, std::shared_ptr<const Bytes> message) {
  if (on_send) on_send(*message);
  if (ends_.at(link.value).open) transmit(link.value ^ 1, std::move(message));
}

void Fabric::close(LinkId link) {
  if (std::exchange(ends_.at(link.value).open, false)) transmit(link.value ^ 1, nullptr);
}

void Fabric::reset_links_of(Host host) {
  for (const std::uint64_t id : open_ends_of(host)) {
    for (const std::uint64_t end : {id, id ^ 1}) {
      if (std::exchange(ends_[end].open, false)) deliver_(ends_[end].host, LinkClosed{{end}});
    }
  }
}

// A long message goes in bursts, so that its head passes the receiver's line while its tail is on the sender's.
void Fabric::transmit(std::uint64_t to, std::shared_ptr<const Bytes> message) {
  std::size_t bytes = message ? message->size() : 0;
  for (; bytes > kBurstBytes; bytes -= kBurstBytes) carry(to, kBurstBytes, 0, [](Time /*passed*/) {});
  const double loss = std::max(ports_.at(ends_[to].far_host).line.loss, ports_.at(ends_[to].host).line.loss);
  carry(to, bytes, loss, [this, to, message = std::move(message)](Time passed) {
    timeline_.at(passed, [this, to, message] {
      ends_[to].arrived.push_back(message);
      drain(to);
    });
  });
}

void Fabric::carry(std::uint64_t to, std::size_t bytes, double loss, Passed arrived) {
  pass(ports_.at(ends_[to].far_host).up, to, bytes, [this, to, bytes, loss, then = std::move(arrived)](Time sent) {
    End& end = ends_[to];
    const Line& out = ports_.at(end.far_host).line;
    const Line& in = ports_.at(end.host).line;
    Time arrival = sent + out.delay + in.delay + timeline_.draw({}, out.jitter + in.jitter);
    for (Time wait = kRetransmission; timeline_.dice.chance(loss); wait *= 2) arrival += wait;
    end.last_arrival = std::max(end.last_arrival, arrival);
    timeline_.at(end.last_arrival, [this, to, bytes, then] { pass(ports_.at(ends_[to].host).down, to, bytes, then); });
  });
}

void Fabric::pass(Lane& lane, std::uint64_t to, std::size_t bytes, Passed passed) {
  lane.queue.push({to}, bytes, [passed = std::move(passed)](FineTime time) {
    passed(std::chrono::floor<Time>(time.time_since_epoch()));
  });
  if (!lane.is_due) feed(lane);
}

void Fabric::feed(Lane& lane) {
  const FineTime again = lane.queue.feed(FineTime(timeline_.now()));
  lane.is_due = again != FineTime::max();
  if (lane.is_due) timeline_.at(std::chrono::ceil<Time>(again.time_since_epoch()), [this, &lane] { feed(lane); });
}

void Fabric::drain(std::uint64_t id) {
  End& end = ends_[id];
  while (!end.arrived.empty() && passes(end.far_host, end.host)) {
    const std::shared_ptr<const Bytes> message = std::move(end.arrived.front());
    end.arrived.pop_front();
    if (!end.open) {
      if (message && !ports_.at(end.host).addresses.empty()) transmit(id ^ 1, nullptr);  // A reset.
    } else if (message) {
      deliver_(end.host, Received{{id}, *message});
    } else {
      end.open = false;
      deliver_(end.host, LinkClosed{{id}});
    }
  }
}

void Fabric::set_cut(Cut cut) {
  cut_ = std::move(cut);
  cut_.since = timeline_.now();
  for (std::uint64_t id = 0; id < ends_.size(); ++id) {
    if (!ends_[id].arrived.empty()) timeline_.after(timeline_.draw({}, kRetransmission), [this, id] { drain(id); });
  }
}

std::vector<std::uint64_t> Fabric::open_ends_of(Host host) const {
  std::vector<std::uint64_t> ids;
  for (std::uint64_t id = 0; id < ends_.size(); ++id) {
    if (ends_[id].host == host && ends_[id].open) ids.push_back(id);
  }
  return ids;
}

}  // namespace driftway::sim
