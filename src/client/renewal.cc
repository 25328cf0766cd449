#include "client/renewal.h"

#include <set>

#include "client/client.h"
#include "http/client/url_text.h"

namespace driftway::client {
namespace {

constexpr Seconds kLongestBusy{60};

void check_vouchers(std::span<const std::string> nodes, const std::string& proxy) {
  // Only Tor proves an .onion name. Any other route hands it to a resolver, whose answer proves nothing.
  const std::string route = proxy.empty() ? "" : proxy_url(proxy);
  const bool may_be_tor = route.starts_with("socks5h://") || route.starts_with("socks4a://");
  std::set<std::string> authenticated;
  for (const std::string& node : nodes) {
    if (names_loopback(node) && proxy.empty()) return;
    const std::string host = host_of(node);
    if (scheme_of(node) == "https" || (may_be_tor && host.ends_with(".onion"))) authenticated.insert(host);
  }
  if (authenticated.size() >= kLeastVouchingHosts) return;
  throw Error(
      "the starting committee is over {} days old, so a stranger with its keys could forge every later one. Name your "
      "own node, on loopback and with no proxy, or at least {} nodes of different operators, at https URLs, or at "
      ".onion "
      "ones with Tor's socks5h:// address as --proxy (found {})",
      kLongestTrust.count(), kLeastVouchingHosts, authenticated.size());
}

Bytes download_patiently(Transport& transport, const std::string& node, const std::string& path) {
  const SteadyTime last_try = transport.now() + kLongestBusy;
  Reply reply = transport.get(node, path);
  while (reply.retry_after && transport.now() + *reply.retry_after <= last_try) {
    transport.wait(transport.now() + *reply.retry_after);
    reply = transport.get(node, path);
  }
  return std::move(reply).required();
}

Checkpoint shown_by(const std::string& node, Checkpoint checkpoint, Transport& transport, WallTime now) {
  const Source source = [&](const std::string& path) { return download_patiently(transport, node, path); };
  try {
    const auto bundle = bundle_at(source, "/v1/epochs/latest/bundle");
    require(bundle.seal.statement.network == checkpoint.network, "it is of another network");
    follow_to(checkpoint, bundle.seal.statement.epoch, source);
    checkpoint.renew(bundle.seal, now);
    check_clock(bundle.seal.statement, now);
    require(!checkpoint.is_too_old(now), "its latest verdict is too old to trust");
    checkpoint.learn_mirrors(decode<Verdict>(bundle.unpack({})));
  } catch (const Error& cause) {
    throw Error("{} gives no checkpoint: {}", node, cause.what());
  }
  return checkpoint;
}

}  // namespace

Checkpoint renewed(const Checkpoint& start, std::span<const std::string> nodes, Transport& transport,
                   const std::string& proxy, WallTime now) {
  if (nodes.empty()) throw Error("no node is named");
  if (start.is_too_old(now)) check_vouchers(nodes, proxy);
  Checkpoint first = shown_by(nodes.front(), start, transport, now);
  for (const std::string& node : nodes.subspan(1)) {
    const Checkpoint other = shown_by(node, start, transport, now);
    if (other.term_start != first.term_start || other.committee != first.committee) {
      throw Error(
          "{} and {} show different committees, from epochs {} and {}. Unless one has just taken over, one of the two "
          "lags or lies",
          nodes.front(), node, first.term_start.value, other.term_start.value);
    }
    first.in_office_at = std::min(first.in_office_at, other.in_office_at);
  }
  return first;
}

}  // namespace driftway::client
