#pragma once

#include "base/error.h"

namespace driftway {

// What is on the disk is not what was written.
class Damaged : public Error {
 public:
  using Error::Error;
};

// The disk failed a read. The store may be sound, or have a bad sector.
class Unreadable : public Error {
 public:
  using Error::Error;
};

}  // namespace driftway
