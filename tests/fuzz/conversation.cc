#include "tests/fuzz/conversation.h"

#include <deque>
#include <ranges>

#include "tests/fuzz/script.h"
#include "tests/support/heap.h"

namespace driftway::fuzz {
namespace {

constexpr std::size_t kMostMoves = 150;
constexpr std::size_t kMostLines = 8;
constexpr std::size_t kMostHeldBytes = 16 << 20;  // By a node of so small a network.
constexpr std::uint64_t kFirstLine = 1 << 20;     // After the history's links.
constexpr std::uint8_t kClaimsTheBlock = 64;
constexpr Milliseconds kBetweenMoves{4};
constexpr std::array kWaits{Milliseconds{20},  Milliseconds{20},  Milliseconds{60},   Milliseconds{60},
                            Milliseconds{310}, Milliseconds{310}, Milliseconds{1100}, Milliseconds{4500}};

enum class Verb : std::uint8_t {
  kOpen,
  kClose,
  kProgress,
  kAnswer,
  kRefuse,
  kAnswerAll,
  kMakeUpBlock,
  kPropose,
  kVote,
  kItem,
  kOfTheBlock,
  kList,
  kWait,
  kHonestPeers,
  kHoldJobs,
  kRestart,
  kLast = kRestart
};
constexpr std::size_t kVerbs = static_cast<std::size_t>(Verb::kLast) + 1;
constexpr std::size_t kKindsOfMessage = std::variant_size_v<Message>;

// Few of all kinds, but most of what a node keeps of its peers' words is of these.
const std::array kKindsOfABlock{Message(Outline{}).index(),    Message(ShortOutline{}).index(),
                                Message(ShortLists{}).index(), Message(BlockLists{}).index(),
                                Message(GetOutline{}).index(), Message(PieceTags{}).index(),
                                Message(GetPieces{}).index(),  Message(Pieces{}).index(),
                                Message(HavePieces{}).index(), Message(TightOutline{}).index()};

struct Scene {
  std::uint8_t life = 0;
  std::uint16_t event = 0;
  std::uint8_t relay = 0;
  std::uint8_t lines = 0;  // That it opens at once.
};

struct Move {
  std::uint8_t verb = 0;  // The first few say a message of that kind unasked.
  std::uint8_t line = 0;
  std::uint8_t choice = 0;
  std::uint16_t twist = 0;

  bool is_twisted() const { return twist % 4 == 2; }
  bool is_inflated() const { return twist % 256 == 90; }
  Random random() const { return {hash_of("move", *this), "twist"}; }
};

class Conversation {
 public:
  explicit Conversation(const Scene& scene)
      : life_(history_.lives[scene.life % history_.lives.size()]), now_(life_.events.front().now) {
    host_.emplace(history_, life_);
    replay(events_before(scene.event));
    relay_ = faulty_relay(scene.relay);
    script_.emplace(relay_);
    script_->follow({});
    // It keeps the links that it had before it turned faulty.
    std::erase_if(lines_, [this](const auto& line) { return line.second.identity != script_->key().public_key(); });
    for (std::size_t line = 0; line < scene.lines % kMostLines; ++line) open({.line = 1});
  }

  void make(const Move& move) {
    const NodeView view = host_->view();
    script_->follow(view.epoch);
    if (move.verb < kKindsOfMessage) {
      say(move, script_->unasked(move.verb, move.choice));
    } else {
      make(static_cast<Verb>((move.verb - kKindsOfMessage) % kVerbs), move, view.view);
    }
    wait(kBetweenMoves);
  }

  void end() {
    hold_jobs(false);
    wait(Seconds{1});
    restart();
  }

 private:
  struct Line {  // A link of the faulty relay's.
    Digest challenge;
    std::optional<PublicKey> identity;
    std::deque<Message> heard;
  };

  // Most events come just after a close, so half of the moments are picked by their time.
  std::size_t events_before(std::uint16_t choice) const {
    const std::vector<TimedEvent>& events = life_.events;
    if (choice % 2 == 0) return 1 + choice / 2 % events.size();
    const SteadyTime first = events.front().now.steady;
    const SteadyTime time = first + (events.back().now.steady - first) * choice / UINT16_MAX;
    return std::ranges::count_if(events, [&](const TimedEvent& each) { return each.now.steady <= time; });
  }

  // Half of the time it is the leader, who has the most to say.
  std::uint32_t faulty_relay(std::uint8_t choice) const {
    const NodeView view = host_->view();
    const PublicKey leader = view.context.lock()->keys[view.leader.value];
    std::vector<std::uint32_t> others;
    for (std::uint32_t relay = 0; relay < History::kNodes; ++relay) {
      if (relay == life_.relay) continue;
      if (choice % 2 == 0 && testing::key_of(relay).public_key() == leader) return relay;
      others.push_back(relay);
    }
    return others[choice % others.size()];
  }

  void make(Verb verb, const Move& move, View view) {
    switch (verb) {
      case Verb::kOpen:
        return open(move);
      case Verb::kClose:
        return close(line_of(move), move.choice % 2 == 0);
      case Verb::kProgress:
        return say(move, progress(move.choice));
      case Verb::kAnswer:
        return answer(line_of(move), move);
      case Verb::kRefuse:
        return say(move, Unavailable{script_->context().epoch()});
      case Verb::kAnswerAll:
        return answer_all(move);
      case Verb::kMakeUpBlock: {
        Random random = move.random();
        return script_->make_up_block(random, move.is_inflated());
      }
      case Verb::kPropose:
        return propose(move, view + (move.choice % 8 == 0 ? 1 : 0));
      case Verb::kVote:
        return say(move, script_->vote(static_cast<VoteKind>(move.choice % 3), view + move.choice / 128));
      case Verb::kItem:
        return say(move, script_->item(move.choice));
      case Verb::kOfTheBlock:
        return talk_of_the_block(move);
      case Verb::kList:
        return list(move);
      case Verb::kWait:
        return wait(kWaits[move.choice % kWaits.size()]);
      case Verb::kHonestPeers:
        return replay(std::size_t{1} << (move.choice % 7));
      case Verb::kHoldJobs:
        return hold_jobs(move.choice % 2 == 0);
      case Verb::kRestart:
        return move.choice % 4 == 0 ? restart() : give(Tick{.after_sleep = move.choice % 4 == 1, .after_stall = true});
    }
  }

  void give(Event event) {
    for (const Effects& effects : host_->step({now_, std::move(event)}, holds_jobs_ ? &held_jobs_ : nullptr)) {
      for (const Send& send : effects.sends) {
        if (const auto line = lines_.find(send.link); line != lines_.end()) hear(line->second, *send.message);
      }
      for (const LinkId link : effects.closes) lines_.erase(link);
      dials_.insert(effects.dials.begin(), effects.dials.end());
      wake_at_ = effects.wake_at;
    }
  }

  static void hear(Line& line, ByteView bytes) {
    auto message = decode<Message>(bytes);
    if (const auto* hello = std::get_if<Hello>(&message)) line.challenge = hello->challenge;
    line.heard.push_back(std::move(message));
  }

  void set_clock(SteadyTime time) {
    if (time > now_.steady) now_ = {now_.wall + (time - now_.steady), time};
  }

  void wait(Milliseconds time) {
    const SteadyTime end = now_.steady + time;
    while (wake_at_ <= end && now_.steady < end) {
      set_clock(std::max(wake_at_, now_.steady + Milliseconds{1}));
      give(Tick{});
    }
    set_clock(end);
  }

  // The node's own draws soon part from the history's, so the honest peers' later handshakes and answers may not fit.
  void replay(std::size_t events) {
    for (; events > 0 && replayed_ < life_.events.size(); --events) {
      const auto& [now, event] = life_.events[replayed_++];
      set_clock(now.steady);
      if (const auto* failed = std::get_if<DialFailed>(&event);
          failed != nullptr && dials_.erase(failed->endpoint) == 0)
        continue;
      if (const auto* opened = std::get_if<LinkOpened>(&event)) {
        if (opened->dialled && dials_.erase(*opened->dialled) == 0) continue;
      }
      if (const auto* closed = std::get_if<LinkClosed>(&event)) lines_.erase(closed->link);
      if (const auto* received = std::get_if<Received>(&event); received != nullptr && !passes(*received)) continue;
      give(event);
    }
  }

  // Once the relay has turned faulty, it says no more of the history's. Until then any link may turn out to be its.
  bool passes(const Received& received) {
    if (script_) return !lines_.contains(received.link);
    const auto message = decode<Message>(received.message);
    const auto* hello = std::get_if<Hello>(&message);
    if (hello != nullptr) lines_[received.link].identity = hello->identity;
    if (lines_.contains(received.link)) lines_.at(received.link).heard.clear();
    return true;
  }

  // Mostly that of the last move, so that an exchange can go on.
  std::optional<LinkId> line_of(const Move& move) {
    if (lines_.empty()) return std::nullopt;
    if (move.line >= 224 || !lines_.contains(line_)) {
      line_ = std::next(lines_.begin(), static_cast<int>(move.line % lines_.size()))->first;
    }
    return line_;
  }

  void close(std::optional<LinkId> link, bool all_others) {
    for (const auto& [each, line] : std::map(lines_)) {
      if ((each == link) != all_others && lines_.erase(each) != 0) give(LinkClosed{each});
    }
  }

  void say(LinkId link, Message message, const Move& move = {}) {
    if (move.is_twisted()) {
      Random random = move.random();
      Mutator mutator(random, move.is_inflated());
      script_->twist(message, mutator);
    }
    Bytes bytes = encode(message);
    if (lines_.contains(link) && bytes.size() <= kLargestMessageBytes) give(Received{link, std::move(bytes)});
  }

  void say(const Move& move, Message message) {
    if (lines_.empty()) open({.choice = 1});
    if (const std::optional<LinkId> link = line_of(move)) say(*link, std::move(message), move);
  }

  Progress progress(std::uint8_t choice) const {
    constexpr std::array<std::uint32_t, 8> kEpochsAhead{0, 0, 0, 0, 0, 0, 1, 9};
    Progress progress{.epoch = script_->context().epoch() + kEpochsAhead[choice % 8],
                      .stage = static_cast<Stage>(choice / 8 % 4),
                      .member = true,
                      .overlay = (choice & 32) != 0};
    if ((choice & kClaimsTheBlock) != 0) progress.blocks = {script_->block()};
    return progress;
  }

  // Mostly with its key. A twist falls on one message of the handshake.
  void open(const Move& move) {
    if (lines_.size() == kMostLines) return;
    const LinkId link{kFirstLine + lines_opened_++};
    const Endpoint own = testing::description_of(relay_).peer_endpoint(kIpv4).value();
    const bool is_dialled = dials_.erase(own) != 0;
    const Endpoint via = is_dialled ? own : testing::description_of(life_.relay).peer_endpoint(kIpv4).value();
    lines_[link];
    give(LinkOpened{link, is_dialled ? std::optional(own) : std::nullopt, own.ip});
    if (!lines_.contains(link)) return;
    const Context& context = script_->context();
    const Scope scope = context.scope(Purpose::kLink);
    const SecretKey& key = script_->key();
    const LinkProof proof{lines_.at(link).challenge, via};
    std::vector<Message> handshake{
        Hello{.network = context.network->id, .session = link.value, .identity = key.public_key()}};
    if (!is_dialled && move.line % 4 == 0) {
      handshake.emplace_back(Identify{key.public_key(), context.epoch(), Signed<LinkProof>::by(key, scope, proof)});
    }
    if (move.line % 8 != 7) {
      const KeyProof by_key{key.public_key(), key.sign(scope, encode(KeyStatement{proof, !is_dialled}))};
      handshake.emplace_back(ProveKeys{context.epoch(), via, {by_key}});
    }
    handshake.emplace_back(progress(move.choice));
    for (std::size_t at = 0; at < handshake.size(); ++at)
      say(link, handshake[at], move.twist / 4 % 8 == at ? move : Move{});
  }

  // About half of the kinds, in any order, since what one leaves behind may matter only beside another.
  void talk_of_the_block(const Move& move) {
    std::vector<Message> talk{progress(move.choice & kClaimsTheBlock), Unavailable{script_->context().epoch()}};
    for (const std::size_t kind : kKindsOfABlock) talk.push_back(script_->unasked(kind, move.choice));
    move.random().shuffle(talk);
    say(move, talk.front());
    for (std::size_t at = 1; at < talk.size() / 2; ++at) say(Move{}, talk[at]);
  }

  // As a member does in a wave, who is then asked for its catalogue.
  void list(const Move& move) {
    say(move, script_->packed_lists(move.choice));
    if (move.choice % 8 != 0) answer(line_of({}), {});
  }

  // As a leader does, who also says that it holds the block, and stays to answer for a while.
  void propose(const Move& move, View view) {
    const Move on_this_line{};
    say(move, script_->proposal(view));
    say(on_this_line, Progress{.epoch = script_->context().epoch(), .member = true, .blocks = {script_->block()}});
    if (move.choice >= 128) say(on_this_line, script_->unasked(Message(TightOutline{}).index(), 1));
    if (const std::optional<LinkId> link = line_of(on_this_line)) {
      for (int answers = move.choice / 8 % 4; answers > 0; --answers) answer(link, {});
    }
  }

  // Mostly the newest request that has come over the link.
  void answer(std::optional<LinkId> link, const Move& move) {
    while (link && lines_.contains(*link) && !lines_.at(*link).heard.empty()) {
      std::deque<Message>& heard = lines_.at(*link).heard;
      std::optional<Message> reply = script_->answer(move.choice < 192 ? heard.back() : heard.front());
      move.choice < 192 ? heard.pop_back() : heard.pop_front();
      if (reply && std::holds_alternative<Outline>(*reply) && move.line % 2 == 0) {
        say(*link, script_->unasked(Message(BlockLists{}).index(), 1));
      }
      if (reply) return say(*link, std::move(*reply), move);
    }
  }

  void answer_all(const Move& move) {
    const int rounds = move.is_inflated() ? 64 : 1 << (move.choice % 4);
    for (int round = 0; round < rounds; ++round) {
      std::vector<LinkId> links;
      std::ranges::copy(std::views::keys(lines_), std::back_inserter(links));
      for (const LinkId link : links) answer(link, {});
      wait(3 * kBetweenMoves);
    }
  }

  void hold_jobs(bool holds) {
    holds_jobs_ = holds;
    if (holds) return;
    const std::vector<Job> jobs = std::exchange(held_jobs_, {});
    for (const Job& job : std::views::reverse(jobs)) give(job());
  }

  void restart() {
    const Life next{life_.relay, host_->store(), hash_of("restart", life_.entropy, now_.steady), life_.wave_directory};
    held_jobs_.clear();
    const std::size_t with_the_node = testing::heap_bytes();
    host_.reset();
    expect(with_the_node < testing::heap_bytes() + kMostHeldBytes, "the node holds too much memory");
    lines_.clear();
    dials_.clear();
    host_.emplace(history_, next);
    give(Tick{});
  }

  const History& history_ = History::get();
  const Life& life_;
  std::uint32_t relay_ = 0;
  std::optional<Script> script_;
  std::optional<Host> host_;
  Now now_;
  SteadyTime wake_at_;
  std::size_t replayed_ = 0;
  std::map<LinkId, Line> lines_;
  LinkId line_;
  std::uint64_t lines_opened_ = 0;
  std::set<Endpoint> dials_;
  bool holds_jobs_ = false;
  std::vector<Job> held_jobs_;
};

std::vector<Move> moves_in(ByteView rest) {
  std::vector<Move> moves;
  while (rest.size() >= encode(Move{}).size() && moves.size() < kMostMoves) moves.push_back(take_head<Move>(rest));
  return moves;
}

// Drawn from a few verbs, since moves of all kinds would mostly undo each other. About half are the input's own.
std::vector<Move> random_moves(const std::vector<Move>& beside, std::size_t count, Random& random) {
  std::vector<std::uint8_t> verbs(2 + random.below(10));
  for (std::uint8_t& verb : verbs) {
    verb = random.below(3) == 0 ? random.below(kKindsOfMessage) : kKindsOfMessage + random.below(kVerbs);
    if (!beside.empty() && random.below(2) == 0) verb = beside[random.below(beside.size())].verb;
  }
  const bool are_twisted = random.below(2) == 0;
  std::vector<Move> moves(count);
  for (Move& move : moves) {
    const std::uint64_t bits = random.next();
    move = {verbs[random.below(verbs.size())], static_cast<std::uint8_t>(bits), static_cast<std::uint8_t>(bits >> 8),
            static_cast<std::uint16_t>(bits >> 16 & (are_twisted ? 0xffff : 0xfffd))};
  }
  return moves;
}

Bytes input_of(const Scene& scene, const std::vector<Move>& moves) {
  Writer writer;
  writer.put(scene);
  for (const Move& move : moves | std::views::take(kMostMoves)) writer.put(move);
  return writer.take();
}

Bytes mutate_conversation(ByteView input, Random& random) {
  if (random.below(8) == 0) return random_conversation(random);
  auto scene = take_head<Scene>(input);
  std::vector<Move> moves = moves_in(input);
  const auto at = static_cast<std::ptrdiff_t>(random.below(moves.size() + 1));
  const std::size_t some = 1 + random.below(std::uint64_t{1} << random.below(7));
  if (random.below(16) == 0) Mutator(random).change(scene);
  if (random.below(4) == 0) {
    moves.erase(moves.begin() + at,
                moves.begin() + std::min(at + static_cast<std::ptrdiff_t>(some), std::ssize(moves)));
  } else {
    const std::vector<Move> added = random_moves(moves, some, random);
    moves.insert(moves.begin() + at, added.begin(), added.end());
  }
  return input_of(scene, moves);
}

}  // namespace

Bytes random_conversation(Random& random) {
  const auto scene = Reader(random.digest().bytes).get<Scene>();
  std::vector<Move> moves;
  for (int runs = 0; runs < 3; ++runs) std::ranges::copy(random_moves(moves, 20, random), std::back_inserter(moves));
  return input_of(scene, moves);
}

void run_conversation(ByteView input) {
  const auto scene = take_head<Scene>(input);
  try {
    Conversation conversation(scene);
    for (const Move& move : moves_in(input)) conversation.make(move);
    conversation.end();
  } catch (const Error& stop) {
    expect(false, stop.what());
  }
}

void add_conversation_target(Targets& targets) {
  const auto seeds = [] {
    Random random({}, "conversations");
    std::vector<Bytes> inputs(2 * History::get().lives.size());
    for (Bytes& input : inputs) input = random_conversation(random);
    return inputs;
  };
  targets.push_back({"conversation", seeds, run_conversation, mutate_conversation});
}

}  // namespace driftway::fuzz
