// driftway-fuzz                          lists the targets.
// driftway-fuzz TARGET FOLDER [OPTION…]  adds the target's seeds to the corpus in FOLDER, and runs libFuzzer on it.
// driftway-fuzz TARGET FILE              runs one input.
#include <fstream>

#include "base/hash.h"
#include "tests/fuzz/target.h"

extern "C" int LLVMFuzzerRunDriver(int* count, char*** arguments, int (*run)(const std::uint8_t*, std::size_t));
extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t most);

namespace {

using driftway::fuzz::Target;

const Target* chosen = nullptr;

int run_one(const std::uint8_t* data, std::size_t size) try {
  chosen->run({data, size});
  return 0;
} catch (const driftway::Error&) {
  return 0;
}

}  // namespace

extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t most, unsigned seed) {
  if (chosen->mutate && seed % 2 == 0) {
    try {
      driftway::Random random(driftway::hash_of("mutation", seed), "field");
      const driftway::Bytes mutated = chosen->mutate({data, size}, random);
      if (mutated.size() <= most) return std::ranges::copy(mutated, data).out - data;
    } catch (const driftway::Invalid&) {
      return LLVMFuzzerMutate(data, size, most);
    }
  }
  return LLVMFuzzerMutate(data, size, most);
}

int main(int count, char** arguments) {
  for (const Target& target : driftway::fuzz::all_targets()) {
    if (count == 1) fmt::print("{}\n", target.name);
    if (count > 2 && target.name == arguments[1]) chosen = &target;
  }
  if (count == 1) return 0;
  if (chosen == nullptr) return fmt::print(stderr, "expected a target, and a folder or a file\n"), 2;

  const std::filesystem::path corpus = arguments[2];
  for (const driftway::Bytes& seed : chosen->seeds()) {
    if (!is_directory(corpus)) break;
    std::ofstream(corpus / ("seed-" + to_hex(driftway::hash_bytes("seed", seed))), std::ios::binary)
        << driftway::text_of(seed);
  }
  arguments[1] = arguments[0];
  --count;
  ++arguments;
  return LLVMFuzzerRunDriver(&count, &arguments, run_one);
}
