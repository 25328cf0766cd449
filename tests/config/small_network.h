#pragma once

#include "base/clock.h"
#include "config/config.h"
#include "config/node_files.h"
#include "tests/support/fixtures.h"

namespace driftway::test {

inline SecretKey key_number(std::uint8_t number) { return SecretKey(KeySeed{number}); }

// The files of a network whose relays are all on one node, on loopback.
struct SmallNetwork {
  explicit SmallNetwork(std::uint8_t relays) {
    const Endpoint peer = unused_endpoint();
    config = {.genesis = scratch / "genesis.bin",
              .data = scratch / "data",
              .directories = {{scratch / "directory.csv"}},
              .peer_listen = {peer},
              .local_http = {unused_endpoint()}};
    for (std::uint8_t relay = 0; relay < relays; ++relay) {
      const Description description{fmt::format("relay-{}", relay),
                                    {std::get<Ipv4>(peer.ip)},
                                    static_cast<std::uint16_t>(peer.port + relay),
                                    peer.port,
                                    {{'D', 'E'}, {501, 87}}};
      const SecretKey key = key_number(relay);
      config.relays.push_back({description, scratch / (description.id + ".key")});
      write_key_file(config.relays.back().key_file, key);
      directory.by_id[description.id] = {key.public_key(), description.addresses};
      genesis.founders.push_back({Enrolment::of(key, description).entry, KeptStanding::of_founder()});
    }
    scratch.write("genesis.bin", text_of(encode(genesis)));
    scratch.write("directory.csv", directory_text(directory));
  }

  Scratch scratch;
  Genesis genesis{
      .name = "small", .first_close = SystemClock().now().wall, .epoch_length = Seconds{3}, .term_epochs = 2};
  Directory directory;
  NodeConfig config;
};

}  // namespace driftway::test
