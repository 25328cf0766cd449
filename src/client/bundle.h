#pragma once

#include "log/seal.h"

namespace driftway::client {

// A verdict with its certificate, as one file that anyone can carry.
struct Bundle {
  std::uint8_t format = kFormatVersion;
  Seal seal;
  std::optional<Digest> base;  // The hash of an earlier verdict that `packed` refers to, and that the reader must hold.
  Bytes packed;                // One zstd frame of the verdict's canonical bytes.

  // `base_verdict` is empty for a bundle that stands alone.
  static Bundle pack(Seal seal, ByteView verdict, ByteView base_verdict);

  // Throws Invalid unless the result is the verdict that the seal's statement names. It does not check the seal.
  Bytes unpack(ByteView base_verdict) const;
};

}  // namespace driftway::client
