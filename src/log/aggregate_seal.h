#pragma once

#include "log/aggregate.h"
#include "log/seal.h"

namespace driftway {

// A seal in half the bytes, for clients.
struct AggregateSeal {
  Statement statement;
  Bitmap seats;
  Aggregate signatures;

  static AggregateSeal of(const Seal& seal, const CommitteeKeys& committee);  // Valid if the seal is.

  void check(const NetworkId& network, const CommitteeKeys& committee) const;  // Throws Invalid.
};

}  // namespace driftway
