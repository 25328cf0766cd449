// Visits the fields of a plain struct. Boost.PFR does the same, but crashes g++ 12 on some of our nested structs.
#pragma once

#include <cstddef>
#include <type_traits>

namespace driftway {

namespace fields {
struct Any {
  template <typename T>
  operator T() const;
};

template <typename Struct, typename... Counted>
consteval std::size_t count() {
  if constexpr (requires { Struct{Counted{}..., Any{}}; }) {
    return count<Struct, Counted..., Any>();
  } else {
    return sizeof...(Counted);
  }
}
}  // namespace fields

template <typename Struct, typename Visitor>
void for_each_field(Struct& value, Visitor visit) {
  constexpr std::size_t kCount = fields::count<std::remove_const_t<Struct>>();
  static_assert(std::is_aggregate_v<Struct> && kCount <= 20, "not a plain struct of at most 20 fields");
  [[maybe_unused]] const auto visit_all = [&](auto&... each) { (visit(each), ...); };
#define DRIFTWAY_FIELDS(count, ...)  \
  if constexpr (kCount == (count)) { \
    auto& [__VA_ARGS__] = value;     \
    visit_all(__VA_ARGS__);          \
  }
  DRIFTWAY_FIELDS(1, a)
  DRIFTWAY_FIELDS(2, a, b)
  DRIFTWAY_FIELDS(3, a, b, c)
  DRIFTWAY_FIELDS(4, a, b, c, d)
  DRIFTWAY_FIELDS(5, a, b, c, d, e)
  DRIFTWAY_FIELDS(6, a, b, c, d, e, f)
  DRIFTWAY_FIELDS(7, a, b, c, d, e, f, g)
  DRIFTWAY_FIELDS(8, a, b, c, d, e, f, g, h)
  DRIFTWAY_FIELDS(9, a, b, c, d, e, f, g, h, i)
  DRIFTWAY_FIELDS(10, a, b, c, d, e, f, g, h, i, j)
  DRIFTWAY_FIELDS(11, a, b, c, d, e, f, g, h, i, j, k)
  DRIFTWAY_FIELDS(12, a, b, c, d, e, f, g, h, i, j, k, l)
  DRIFTWAY_FIELDS(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  DRIFTWAY_FIELDS(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  DRIFTWAY_FIELDS(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  DRIFTWAY_FIELDS(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  DRIFTWAY_FIELDS(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  DRIFTWAY_FIELDS(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  DRIFTWAY_FIELDS(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  DRIFTWAY_FIELDS(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
#undef DRIFTWAY_FIELDS
}

}  // namespace driftway
