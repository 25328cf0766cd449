// The group from libsodium alone, which keeps every element in its encoded form.
#pragma once

#include <array>
#include <cstdint>

#include "base/random.h"

namespace driftway::ristretto {

using Encoding = std::array<std::uint8_t, 32>;

// A number modulo the group's order.
class Scalar {
 public:
  explicit Scalar(std::uint64_t value = 0);
  static Scalar draw(Random& random);           // 64 bytes, little-endian, reduced.
  static Scalar decode(const Encoding& bytes);  // Throws Invalid unless the number is below the order.
  Encoding encode() const;

  Scalar operator+(const Scalar& other) const;
  Scalar operator-(const Scalar& other) const;
  Scalar operator*(const Scalar& other) const;
  Scalar operator-() const { return Scalar() - *this; }
  Scalar inverse() const;  // Zero for zero.
  bool operator==(const Scalar& other) const;

 private:
  friend class Element;

  Encoding value_{};
};

class Element {
 public:
  Element();  // The identity, which encodes as 32 zero bytes.
  static Element generator();
  static Element generator_times(const Scalar& factor);
  static Element decode(const Encoding& bytes);  // Throws Invalid unless these are the canonical bytes of an element.
  Encoding encode() const;

  Element& operator+=(const Element& other);
  Element& operator-=(const Element& other);
  Element operator+(const Element& other) const { return Element(*this) += other; }
  Element operator-(const Element& other) const { return Element(*this) -= other; }
  Element operator*(const Scalar& factor) const;
  bool operator==(const Element& other) const;

 private:
  Encoding value_{};
};

}  // namespace driftway::ristretto
