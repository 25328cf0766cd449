#include "frozen/rule5/weights.h"

#include <cstring>

#include "base/error.h"

asm(".pushsection .rodata\n"
    "driftway_weights5: .incbin \"" DRIFTWAY_WEIGHTS5_FILE
    "\"\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const std::uint8_t driftway_weights5[sizeof(driftway::rule5::Weights)];

namespace driftway::rule5 {

static_assert(sizeof(Weights) == DRIFTWAY_WEIGHTS5_SIZE, "the file in weights/ is for a network of another shape");

std::unique_ptr<const Weights> Weights::from_file(ByteView file) {
  static_assert(std::has_unique_object_representations_v<Weights> && std::endian::native == std::endian::little);
  if (file.size() != sizeof(Weights))
    throw Invalid("a file of weights has {} bytes, and this one has {}", sizeof(Weights), file.size());
  for (Reader reader(file); [[maybe_unused]] const auto number : std::views::iota(std::size_t{0}, file.size() / 2))
    require(std::abs(reader.get<std::int16_t>()) <= kLargest, "a weight is out of range");
  auto weights = std::make_unique<Weights>();
  std::memcpy(weights.get(), file.data(), file.size());
  return weights;
}

ByteView Weights::shipped_file() { return driftway_weights5; }

const Weights& Weights::shipped() {
  static const std::unique_ptr<const Weights> kShipped = from_file(shipped_file());
  return *kShipped;
}

}  // namespace driftway::rule5
