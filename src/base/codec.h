// The one canonical encoding of everything that is signed, hashed, stored or sent (docs/formats.md).
//
// A plain struct is its fields in order, so changing a struct changes the format. A class takes part by having
// `void write(Writer&) const` and `static T read(Reader&)`. An enum takes part by ending with `kLast = ...`.
// Every value has exactly one encoding: decoding accepts no other.
#pragma once

#include <chrono>
#include <concepts>
#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/fields.h"

namespace driftway {

namespace codec {
template <typename T, template <typename...> typename Template>
inline constexpr bool kIsA = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsA<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool kIsArray = false;
template <typename T, std::size_t Size>
inline constexpr bool kIsArray<std::array<T, Size>> = true;

template <typename T>
concept OfBytes = std::same_as<typename T::value_type, std::uint8_t> || std::same_as<typename T::value_type, char>;
}  // namespace codec

class Writer {
 public:
  Writer() { bytes_.reserve(64); }  // Growing from nothing would take six allocations for a probe.

  void raw(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void count(std::uint64_t value);  // Seven bits a byte, lowest first.
  Bytes take() { return std::move(bytes_); }

  template <typename T>
  void put(const T& value) {
    if constexpr (requires { value.write(*this); }) {
      value.write(*this);
    } else if constexpr (std::is_enum_v<T>) {
      put(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::integral<T>) {
      for (std::size_t byte = 0; byte < sizeof(T); ++byte) {
        bytes_.push_back(static_cast<std::uint8_t>(static_cast<std::uint64_t>(value) >> (8 * byte)));
      }
    } else if constexpr (codec::kIsA<T, std::chrono::duration>) {
      put<std::int64_t>(value.count());
    } else if constexpr (codec::kIsA<T, std::chrono::time_point>) {
      put(value.time_since_epoch());
    } else if constexpr (codec::kIsA<T, std::optional>) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (codec::kIsA<T, std::variant>) {
      put(static_cast<std::uint8_t>(value.index()));
      std::visit([this](const auto& held) { this->put(held); }, value);
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (!codec::kIsArray<T>) count(value.size());
      if constexpr (codec::OfBytes<T>) {
        raw({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
      } else {
        for (const auto& element : value) put(element);
      }
    } else {
      for_each_field(value, [this](const auto& field) { this->put(field); });
    }
  }

  void put_all(const auto&... values) { (put(values), ...); }

 private:
  Bytes bytes_;
};

// How much more memory a decoded value may take than its encoding does. Whoever receives the bytes chooses it, and no
// count among them can raise it. So to bound a download is to bound its decoding, in memory and in time.
struct Budget {
  std::size_t extra_bytes = 0;
};
// Enough for a block or a verdict of the largest roster. A type that needs more has a `static constexpr Budget
// kBudget`.
inline constexpr Budget kOrdinaryBudget{32 << 20};

// Every method throws Invalid on bytes that no Writer produces, and once the budget is spent.
class Reader {
 public:
  explicit Reader(ByteView bytes, Budget budget = kOrdinaryBudget);

  ByteView raw(std::size_t size) {
    require(size <= rest_.size(), "the bytes end too early");
    const ByteView taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }
  std::uint64_t count();
  void charge(std::size_t memory_bytes);  // Takes it out of the budget.
  bool is_at_end() const { return rest_.empty(); }
  void finish() const { require(rest_.empty(), "bytes follow the end of the value"); }

  template <typename T>
  T get() {
    T value{};
    fill(value);
    return value;
  }

  template <typename... T>
  void get_all(T&... values) {
    ((values = get<T>()), ...);
  }

 private:
  template <typename T>
  void fill(T& value) {
    if constexpr (requires { T::read(*this); }) {
      value = T::read(*this);
    } else if constexpr (std::is_enum_v<T>) {
      const auto number = get<std::underlying_type_t<T>>();
      require(number <= static_cast<decltype(number)>(T::kLast), "unknown kind");
      value = static_cast<T>(number);
    } else if constexpr (std::integral<T>) {
      const ByteView bytes = raw(sizeof(T));
      std::uint64_t number = 0;
      for (std::size_t byte = 0; byte < sizeof(T); ++byte) number |= std::uint64_t{bytes[byte]} << (8 * byte);
      require(!std::same_as<T, bool> || number <= 1, "a flag is neither 0 nor 1");
      value = static_cast<T>(number);
    } else if constexpr (codec::kIsA<T, std::chrono::duration>) {
      value = T{get<std::int64_t>()};
    } else if constexpr (codec::kIsA<T, std::chrono::time_point>) {
      value = T{get<typename T::duration>()};
    } else if constexpr (codec::kIsA<T, std::optional>) {
      if (get<bool>()) fill(value.emplace());
    } else if constexpr (codec::kIsA<T, std::variant>) {
      fill_variant<0>(value, get<std::uint8_t>());
    } else if constexpr (std::ranges::range<T>) {
      fill_sequence(value);
    } else {
      for_each_field(value, [this](auto& field) { this->fill(field); });
    }
  }

  template <std::size_t Index, typename Variant>
  void fill_variant(Variant& value, std::size_t index) {
    if constexpr (Index == std::variant_size_v<Variant>) {
      throw Invalid("unknown kind");
    } else if (Index == index) {
      fill(value.template emplace<Index>());
    } else {
      fill_variant<Index + 1>(value, index);
    }
  }

  template <typename Sequence>
  void fill_sequence(Sequence& value) {
    using Element = Sequence::value_type;
    if constexpr (!codec::kIsArray<Sequence>) {
      const std::uint64_t size = count();
      require(size <= rest_.size(), "the bytes end too early");
      charge(size * sizeof(Element));
      if constexpr (codec::OfBytes<Sequence>) {
        value.resize(size);
      } else {
        // It grows as elements really come, so that a false count claims little.
        value.clear();
        value.reserve(std::min<std::size_t>(size, 2 * rest_.size() / sizeof(Element) + 1));
        while (value.size() < size) fill(value.emplace_back());
        return value.shrink_to_fit();
      }
    }
    if constexpr (codec::OfBytes<Sequence>) {
      std::ranges::copy(raw(value.size()), reinterpret_cast<std::uint8_t*>(value.data()));
    } else {
      for (auto& element : value) fill(element);
    }
  }

  ByteView rest_;
  std::size_t memory_left_;
};

template <typename... Values>
Bytes encode(const Values&... values) {
  Writer writer;
  (writer.put(values), ...);
  return writer.take();
}

template <typename T>
T decode_within(Budget budget, ByteView bytes) {
  Reader reader(bytes, budget);
  T value = reader.get<T>();
  reader.finish();
  return value;
}

template <typename T>
T decode(ByteView bytes) {
  if constexpr (requires { T::kBudget; }) {
    return decode_within<T>(T::kBudget, bytes);
  } else {
    return decode_within<T>(kOrdinaryBudget, bytes);
  }
}

}  // namespace driftway
