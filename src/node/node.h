// Runs the protocol on a real clock, real sockets and a real disk. The lab runs this same node in another environment.
#pragma once

#include <stop_token>

#include "base/clock.h"
#include "config/config.h"
#include "net/datagram.h"
#include "net/links.h"
#include "net/tcp_links.h"
#include "protocol/protocol.h"

namespace driftway {

// The arguments of make_protocol.
struct ProtocolInputs {
  std::shared_ptr<const Network> network;
  NodeSettings settings;
  std::shared_ptr<const Directory> directory;
  const Archive& archive;
  Digest entropy;
};

std::unique_ptr<Protocol> standard_protocol(const ProtocolInputs& inputs);

// What a node touches outside its configuration's files and its HTTP ports.
struct Environment {
  std::shared_ptr<const Network> network;
  std::unique_ptr<Store> store;  // Any thread may get.
  std::shared_ptr<const Clock> clock;
  std::unique_ptr<Links> links;  // Not yet started.
  DatagramFactory datagrams = open_datagram_sockets;
  std::function<std::unique_ptr<Protocol>(const ProtocolInputs&)> protocol = standard_protocol;
  std::function<void()> on_ready = [] {};  // Once every port is open.
};

// Throws Error, naming `file`. Later keys come with a proof. It takes 25 s for 100,000 founders, and can stop only a
// launch, so each founder's node runs it at its first start, and nobody else does.
void check_founders_keys(const Genesis& genesis, const std::filesystem::path& file);

TcpOptions tcp_options(const NodeConfig& config);

// The real thing, whose parts a caller may then wrap or replace. `origin` is as in open_data_folder. It reads
// the genesis file unless it is given the `network`.
Environment system_environment(const NodeConfig& config, std::optional<Origin> origin,
                               std::shared_ptr<const Network> network = {});

// Returns after a clean shutdown once `stop` is requested. Throws Error if the node cannot start, or must stop.
void run_node(const NodeConfig& config, Environment environment, const std::stop_token& stop);

// The same, until SIGTERM or SIGINT. Call it before the process starts any thread but the log's.
void run_node_until_signalled(const NodeConfig& config, const std::function<Environment()>& make_environment);

}  // namespace driftway
