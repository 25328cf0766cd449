// A set in little more than its entropy, for what every member sends to every other. It is the runs of a Bitmap's usual
// encoding in Rice's code (`Tight` in docs/formats.md), and never takes more than a bit for each number.
#pragma once

#include "base/bitmap.h"

namespace driftway {

struct TightSet {
  Bitmap set;

  void write(Writer& writer) const;
  static TightSet read(Reader& reader);
};

}  // namespace driftway
