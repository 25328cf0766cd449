#include "protocol/peers/piece_routes.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace piece_routes_test {
namespace {

constexpr std::uint32_t kLeader = 9;
constexpr std::uint32_t kFirstPiece = 2000;
constexpr std::uint32_t kPieces = 235;

Bitmap only(std::uint32_t seat) {
  Bitmap seats;
  seats.add(seat);
  return seats;
}

// Two seats in three have listed.
class PieceRoutesTest : public ::testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    for (std::uint32_t seat = 0; seat < seats; ++seat) {
      if (seat % 3 != 2) listers.add(seat);
    }
    for (std::uint32_t seat = 0; seat < seats; ++seat) {
      if (seat != kLeader) routes.try_emplace(seat, *chain.context, only(seat), only(kLeader), listers);
    }
  }

  // The first source that is not among the `silent`.
  std::uint32_t source_of(std::uint32_t seat, std::uint32_t piece, const Bitmap& silent = {}) const {
    for (const Seat source : routes.at(seat).sources_of(piece)) {
      if (!silent.has(source.value)) return source.value;
    }
    return kLeader;
  }

  // How many pieces each seat sends. It fails unless all reach every member in three steps.
  std::map<std::uint32_t, std::uint32_t> loads(const Bitmap& silent = {}) const {
    std::map<std::uint32_t, std::uint32_t> sent;
    for (const auto& [seat, its_routes] : routes) {
      for (std::uint32_t piece = kFirstPiece; !silent.has(seat) && piece < kFirstPiece + kPieces; ++piece) {
        std::uint32_t source = source_of(seat, piece, silent);
        ++sent[source];
        EXPECT_TRUE(listers.has(source));
        for (int step = 1; step < 3 && source != kLeader; ++step) source = source_of(source, piece, silent);
        EXPECT_EQ(source, kLeader);
      }
    }
    return sent;
  }

  const std::uint32_t seats = GetParam();
  Chain chain{small_genesis(seats, seats)};
  Bitmap listers;
  std::map<std::uint32_t, PieceRoutes> routes;
};

TEST_P(PieceRoutesTest, TheLeaderSendsEachPieceOnceAndNobodySendsTwoCopiesOfAll) {
  const auto sent = loads();
  EXPECT_EQ(sent.at(kLeader), kPieces);
  for (const auto& [seat, pieces] : sent) EXPECT_LT(pieces, 2 * kPieces) << seat;
}

TEST_P(PieceRoutesTest, AMemberAsksAtMostTwoDozenOrSo) {
  for (const auto& [seat, its_routes] : routes) {
    std::set<std::uint32_t> asked;
    for (std::uint32_t piece = kFirstPiece; piece < kFirstPiece + kPieces; ++piece)
      asked.insert(source_of(seat, piece));
    EXPECT_LE(asked.size(), 26);
  }
}

TEST_P(PieceRoutesTest, SilentSeatsAddNothingToTheLeadersLoad) {
  Bitmap silent;
  for (std::uint32_t seat = 0; seat < seats; seat += 5) silent.add(seat);
  EXPECT_EQ(loads(silent).at(kLeader), kPieces);
}

INSTANTIATE_TEST_SUITE_P(Seats, PieceRoutesTest, ::testing::Values(12, 36, 64, 256));

}  // namespace
}  // namespace piece_routes_test
}  // namespace driftway::testing
