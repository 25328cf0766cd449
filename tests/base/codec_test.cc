#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "base/address.h"
#include "base/bitmap.h"
#include "base/numbers.h"

namespace driftway {
namespace codec_test {
namespace {

enum class Colour : std::uint8_t { kRed, kBlue, kLast = kBlue };

struct Sample {
  Epoch epoch;
  std::optional<std::int16_t> maybe;
  std::vector<std::string> words;
  Endpoint endpoint;
  Colour colour{};
  WallTime time;
  Bitmap set;
  bool operator==(const Sample&) const = default;
};

Sample sample() {
  Sample value{{258}, -2, {"ab"}, parse_endpoint("192.0.2.1:80"), Colour::kBlue, WallTime{Milliseconds{1}}};
  for (const std::uint32_t member : {1, 2, 3, 200}) value.set.add(member);
  return value;
}

TEST(Codec, WritesTheDocumentedBytes) {
  EXPECT_EQ(to_hex(encode(sample())),
            "0201000001feff0102616200c000020150000101000000000000000201"
            "03c40101");
  EXPECT_EQ(decode<Sample>(encode(sample())), sample());
}

TEST(Codec, RefusesEveryTruncationAndAnyTrailingByte) {
  Bytes bytes = encode(sample());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<Sample>(ByteView(bytes).first(size)), Invalid) << size;
  }
  bytes.push_back(0);
  EXPECT_THROW(decode<Sample>(bytes), Invalid);
}

TEST(Codec, AcceptsOnlyOneEncodingOfAValue) {
  const Bytes bytes = encode(sample());
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    for (int byte = 0; byte < 256; ++byte) {
      Bytes changed = bytes;
      changed[at] = static_cast<std::uint8_t>(byte);
      try {
        const auto decoded = decode<Sample>(changed);
        EXPECT_EQ(encode(decoded), changed);
      } catch (const Invalid&) {
        EXPECT_NE(changed, bytes);
      }
    }
  }
  EXPECT_THROW(decode<Bytes>(from_hex("8000")), Invalid);
}

TEST(Codec, RefusesAShortInputThatWouldFillMemory) {
  Bitmap sparse;
  sparse.add(Bitmap::kCapacity - 1);
  EXPECT_THROW(decode<std::vector<Bitmap>>(encode(std::vector(10'000, sparse))), Invalid);
}

TEST(Codec, ALongInputBuysNoMoreThanItsBudget) {
  using Lists = std::vector<Bytes>;  // An empty one takes one byte, and far more in memory.
  const Bytes few = encode(Lists(1000));
  EXPECT_EQ(decode_within<Lists>({1000 * sizeof(Bytes)}, few).size(), 1000);
  EXPECT_THROW(decode_within<Lists>({900 * sizeof(Bytes)}, few), Invalid);
  EXPECT_EQ(decode_within<Bytes>({}, encode(Bytes(5'000'000))).size(), 5'000'000);

  Writer many;
  many.count(5'000'000);
  many.raw(Bytes(5'000'000));
  EXPECT_THROW(decode<Lists>(many.take()), Invalid);
}

TEST(Bitmap, BehavesAsASet) {
  const auto build = [](const std::set<std::uint8_t>& members) {
    Bitmap set;
    for (const std::uint8_t member : members) set.add(member);
    return set;
  };
  EXPECT_TRUE(rc::check([&](const std::set<std::uint8_t>& left, const std::set<std::uint8_t>& right) {
    std::set<std::uint8_t> rest = left;
    std::erase_if(rest, [&](std::uint8_t member) { return right.contains(member); });
    RC_ASSERT(build(left) - build(right) == build(rest));
    RC_ASSERT(std::ranges::equal(build(left).members(), left));
    RC_ASSERT(build(left).bound() == (left.empty() ? 0U : *left.rbegin() + 1U));
    RC_ASSERT(decode<Bitmap>(encode(build(left))) == build(left));
  }));
}

TEST(Bitmap, FindsTheNumbersThatEnoughSetsShare) {
  EXPECT_TRUE(rc::check([](const std::vector<std::set<std::uint8_t>>& members) {
    const std::size_t enough = *rc::gen::inRange<std::size_t>(1, members.size() / 4 + 3);
    std::vector<Bitmap> sets(members.size());
    std::vector<const Bitmap*> counted;
    std::array<std::size_t, 256> counts{};
    Bitmap expected;
    for (std::size_t set = 0; set < sets.size(); ++set) {
      counted.push_back(&sets[set]);
      for (const std::uint8_t member : members[set]) {
        sets[set].add(member);
        if (++counts[member] == enough) expected.add(member);
      }
    }
    RC_ASSERT(Bitmap::shared_by(enough, counted) == expected);
  }));
}

TEST(Address, ReadsBothFamiliesAndNamesMistakes) {
  EXPECT_EQ(to_string(parse_endpoint("[2001:db8::1]:443")), "[2001:db8::1]:443");
  EXPECT_EQ(to_string(parse_addresses("2001:db8::1 192.0.2.1")), "192.0.2.1 2001:db8::1");
  EXPECT_EQ(to_string(parse_addresses("192.0.2.1\u00a02001:db8::1")), "192.0.2.1 2001:db8::1");
  EXPECT_FALSE(parse_addresses("192.0.2.1").reachable_from(kIpv6));
  for (const char* text : {"192.0.2.1", "192.0.2.1:70000", "2001:db8::1:80", "host:80", "192.0.2.1:"}) {
    EXPECT_THROW(parse_endpoint(text), Invalid) << text;
  }
  EXPECT_THROW(parse_addresses("192.0.2.1 192.0.2.2"), Invalid);
}

}  // namespace
}  // namespace codec_test
}  // namespace driftway
