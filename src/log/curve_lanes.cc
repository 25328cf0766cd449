// The formulas are those of RFC 8032, 5.1.3 and 5.1.4, which hold for all points. Each lane sums every eighth term by
// Straus's method, and the lanes are added up last.
#include "log/curve_lanes.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <boost/endian/conversion.hpp>

#define DRIFTWAY_IFMA [[gnu::target("avx512f,avx512ifma")]]

namespace driftway {
namespace curve_lanes {
namespace {

using ristretto::Encoding;
using Lanes [[gnu::vector_size(64)]] = std::uint64_t;
using Mask = __mmask8;  // A bit for each lane.

constexpr std::size_t kLanes = 8;
constexpr Mask kEveryLane = 0xff;
constexpr std::size_t kLimbs = 5;
constexpr int kLimbBits = 51;
constexpr std::uint64_t kFullLimb = (std::uint64_t{1} << kLimbBits) - 1;

// A number modulo p = 2^255 - 19 in each lane. Every function returns limbs below 2^51 + 2^18, so that they fit the
// multiplier's 52 bits.
struct alignas(sizeof(Lanes)) Field {
  Lanes limbs[kLimbs];  // NOLINT(*-avoid-c-arrays): a template would drop the vector's attribute.
};

DRIFTWAY_IFMA inline Lanes times_19(Lanes value) { return (value << 4) + (value << 1) + value; }

DRIFTWAY_IFMA inline Field carried(const Field& wide) {
  Field result;
  result.limbs[0] = (wide.limbs[0] & kFullLimb) + times_19(wide.limbs[kLimbs - 1] >> kLimbBits);
  for (std::size_t i = 1; i < kLimbs; ++i) {
    result.limbs[i] = (wide.limbs[i] & kFullLimb) + (wide.limbs[i - 1] >> kLimbBits);
  }
  return result;
}

DRIFTWAY_IFMA inline Field operator+(const Field& a, const Field& b) {
  Field sum;
  for (std::size_t i = 0; i < kLimbs; ++i) sum.limbs[i] = a.limbs[i] + b.limbs[i];
  return carried(sum);
}

// It adds 2p, so that no limb is negative.
DRIFTWAY_IFMA inline Field operator-(const Field& a, const Field& b) {
  Field rest;
  for (std::size_t i = 0; i < kLimbs; ++i)
    rest.limbs[i] = a.limbs[i] + 2 * (kFullLimb - (i == 0 ? 18 : 0)) - b.limbs[i];
  return carried(rest);
}

// A product's high half begins at bit 52, and so counts twice in the next limb. No sum reaches 2^61.
DRIFTWAY_IFMA inline Field operator*(const Field& a, const Field& b) {
  __m512i low[2 * kLimbs]{};   // NOLINT(*-avoid-c-arrays)
  __m512i high[2 * kLimbs]{};  // NOLINT(*-avoid-c-arrays)
#pragma GCC unroll 5
  for (std::size_t i = 0; i < kLimbs; ++i) {
#pragma GCC unroll 5
    for (std::size_t j = 0; j < kLimbs; ++j) {
      low[i + j] = _mm512_madd52lo_epu64(low[i + j], __m512i(a.limbs[i]), __m512i(b.limbs[j]));
      high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], __m512i(a.limbs[i]), __m512i(b.limbs[j]));
    }
  }
  Field product;
  for (std::size_t i = 0; i < kLimbs; ++i) {
    product.limbs[i] =
        Lanes(low[i]) + 2 * Lanes(high[i]) + times_19(Lanes(low[i + kLimbs]) + 2 * Lanes(high[i + kLimbs]));
  }
  return carried(product);
}

DRIFTWAY_IFMA inline Field either(Mask mask, const Field& if_set, const Field& if_clear) {
  Field chosen;
  for (std::size_t i = 0; i < kLimbs; ++i) {
    chosen.limbs[i] = Lanes(_mm512_mask_blend_epi64(mask, __m512i(if_clear.limbs[i]), __m512i(if_set.limbs[i])));
  }
  return chosen;
}

// Below p. It was below 2p.
DRIFTWAY_IFMA Field canonical(Field value) {
  Lanes carry = Lanes{} + 19;
  for (const Lanes& limb : value.limbs) carry = (limb + carry) >> kLimbBits;
  carry = times_19(carry);
  for (Lanes& limb : value.limbs) {
    limb += carry;
    carry = limb >> kLimbBits;
    limb &= kFullLimb;
  }
  return value;
}

DRIFTWAY_IFMA Mask have_same_limbs(const Field& a, const Field& b) {
  Lanes difference{};
  for (std::size_t i = 0; i < kLimbs; ++i) difference |= a.limbs[i] ^ b.limbs[i];
  return _mm512_cmpeq_epi64_mask(__m512i(difference), __m512i{});
}

DRIFTWAY_IFMA Mask is_zero(const Field& value) { return have_same_limbs(canonical(value), {}); }

// From the low 255 bits.
DRIFTWAY_IFMA void set_lane(Field& field, std::size_t lane, const Encoding& bytes) {
  for (std::size_t i = 0; i < kLimbs; ++i) {
    const std::size_t byte = std::min(i * kLimbBits / 8, bytes.size() - sizeof(std::uint64_t));
    field.limbs[i][lane] = (boost::endian::load_little_u64(&bytes[byte]) >> (i * kLimbBits - 8 * byte)) & kFullLimb;
  }
}

DRIFTWAY_IFMA Field in_every_lane(std::string_view hex) {
  const Encoding bytes = from_hex<Digest>(hex).bytes;
  Field field{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) set_lane(field, lane, bytes);
  return field;
}

DRIFTWAY_IFMA Field squared(Field value, int times) {
  for (; times > 0; --times) value = value * value;
  return value;
}

// To the power of 2^ones - 1.
DRIFTWAY_IFMA Field power_of_ones(const Field& value, int ones) {
  if (ones == 1) return value;
  if (ones % 2 == 1) return squared(power_of_ones(value, ones - 1), 1) * value;
  const Field half = power_of_ones(value, ones / 2);
  return squared(half, ones / 2) * half;
}

struct Point {
  Field x, y, z, t;
};

// The form in which a point is added soonest.
struct Addend {
  Field y_plus_x, y_minus_x, twice_z, twice_d_t;
};

DRIFTWAY_IFMA Point operator+(const Point& point, const Addend& other) {
  const Field a = (point.y - point.x) * other.y_minus_x;
  const Field b = (point.y + point.x) * other.y_plus_x;
  const Field c = point.t * other.twice_d_t;
  const Field d = point.z * other.twice_z;
  const Field e = b - a, f = d - c, g = d + c, h = b + a;
  return {e * f, g * h, f * g, e * h};
}

DRIFTWAY_IFMA Point doubled(Point point, int times) {
  for (; times > 0; --times) {
    const Field a = point.x * point.x, b = point.y * point.y, c = point.z * point.z;
    const Field h = a + b, e = h - squared(point.x + point.y, 1), g = a - b, f = c + c + g;
    point = {e * f, g * h, f * g, e * h};
  }
  return point;
}

class Summing {
 public:
  DRIFTWAY_IFMA Summing()
      : one_(in_every_lane("0100000000000000000000000000000000000000000000000000000000000000")),
        d_(in_every_lane("a3785913ca4deb75abd841414d0a700098e879777940c78c73fe6f2bee6c0352")),
        root_of_minus_one_(in_every_lane("b0a00e4a271beec478e42fad0618432fa7d7fb3d99004d2b0bdfc14f8024832b")) {}

  DRIFTWAY_IFMA bool finds_small_order(std::span<const CurveTerm> terms) const {
    std::vector<Group> groups((terms.size() + kLanes - 1) / kLanes);
    for (std::size_t number = 0; number < groups.size(); ++number) {
      const std::span rest = terms.subspan(number * kLanes);
      if (!fill(groups[number], rest.first(std::min(kLanes, rest.size())))) return false;
    }
    Point sum{{}, one_, one_, {}};
    for (std::size_t place = kDigits; place-- > 0;) {
      sum = doubled(sum, kDigitBits);
      for (const Group& group : groups) {
        if (group.digits[place] != LaneDigits{}) sum = sum + multiple_of(group, group.digits[place]);
      }
    }
    for (std::size_t apart = 1; apart < kLanes; apart *= 2) {
      sum =
          sum + addend_of({swapped(sum.x, apart), swapped(sum.y, apart), swapped(sum.z, apart), swapped(sum.t, apart)});
    }
    sum = doubled(sum, 3);
    return (is_zero(sum.x) & is_zero(sum.y - sum.z) & ~is_zero(sum.z)) == kEveryLane;
  }

 private:
  static constexpr int kDigitBits = 4;
  static constexpr int kLargestDigit = 8;  // And the least is its negative.
  static constexpr std::size_t kDigits = 64;
  using LaneDigits = std::array<std::int8_t, kLanes>;

  // Eight terms.
  struct Group {
    std::array<Addend, kLargestDigit> multiples;  // From once.
    std::array<LaneDigits, kDigits> digits{};     // The lowest first.
  };

  // Lanes without a term repeat the first point, with a factor of zero.
  DRIFTWAY_IFMA bool fill(Group& group, std::span<const CurveTerm> terms) const {
    Field y{};
    Mask is_odd = 0;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Encoding& point = terms[lane < terms.size() ? lane : 0].point;
      set_lane(y, lane, point);
      is_odd |= (point.back() >> 7) << lane;
    }
    for (std::size_t lane = 0; lane < terms.size(); ++lane) {
      int carry = 0;
      for (std::size_t place = 0; place < kDigits; ++place) {
        const int digit = ((terms[lane].factor[place / 2] >> (place % 2 * kDigitBits)) & 15) + carry;
        carry = digit > kLargestDigit ? 1 : 0;
        group.digits[place][lane] = static_cast<std::int8_t>(digit - (carry << kDigitBits));
      }
    }
    Point multiple;
    if (!decode(y, is_odd, multiple)) return false;
    group.multiples[0] = addend_of(multiple);
    for (std::size_t times = 1; times < kLargestDigit; ++times) {
      multiple = multiple + group.multiples[0];
      group.multiples[times] = addend_of(multiple);
    }
    return true;
  }

  // Points of order 1 and 2 have x = 0, those of order 4 have y = 0, and those of order 8 have x^2 + y^2 = 0.
  DRIFTWAY_IFMA bool decode(const Field& y, Mask is_odd, Point& point) const {
    const Field u = y * y - one_, v = d_ * y * y + one_;
    const Field u_v3 = u * v * v * v, u_v7 = u_v3 * squared(v, 2);
    Field x = u_v3 * squared(power_of_ones(u_v7, 250), 2) * u_v7;
    x = canonical(either(is_zero(v * x * x - u), x, x * root_of_minus_one_));
    x = either(is_odd ^ _mm512_test_epi64_mask(__m512i(x.limbs[0]), _mm512_set1_epi64(1)), Field{} - x, x);
    point = {x, y, one_, x * y};
    const Mask has_small_order = is_zero(point.t * (x * x + y * y));
    return (have_same_limbs(y, canonical(y)) & is_zero(v * x * x - u) & ~has_small_order) == kEveryLane;
  }

  DRIFTWAY_IFMA Addend addend_of(const Point& point) const {
    return {point.y + point.x, point.y - point.x, point.z + point.z, (d_ + d_) * point.t};
  }

  DRIFTWAY_IFMA Addend multiple_of(const Group& group, const LaneDigits& digits) const {
    const __m512i wide = _mm512_maskz_cvtepi8_epi64(kEveryLane, _mm_cvtsi64_si128(std::bit_cast<std::int64_t>(digits)));
    const __m512i size = _mm512_maskz_abs_epi64(kEveryLane, wide);
    Addend found{one_, one_, one_ + one_, {}};
    for (int times = 1; const Addend& each : group.multiples) {
      const Mask mask = _mm512_cmpeq_epi64_mask(size, _mm512_set1_epi64(times++));
      found = {either(mask, each.y_plus_x, found.y_plus_x), either(mask, each.y_minus_x, found.y_minus_x),
               either(mask, each.twice_z, found.twice_z), either(mask, each.twice_d_t, found.twice_d_t)};
    }
    const Mask is_negative = _mm512_cmplt_epi64_mask(wide, __m512i{});
    return {either(is_negative, found.y_minus_x, found.y_plus_x), either(is_negative, found.y_plus_x, found.y_minus_x),
            found.twice_z, either(is_negative, Field{} - found.twice_d_t, found.twice_d_t)};
  }

  DRIFTWAY_IFMA static Field swapped(const Field& field, std::size_t apart) {
    Field result{};
    for (std::size_t i = 0; i < kLimbs; ++i) {
      for (std::size_t lane = 0; lane < kLanes; ++lane) result.limbs[i][lane] = field.limbs[i][lane ^ apart];
    }
    return result;
  }

  Field one_;
  Field d_;  // Of the curve's equation.
  Field root_of_minus_one_;
};

}  // namespace
}  // namespace curve_lanes

bool has_curve_lanes() { return __builtin_cpu_supports("avx512ifma"); }

bool lanes_find_small_order(std::span<const CurveTerm> terms) {
  return has_curve_lanes() && curve_lanes::Summing().finds_small_order(terms);
}

}  // namespace driftway

#undef DRIFTWAY_IFMA
#else
namespace driftway {

bool has_curve_lanes() { return false; }
bool lanes_find_small_order(std::span<const CurveTerm> /*terms*/) { return false; }

}  // namespace driftway
#endif
