#include "node/descriptors.h"

#include <sys/resource.h>

#include <set>

#include "http/server/server.h"
#include "net/tcp_links.h"

namespace driftway {
namespace {

constexpr std::size_t kReserved = 256;  // For the store, files, event loops, and responses that are kept in memory.

}  // namespace

void allow_many_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t connections_percent(const NodeConfig& config) {
  std::set<Endpoint> probe_sockets;
  for (const RelayConfig& relay : config.relays) {
    for (const Endpoint& socket : config.probe_sockets(relay)) probe_sockets.insert(socket);
  }
  const std::size_t needed = kReserved + probe_sockets.size();
  const std::size_t listeners = (config.public_http.empty() ? 0 : 1) + (config.local_http.empty() ? 0 : 1) +
                                (config.monitor_http.empty() ? 0 : 1);
  const std::size_t wanted =
      TcpOptions{}.accepted.most + TcpOptions{}.most_dialled + listeners * HttpLimits{}.connections.most;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur >= needed + wanted) return 100;
  constexpr std::size_t kLeastPercent = 5;
  if (100 * limit.rlim_cur < 100 * needed + kLeastPercent * wanted) {
    throw Error("this process may open only {} files: raise the limit (ulimit -n, or LimitNOFILE) to {}",
                limit.rlim_cur, needed + wanted);
  }
  return 100 * (limit.rlim_cur - needed) / wanted;
}

}  // namespace driftway
