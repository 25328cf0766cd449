#pragma once

#include <span>

#include "beacon/group.h"

namespace driftway::ristretto {

// The sum of weights[i] * elements[i]; the spans are equally long. Its time depends on the weights: they must be
// public.
Element weighted_sum(std::span<const Scalar> weights, std::span<const Element> elements);

}  // namespace driftway::ristretto
