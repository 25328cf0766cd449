#include "beacon/group.h"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

namespace driftway::ristretto {

Scalar::Scalar(std::uint64_t value) { boost::endian::store_little_u64(value_.data(), value); }

Scalar Scalar::draw(Random& random) {
  std::array<std::uint8_t, 64> wide{};
  random.fill(wide);
  Scalar drawn;
  crypto_core_ristretto255_scalar_reduce(drawn.value_.data(), wide.data());
  return drawn;
}

Scalar Scalar::decode(const Encoding& bytes) {
  std::array<std::uint8_t, 64> wide{};
  std::ranges::copy(bytes, wide.begin());
  Scalar decoded;
  crypto_core_ristretto255_scalar_reduce(decoded.value_.data(), wide.data());
  require(decoded.value_ == bytes, "a scalar is not canonical");
  return decoded;
}

Encoding Scalar::encode() const { return value_; }

Scalar Scalar::operator+(const Scalar& other) const {
  Scalar sum;
  crypto_core_ristretto255_scalar_add(sum.value_.data(), value_.data(), other.value_.data());
  return sum;
}

Scalar Scalar::operator-(const Scalar& other) const {
  Scalar difference;
  crypto_core_ristretto255_scalar_sub(difference.value_.data(), value_.data(), other.value_.data());
  return difference;
}

Scalar Scalar::operator*(const Scalar& other) const {
  Scalar product;
  crypto_core_ristretto255_scalar_mul(product.value_.data(), value_.data(), other.value_.data());
  return product;
}

Scalar Scalar::inverse() const {
  Scalar inverted;
  crypto_core_ristretto255_scalar_invert(inverted.value_.data(), value_.data());
  return inverted;
}

bool Scalar::operator==(const Scalar& other) const { return crypto_verify_32(value_.data(), other.value_.data()) == 0; }

Element::Element() = default;

Element Element::generator() {
  static const Element kGenerator = generator_times(Scalar(1));
  return kGenerator;
}

Element Element::generator_times(const Scalar& factor) {
  Element product;
  crypto_scalarmult_ristretto255_base(product.value_.data(), factor.value_.data());
  return product;
}

Element Element::decode(const Encoding& bytes) {
  // libsodium 1.0.18 ignores the top bit.
  require(bytes.back() < 0x80 && crypto_core_ristretto255_is_valid_point(bytes.data()) == 1,
          "a point is not a canonical ristretto255 element");
  Element decoded;
  decoded.value_ = bytes;
  return decoded;
}

Encoding Element::encode() const { return value_; }

Element& Element::operator+=(const Element& other) {
  crypto_core_ristretto255_add(value_.data(), value_.data(), other.value_.data());
  return *this;
}

Element& Element::operator-=(const Element& other) {
  crypto_core_ristretto255_sub(value_.data(), value_.data(), other.value_.data());
  return *this;
}

Element Element::operator*(const Scalar& factor) const {
  Element product;
  // A product that is the identity counts as a failure, but is written all the same.
  [[maybe_unused]] const int failed =
      crypto_scalarmult_ristretto255(product.value_.data(), factor.value_.data(), value_.data());
  return product;
}

bool Element::operator==(const Element& other) const {
  return crypto_verify_32(value_.data(), other.value_.data()) == 0;
}

}  // namespace driftway::ristretto
