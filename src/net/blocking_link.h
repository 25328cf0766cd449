#pragma once

#include <chrono>
#include <memory>

#include "base/address.h"
#include "base/bytes.h"
#include "base/error.h"
#include "base/numbers.h"

namespace driftway {

// The machine is there, and nothing listens at that port.
class LinkRefused : public Error {
 public:
  using Error::Error;
};

// One link, for a command that has a few questions for a node. Each call throws Error if the link fails, if it waits
// for longer than `patience`, or once the link is older than `longest`.
class BlockingLink {
 public:
  BlockingLink(const Endpoint& remote, Seconds patience, Seconds longest);
  ~BlockingLink();

  void send(ByteView message);
  Bytes receive();

 private:
  struct Stream;
  std::unique_ptr<Stream> stream_;
};

}  // namespace driftway
