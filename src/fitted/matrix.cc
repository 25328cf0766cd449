#include "fitted/matrix.h"

#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#elifdef __aarch64__
#include <arm_neon.h>
#endif

namespace driftway::fitted {
namespace {

// Each lane of `sums` gains the two products of the 16-bit halves of `a` and `b`. g++ finds these instructions only in
// a loop that ends in one number, which made the layers three times as slow.
using Lanes4 [[gnu::vector_size(16)]] = std::int32_t;
void add_products(Lanes4& sums, const Lanes4& a, const Lanes4& b) {
#ifdef __x86_64__
  sums += Lanes4(_mm_madd_epi16(__m128i(a), __m128i(b)));
#elifdef __aarch64__
  sums += vpaddq_s32(vmull_s16(vget_low_s16(int16x8_t(a)), vget_low_s16(int16x8_t(b))),
                     vmull_high_s16(int16x8_t(a), int16x8_t(b)));
#else
  sums += (a >> 16) * (b >> 16) + (a << 16 >> 16) * (b << 16 >> 16);
#endif
}

#ifdef __x86_64__
using Lanes8 [[gnu::vector_size(32)]] = std::int32_t;
[[gnu::target("avx2")]] void add_products(Lanes8& sums, const Lanes8& a, const Lanes8& b) {
  sums += Lanes8(_mm256_madd_epi16(__m256i(a), __m256i(b)));
}

using Lanes16 [[gnu::vector_size(64)]] = std::int32_t;
[[gnu::target("avx512bw")]] void add_products(Lanes16& sums, const Lanes16& a, const Lanes16& b) {
  sums += Lanes16(_mm512_madd_epi16(__m512i(a), __m512i(b)));
}
#endif

// Eight vectors of sums keep the multipliers busy. The wider they are, the more relays share a pass over the strips.
template <typename Lanes>
void multiply_in(std::span<const Strip> strips, std::span<const std::byte> inputs, std::span<std::byte> sums) {
  constexpr std::size_t kVectors = 8;
  constexpr std::size_t kParts = sizeof(Strip) / sizeof(Lanes);
  const std::size_t in_bytes = inputs.size() / kBatch;
  const std::size_t out_bytes = sums.size() / kBatch;
  const std::size_t pairs = in_bytes / sizeof(std::int32_t);
  for (std::size_t out = 0; out < out_bytes; out += sizeof(Strip), strips = strips.subspan(pairs)) {
    for (std::size_t relay = 0; relay < kBatch; relay += kVectors / kParts) {
      Lanes parts[kVectors]{};
      for (std::size_t pair = 0; pair < pairs; ++pair) {
#pragma GCC unroll 8
        for (std::size_t part = 0; part < kVectors; ++part) {
          std::int32_t two = 0;
          std::memcpy(&two, &inputs[(relay + part / kParts) * in_bytes + pair * sizeof(two)], sizeof(two));
          Lanes weights;
          std::memcpy(&weights, &strips[pair].weights[part % kParts * Strip::kOutputs / kParts], sizeof(weights));
          add_products(parts[part], weights, Lanes{} + two);
        }
      }
#pragma GCC unroll 8
      for (std::size_t part = 0; part < kVectors; ++part) {
        const Lanes done = parts[part];
        std::memcpy(&sums[(relay + part / kParts) * out_bytes + out + part % kParts * sizeof(done)], &done,
                    sizeof(done));
      }
    }
  }
}

#ifdef __x86_64__
[[gnu::flatten, gnu::target("avx2")]] void multiply_in_32(auto... all) { multiply_in<Lanes8>(all...); }
[[gnu::flatten, gnu::target("avx512bw")]] void multiply_in_64(auto... all) { multiply_in<Lanes16>(all...); }
#endif

}  // namespace

std::span<const std::size_t> vector_widths() {
  static constexpr std::array<std::size_t, 3> kWidths = {16, 32, 64};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return std::span(kWidths).first(__builtin_cpu_supports("avx512bw") ? 3 : 2);
#endif
  return std::span(kWidths).first(1);
}

[[gnu::noinline]] void multiply(std::span<const Strip> strips, std::span<const std::byte> inputs,
                                std::span<std::byte> sums, [[maybe_unused]] std::size_t vector_width) {
#ifdef __x86_64__
  if (vector_width == 64) return multiply_in_64(strips, inputs, sums);
  if (vector_width == 32) return multiply_in_32(strips, inputs, sums);
#endif
  multiply_in<Lanes4>(strips, inputs, sums);
}

}  // namespace driftway::fitted
