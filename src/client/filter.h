#pragma once

#include "log/verdict.h"

namespace driftway::client {

struct Filter {
  std::vector<Country> claimed;   // Any of these. Empty: anywhere.
  std::vector<Country> excluded;  // The evidence must rule out every one of these.
  std::uint16_t least_margin = 0;
  bool only_verified = true;

  bool passes(const Audited& relay, const Finding& finding) const;
};

Verdict filtered(Verdict verdict, const Filter& filter);

}  // namespace driftway::client
