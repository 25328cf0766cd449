// A layer's sums for several relays at once, in vector code. Every kernel gives the same integers.
#pragma once

#include <span>
#include <vector>

#include "fitted/layer.h"

namespace driftway::fitted {

inline constexpr std::size_t kBatch = 16;  // So many relays pass through a layer while it is in the nearest cache.
template <typename T>
using Batch = std::array<T, kBatch>;

// The weights of two inputs for some outputs. In this layout no sum runs across the lanes of a vector.
struct alignas(64) Strip {
  static constexpr std::size_t kOutputs = 32;
  std::array<std::array<std::int16_t, 2>, kOutputs> weights{};
};

// `inputs` is a Batch of Vectors, and `sums` one of arrays of std::int32_t.
using Kernel = void (*)(std::span<const Strip> strips, std::span<const std::byte> inputs, std::span<std::byte> sums);

// Those that this processor can run, with the fastest last.
std::span<const Kernel> kernels();

template <std::size_t In, std::size_t Out>
class Matrix {
 public:
  static constexpr std::size_t kRoom = (Out + Strip::kOutputs - 1) / Strip::kOutputs * Strip::kOutputs;
  using Sums = std::array<std::int32_t, kRoom>;

  explicit Matrix(const Layer<In, Out>& layer) : bias(layer.bias) {
    for (std::size_t row = 0; row < Out; ++row) {
      for (std::size_t k = 0; k < In; ++k)
        strips_[(row / Strip::kOutputs * In + k) / 2].weights[row % Strip::kOutputs][k % 2] = layer.rows[row][k];
    }
  }

  Batch<Sums> times(const Batch<Vector<In>>& inputs, Kernel kernel = kernels().back()) const {
    Batch<Sums> sums;
    kernel(strips_, std::as_bytes(std::span(inputs)), std::as_writable_bytes(std::span(sums)));
    return sums;
  }

  const Vector<Out> bias;

 private:
  static_assert(In % 2 == 0, "inputs are taken two at a time");
  std::vector<Strip> strips_{kRoom / Strip::kOutputs * In / 2};
};

}  // namespace driftway::fitted
