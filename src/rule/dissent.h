// Who is at odds with its town. No time tells which of two parties is the far one, so this only counts them.
#pragma once

#include "rule/evidence.h"

namespace driftway::rule5 {

// How a relay stands with its town.
struct Footing {
  Ticks line = 0;          // The least by which any of its pairs is slower than the fastest curve.
  bool estranged = false;  // Most of the town's main party is not quick with it.
  bool dissents = false;   // It is an estranged witness, and its own line is not the cause.
  bool in_split_town = false;

  bool has_good_line() const { return line <= 5 * kMs; }  // With a slower one it could find everybody far.
  bool in_doubt() const { return estranged || in_split_town; }
  bool is_contested() const { return dissents || in_split_town; }  // An earlier proof then lasts no longer.
};

// By relay. A witness that was estranged stays so until the main party is quick with it, or has shrunk to under a third
// of the town's witnesses. So neither party gains while the other is down or slow.
std::vector<Footing> footings_of(const Evidence& evidence);

}  // namespace driftway::rule5
