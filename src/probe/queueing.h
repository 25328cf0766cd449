// Whether answers wait in a queue that most of a node's pairs share, such as its line, or a tunnel on its host that is
// short of CPU. The probe thread cannot feel such a wait, since it comes after the sending and before the kernel's
// stamp.
//
// Any partner can make its own answers look so, and colluders can claim places that make them most of a relay's
// partners. So over a third of the strangers must show it, each of whom counts once.
#pragma once

#include <span>
#include <vector>

#include "probe/timetable.h"

namespace driftway {

class Queueing {
 public:
  explicit Queueing(std::span<const ProbePair> pairs);

  // For each answer, and for each wait that ends without one. `earlier` are the pair's samples at that address.
  void note(std::uint32_t pair, const PairRecord::Samples& earlier, Nanoseconds time);

  // The last answers of over a third came much later than their quickest, or never.
  bool is_felt() const { return outnumber_colluders(waiting_); }

  // No other answer came about as soon as the quickest, which therefore waited too. That must hold for two thirds of
  // those that answered, among the strangers and among all partners.
  bool has_spoiled(std::span<const PairRecord> records) const;

 private:
  bool outnumber_colluders(std::size_t strangers) const;

  std::span<const ProbePair> pairs_;
  std::size_t strangers_ = 0;
  std::vector<bool> has_waited_;  // By pair.
  std::size_t waiting_ = 0;       // Of those.
};

}  // namespace driftway
