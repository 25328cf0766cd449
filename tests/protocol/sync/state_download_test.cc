#include "protocol/sync/state_download.h"

#include <gtest/gtest.h>

#include "files/patch.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace state_download_test {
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

// Link 1 is the chosen peer. Of its helpers, 2 is honest, 3 lies and 4 is silent.
TEST(StateDownload, HelpersShareALargeStateAndNoneCanHoldItUp) {
  constexpr std::uint32_t kPages = 30;
  Bytes state(kPages * kPageBytes - 9);
  Random(Digest{}, "state").fill(state);
  const Chain chain(small_genesis(10, 4));
  const NodeSettings settings;
  Outbox outbox{Timeouts(Seconds{3600}), {}};
  Peers peers{outbox, settings, chain.context};
  const std::vector<LinkId> links{{1}, {2}, {3}, {4}};
  for (const LinkId link : links) {
    peers.on_opened({link, description_of(link.value).peer_endpoint(kIpv4)});
    peers.on_message(link, Hello{.network = chain.network->id, .session = link.value});
  }
  PeerRequest request(outbox, peers);
  StateDownload download(outbox, request);
  ASSERT_TRUE(request.choose({links[0]}));
  download.expect({.state = StateIndex::of(state).hash(), .has_paged_state = true});
  download.ask();
  std::map<LinkId, std::uint32_t> asked;
  bool is_whole = false;
  for (std::uint32_t round = 0; round < kPages && !is_whole; ++round) {
    download.ask_for_help(links);
    const Effects effects = outbox.end();
    outbox.begin(outbox.now);
    for (const Send& send : effects.sends) {
      const auto message = decode<Message>(*send.message);
      const auto* get = std::get_if<GetState>(&message);
      if (get == nullptr || (++asked[send.link], send.link == links[3])) continue;
      if (send.link == links[1] && asked[send.link] == 1) {  // It is busy at first.
        download.on_message(send.link, Unavailable{});
        outbox.now.steady += outbox.timeouts.request;
        continue;
      }
      const std::uint32_t number = get->page == GetState::kIndexAndFirstPage ? 0 : get->page;
      StatePage page{{}, number, page_of(state, number)};
      if (send.link == links[2]) page.bytes.back() ^= 1;
      if (number % 2 == 1) {
        page.page += StatePage::kPacked;
        const StatePage too_long{{}, page.page, make_patch(Bytes(kPageBytes + 1), {})};
        EXPECT_THROW(download.on_message(send.link, too_long), Invalid);
        page.bytes = make_patch(page.bytes, {});
      }
      is_whole |= download.on_message(send.link, page);
    }
  }
  EXPECT_TRUE(is_whole && download.bytes() == state);
  EXPECT_GE(asked[links[1]], kPages / 4);
  EXPECT_EQ(asked[links[2]], 1);
  EXPECT_LE(asked[links[0]] + asked[links[1]], kPages + 4);
}

TEST(StateDownload, ALiarHoldsItForOneRequest) { EXPECT_LE(time_lost_to(5, true), 5 * Seconds{2}); }

TEST(StateDownload, OnlyTheFirstLiarGainsTimeByFalsePagesOfAnOldState) {
  EXPECT_LE(time_lost_to(5, false), time_lost_to(1, false) + 4 * Seconds{2});
}

}  // namespace
}  // namespace state_download_test
}  // namespace driftway::testing
