// A sum of points of Ed25519's curve, eight at a time, on processors with AVX-512 IFMA. No packaged library has one.
//
// It only ever says yes sooner than libdecaf would. A no proves nothing, so a processor decides no signature's fate.
// Its time depends on the values: they must be public.
#pragma once

#include <span>

#include "beacon/group.h"

namespace driftway {

struct CurveTerm {
  ristretto::Encoding point;   // As in a key.
  ristretto::Encoding factor;  // Little-endian, and below 2^253.
};

bool has_curve_lanes();

// Whether this processor has them, each point is canonical and not of small order, and the sum is of small order.
// It is quickest if terms with short factors stand together.
bool lanes_find_small_order(std::span<const CurveTerm> terms);

}  // namespace driftway
