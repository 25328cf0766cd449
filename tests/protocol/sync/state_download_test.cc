#include "protocol/sync/state_download.h"

#include <gtest/gtest.h>

#include "tests/log/chain.h"

namespace driftway::testing {
namespace {

using Result = StatePages::Result;

Bytes page_of(ByteView state, std::size_t number) {
  Writer writer;
  if (number == 0) writer.put(StateIndex::of(state));
  state = state.subspan(number * kPageBytes);
  writer.raw(state.first(std::min(state.size(), kPageBytes)));
  return writer.take();
}

TEST(CheckedPages, RefuseEachAlteredPageAndKeepWhatCameBefore) {
  for (const std::size_t size : {std::size_t{9}, kPageBytes, kPageBytes + StateIndex::kLeafBytes, 2 * kPageBytes + 9}) {
    Bytes state(size);
    for (std::size_t at = 0; at < size; ++at) state[at] = at % 251;
    CheckedPages pages(StateIndex::of(state).hash());
    for (std::size_t number = 0; number <= size / kPageBytes; ++number) {
      const Bytes page = page_of(state, number);
      Bytes altered = page;
      altered.push_back(0);
      EXPECT_EQ(pages.add(altered), Result::kWrong);
      altered.pop_back();
      if (!page.empty()) {
        altered.back() ^= 1;
        EXPECT_EQ(pages.add(altered), Result::kWrong);
        altered.resize(page.size() - std::min(page.size(), StateIndex::kLeafBytes));
        EXPECT_EQ(pages.add(altered), Result::kWrong);
      }
      EXPECT_EQ(pages.add(page), number == size / kPageBytes ? Result::kWhole : Result::kMore);
    }
    EXPECT_EQ(pages.bytes(), state);
  }
}

// Each liar sends false pages as late as it may, for as long as the request is with it. Returns when all were tried.
Milliseconds time_lost_to(std::uint32_t liars, bool has_paged_state) {
  const Chain chain(small_genesis(10, 4));
  const NodeSettings settings;
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, chain.context};
  PeerRequest request(outbox, peers);
  StateDownload download(outbox, request);
  const SteadyTime began = outbox.now.steady;
  for (LinkId link{1}; link.value <= liars; ++link.value) {
    peers.on_opened({link, description_of(link.value).peer_endpoint(kIpv4)});
    peers.on_message(link, Hello{.network = chain.network->id, .session = link.value});
    request.restart();
    EXPECT_TRUE(request.choose({link}));
    download.expect({.relays = 9000, .has_paged_state = has_paged_state});
    download.ask();
    std::uint32_t page = 0;
    for (std::uint32_t tenths = 1; request.is_with(link); ++tenths) {
      outbox.end();
      outbox.begin({{}, outbox.now.steady + Milliseconds{100}});
      if (tenths == 19 * (page + 1)) {
        download.on_message(link, StatePage{{}, page++, Bytes(kPageBytes)});
        tenths = 0;
      }
      request.choose({});
    }
    download.on_message(link, StatePage{{}, page, {}});  // Ends its state, so that the next liar can be the furthest.
  }
  return outbox.now.steady - began;
}

TEST(StateDownload, ALiarHoldsItForOneRequest) { EXPECT_LE(time_lost_to(5, true), 5 * Seconds{2}); }

TEST(StateDownload, OnlyTheFirstLiarGainsTimeByFalsePagesOfAnOldState) {
  EXPECT_LE(time_lost_to(5, false), time_lost_to(1, false) + 4 * Seconds{2});
}

}  // namespace
}  // namespace driftway::testing
