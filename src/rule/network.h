// The fitted part: two small networks in 16-bit integers. lab/train/network.py is one in floats.
//
// Each relay has a state. In each round it counts, in 64 ways, the partners whose state and pair meet some condition,
// and so do its town, its country and the world with their members. The logarithms of the counts change its state.
#pragma once

#include "rule/weights.h"

namespace driftway::rule6 {

// The log odds that a claim should be verified, that it is far off, and that the relay colludes. Then how far off it
// is, and its line. Only the first decides anything. The others are fitted so that they are worth remembering.
using Opinion = Vector<kOutputs>;

// What two networks say together. Each fit believes some liars unlike any that it has met, but seldom the same ones as
// another fit. So the less trusting has three quarters of the say in the first number. See journal/rule-5-two-fits.md.
Opinion joint_opinion(const Opinion& one, const Opinion& other);

std::vector<Opinion> opinions_of(const Weights& weights, std::span<const Subject> subjects, const Schedule& schedule,
                                 Inputs inputs);

// The next Repute::memory.
std::array<std::int8_t, 2 * kOutputs> memory_with(const Standing& standing, const Opinion& opinion);

}  // namespace driftway::rule6
