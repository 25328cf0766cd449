#pragma once

#include "base/error.h"

namespace driftway {

// The disk failed a read. The store may be sound, or have a bad sector.
class Unreadable : public Error {
 public:
  using Error::Error;
};

}  // namespace driftway
