// Order among a relay's few dozen pairs. For so few, counting in vector code is several times as quick as a sort, whose
// branches no processor predicts.
#pragma once

#include <cstdint>
#include <span>

namespace driftway {

// Sets each of `ranks` to how many of `values` are less than the bound in its place.
void count_less(std::span<const std::int32_t> values, std::span<const std::int32_t> bounds,
                std::span<std::int32_t> ranks);

// What a sort would leave in that place. It may reorder the values.
std::int32_t nth_least(std::span<std::int32_t> values, std::size_t place);

}  // namespace driftway
