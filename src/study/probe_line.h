// What a list of RIPE Atlas probes says of a probe's connection, at the time of the list.
#pragma once

#include <map>

#include "base/address.h"

namespace driftway {

struct AddressBlock {
  IpAddress start;
  int bits = 0;

  bool holds(const IpAddress& ip) const;
};

struct ProbeLine {
  std::vector<AddressBlock> networks;  // Its listed place holds only while it is in one of these.
  Families broken = 0;
};
using ProbeLines = std::map<std::string, ProbeLine>;  // By id.

}  // namespace driftway
