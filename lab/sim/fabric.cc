#include "lab/sim/fabric.h"

namespace driftway::sim {
namespace {

constexpr Time kDialTimeout{5000};
constexpr Time kRetransmission{300};

}  // namespace

void Fabric::attach(Host host, std::vector<Addresses> addresses, const Line& line, bool accepts_links) {
  Port& port = ports_[host];
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  port.addresses = std::move(addresses);
  port.accepts_links = accepts_links;
  port.line = line;
}

void Fabric::detach(Host host, bool closes_links) {
  for (const std::uint64_t id : open_ends_of(host)) {
    if (closes_links) close({id});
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
  for (const auto& [host, port] : ports_) {
    if (std::ranges::any_of(port.addresses, is_it) && passes(from, host) && passes(host, from)) return host;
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

void Fabric::transmit(std::uint64_t to, std::shared_ptr<const Bytes> message) {
  End& end = ends_[to];
  Port& sender = ports_.at(end.far_host);
  const Line& out = sender.line;
  const Line& in = ports_.at(end.host).line;
  const Time on_the_wire((message ? message->size() : 0) / std::min(out.bytes_per_ms, in.bytes_per_ms));
  sender.busy_until = std::max(sender.busy_until, timeline_.now()) + on_the_wire;
  Time arrival = sender.busy_until + out.delay + in.delay + timeline_.draw({}, out.jitter + in.jitter);
  for (Time wait = kRetransmission; timeline_.dice.chance(std::max(out.loss, in.loss)); wait *= 2) arrival += wait;
  end.last_arrival = std::max(end.last_arrival, arrival);
  timeline_.at(end.last_arrival, [this, to, message = std::move(message)] {
    ends_[to].arrived.push_back(message);
    drain(to);
  });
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
