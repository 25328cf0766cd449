// What peers and clients say to a real node. An input picks a moment in one of the history's lives, and a few messages
// to slip in there. The node must take them, live out the rest of that life, and then be able to restart.
#include <set>

#include "protocol/common/pieces.h"
#include "protocol/peers/short_lists.h"
#include "tests/fuzz/forger.h"
#include "tests/fuzz/history.h"
#include "tests/fuzz/mutator.h"

namespace driftway::fuzz {
namespace {

constexpr std::size_t kMostMessages = 6;
constexpr std::size_t kSeedsOfAKind = 6;

struct Moment {
  std::uint8_t life = 0;
  std::uint16_t event = 0;  // The messages come before the first Received from here on, over its link.
  bool forged = false;
};

template <typename Value>
struct AtMoment {
  Moment moment;
  Value value;
};

// Only a quorum that signs falsely may stop a node, and only by one of the two checks that are there for it.
bool is_deliberate_stop(const Moment& moment, std::string_view cause) {
  return moment.forged && (cause.contains("follows from another state") || cause.contains("but the committee sealed"));
}

void live_through(const Moment& moment, const std::function<std::vector<Event>(LinkId)>& intruders) {
  const History& history = History::get();
  const Life& life = history.lives[moment.life % history.lives.size()];
  const auto is_message = [](const TimedEvent& timed) { return std::holds_alternative<Received>(timed.event); };
  const auto at =
      std::find_if(life.events.begin() + moment.event % std::ssize(life.events), life.events.end(), is_message);
  require(at != life.events.end(), "no message follows that moment");
  try {
    Host host(history, life);
    for (auto next = life.events.begin(); next != life.events.end(); ++next) {
      if (next == at) {
        for (Event& event : intruders(std::get<Received>(at->event).link)) host.step({at->now, std::move(event)});
      }
      host.step(*next);
    }
    host.view();
    Host(history, {life.relay, host.store(), {}, life.wave_directory}).step({life.events.back().now, Tick{}});
  } catch (const Error& stop) {
    expect(is_deliberate_stop(moment, stop.what()), stop.what());
  }
}

void run_peer(ByteView input) {
  const auto moment = take_head<Moment>(input);
  std::vector<Bytes> messages;
  while (!input.empty() && messages.size() < kMostMessages) {
    auto message = take_head<Message>(input);
    if (moment.forged) forge(message);
    messages.push_back(encode(message));
  }
  live_through(moment, [&](LinkId link) {
    std::vector<Event> events;
    events.reserve(messages.size());
    for (const Bytes& message : messages) events.emplace_back(Received{link, message});
    return events;
  });
}

void run_submission(ByteView input) {
  const auto moment = take_head<Moment>(input);
  const auto report = body_of<Report>(input);
  Part part{report.relay.value, {input.begin(), input.end()}};
  if (moment.forged) forge(report.epoch, {Kind::kReport}, part);
  live_through(moment, [&](LinkId /*link*/) { return std::vector<Event>{Submitted{part.bytes}}; });
}

// A few of each kind of message and item, from the latest lives, each at the moment at which it came.
std::vector<std::pair<Moment, Message>> sample_messages() {
  const std::vector<Life>& lives = History::get().lives;
  std::map<std::pair<std::size_t, Kind>, std::set<std::size_t>> taken_from;
  std::vector<std::pair<Moment, Message>> sample;
  for (std::size_t life = lives.size(); life-- > 0;) {
    for (std::size_t event = 0; event < lives[life].events.size(); ++event) {
      const auto* received = std::get_if<Received>(&lives[life].events[event].event);
      if (received == nullptr) continue;
      auto message = decode<Message>(received->message);
      const auto* items = std::get_if<Items>(&message);
      std::set<std::size_t>& taken = taken_from[{message.index(), items != nullptr ? items->topic.kind : Kind{}}];
      if (taken.size() == kSeedsOfAKind || !taken.insert(life).second) continue;
      const Moment moment{static_cast<std::uint8_t>(life), static_cast<std::uint16_t>(event), true};
      if (const auto* outline = std::get_if<Outline>(&message)) {
        // A few honest nodes seldom need to say these.
        sample.emplace_back(moment, Unavailable{outline->header.epoch});
        sample.emplace_back(moment, GetHoldings{outline->header.epoch});
        sample.emplace_back(moment, GetStance{outline->header.epoch});
        sample.emplace_back(moment, Stance{outline->header.epoch, Stage::kClosed, {}, testing::first_slots(3)});
        sample.emplace_back(moment, Holdings{{{0b101}}, {{0b010}}});
        sample.emplace_back(moment, Listening{{Endpoint{}}});
        const Digest block = outline->header.hash();
        sample.emplace_back(moment, HavePieces{block, pieces_of(*outline)});
        sample.emplace_back(moment, ShortOutline{*outline});
      }
      if (items != nullptr && items->topic.kind == Kind::kList) {
        sample.emplace_back(moment, shortened(items->epoch, items->parts));
      }
      sample.emplace_back(moment, std::move(message));
    }
  }
  return sample;
}

}  // namespace

void add_peer_targets(Targets& targets) {
  // `seed_of` returns nothing for a message that is of no use to the target.
  const auto seeds = [](auto seed_of) {
    return [=] {
      std::vector<Bytes> inputs;
      for (const auto& [moment, message] : sample_messages()) {
        if (Bytes input = seed_of(moment, message); !input.empty()) inputs.push_back(std::move(input));
      }
      return inputs;
    };
  };
  const auto part_seed = [](Kind kind) {
    return [kind](const Moment& /*moment*/, const Message& message) {
      const auto* items = std::get_if<Items>(&message);
      return items != nullptr && items->topic.kind == kind ? items->parts.at(0).bytes : Bytes{};
    };
  };
  // Signatures are checked on what a part encodes to again, so a second encoding would be a second valid part.
  targets.push_back({"list", seeds(part_seed(Kind::kList)), canonical<Signed<List>>});
  targets.push_back({"report", seeds(part_seed(Kind::kReport)), canonical<Signed<Report>>});
  const auto report_seed = [](const Moment& moment, const Message& message) {
    const auto* items = std::get_if<Items>(&message);
    return items != nullptr && items->topic.kind == Kind::kReport ? with_head(moment, items->parts.at(0).bytes)
                                                                  : Bytes{};
  };
  targets.push_back({"peer", seeds(encode<Moment, Message>), run_peer, Mutator::mutated<AtMoment<Message>>});
  targets.push_back({"submission", seeds(report_seed), run_submission, Mutator::mutated<AtMoment<Report>>});
  targets.push_back({"message", seeds([](const Moment& /*moment*/, const Message& message) { return encode(message); }),
                     canonical<Message>});
}

}  // namespace driftway::fuzz
