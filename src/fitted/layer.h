#pragma once

#include <array>
#include <cstdint>

namespace driftway::fitted {

template <std::size_t Size>
using Vector = std::array<std::int16_t, Size>;  // In 256ths.

template <std::size_t In, std::size_t Out>
struct Layer {
  std::array<Vector<In>, Out> rows;  // In 1,024ths.
  Vector<Out> bias;
};

}  // namespace driftway::fitted
