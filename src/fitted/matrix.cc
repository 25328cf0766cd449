#include "fitted/matrix.h"

#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#elifdef __aarch64__
#include <arm_neon.h>
#endif

namespace driftway::fitted {
namespace {

// In add_products, each lane of `sums` gains the two products of the 16-bit halves of `weights` and `two`. g++ finds
// these instructions only in a loop that ends in one number, which made the layers three times as slow. It may also
// spread `two` one lane at a time, if that is written outside the function that names the processor.
//
// kVectors of sums keep the multipliers busy, and take half of the registers.
struct Plain {
  using Lanes [[gnu::vector_size(16)]] = std::int32_t;
  static constexpr std::size_t kVectors = 8;

  static void add_products(Lanes& sums, const Lanes& weights, std::int32_t two) {
    const Lanes inputs = Lanes{} + two;
#ifdef __x86_64__
    sums += Lanes(_mm_madd_epi16(__m128i(weights), __m128i(inputs)));
#elifdef __aarch64__
    sums += vpaddq_s32(vmull_s16(vget_low_s16(int16x8_t(weights)), vget_low_s16(int16x8_t(inputs))),
                       vmull_high_s16(int16x8_t(weights), int16x8_t(inputs)));
#else
    sums += (weights >> 16) * (inputs >> 16) + (weights << 16 >> 16) * (inputs << 16 >> 16);
#endif
  }
};

#ifdef __x86_64__
struct Avx2 {
  using Lanes [[gnu::vector_size(32)]] = std::int32_t;
  static constexpr std::size_t kVectors = 8;

  [[gnu::target("avx2")]] static void add_products(Lanes& sums, const Lanes& weights, std::int32_t two) {
    sums += Lanes(_mm256_madd_epi16(__m256i(weights), _mm256_set1_epi32(two)));
  }
};

struct Avx512 {
  using Lanes [[gnu::vector_size(64)]] = std::int32_t;
  static constexpr std::size_t kVectors = 16;

  [[gnu::target("avx512bw")]] static void add_products(Lanes& sums, const Lanes& weights, std::int32_t two) {
    sums += Lanes(_mm512_madd_epi16(__m512i(weights), _mm512_set1_epi32(two)));
  }
};

struct Avx512Vnni : Avx512 {
  [[gnu::target("avx512vnni")]] static void add_products(Lanes& sums, const Lanes& weights, std::int32_t two) {
    sums = Lanes(_mm512_dpwssd_epi32(__m512i(sums), __m512i(weights), _mm512_set1_epi32(two)));
  }
};
#endif

// The more lanes there are, the more relays share a pass over the strips.
template <typename Processor>
void multiply(std::span<const Strip> strips, std::span<const std::byte> inputs, std::span<std::byte> sums) {
  using Lanes = Processor::Lanes;
  constexpr std::size_t kVectors = Processor::kVectors;
  constexpr std::size_t kParts = sizeof(Strip) / sizeof(Lanes);
  const std::size_t in_bytes = inputs.size() / kBatch;
  const std::size_t out_bytes = sums.size() / kBatch;
  const std::size_t pairs = in_bytes / sizeof(std::int32_t);
  for (std::size_t out = 0; out < out_bytes; out += sizeof(Strip), strips = strips.subspan(pairs)) {
    for (std::size_t relay = 0; relay < kBatch; relay += kVectors / kParts) {
      Lanes parts[kVectors]{};
      for (std::size_t pair = 0; pair < pairs; ++pair) {
#pragma GCC unroll 16
        for (std::size_t part = 0; part < kVectors; ++part) {
          std::int32_t two = 0;
          std::memcpy(&two, &inputs[(relay + part / kParts) * in_bytes + pair * sizeof(two)], sizeof(two));
          Lanes weights;
          std::memcpy(&weights, &strips[pair].weights[part % kParts * Strip::kOutputs / kParts], sizeof(weights));
          Processor::add_products(parts[part], weights, two);
        }
      }
#pragma GCC unroll 16
      for (std::size_t part = 0; part < kVectors; ++part) {
        const Lanes done = parts[part];
        std::memcpy(&sums[(relay + part / kParts) * out_bytes + out + part % kParts * sizeof(done)], &done,
                    sizeof(done));
      }
    }
  }
}

#ifdef __x86_64__
[[gnu::flatten, gnu::target("avx2")]] void with_avx2(auto... all) { multiply<Avx2>(all...); }
[[gnu::flatten, gnu::target("avx512bw")]] void with_avx512(auto... all) { multiply<Avx512>(all...); }
[[gnu::flatten, gnu::target("avx512vnni")]] void with_avx512_vnni(auto... all) { multiply<Avx512Vnni>(all...); }
#endif

}  // namespace

std::span<const Kernel> kernels() {
  static const std::vector<Kernel> kUsable = [] {
    std::vector<Kernel> usable{multiply<Plain>};
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2")) usable.push_back(with_avx2);
    if (__builtin_cpu_supports("avx512bw")) usable.push_back(with_avx512);
    if (__builtin_cpu_supports("avx512vnni")) usable.push_back(with_avx512_vnni);
#endif
    return usable;
  }();
  return kUsable;
}

}  // namespace driftway::fitted
