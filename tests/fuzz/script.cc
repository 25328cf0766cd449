#include "tests/fuzz/script.h"

#include "files/patch.h"
#include "protocol/peers/short_lists.h"

namespace driftway::fuzz {
namespace {

constexpr std::uint32_t kBloatedPieces = 24;
constexpr std::size_t kBloatedPartBytes = 900'000;

// All that the history's nodes were sent.
struct Sayings {
  static const Sayings& get() {
    static const Sayings sayings;
    return sayings;
  }

  std::map<std::size_t, std::vector<Message>> by_kind;
  std::map<Epoch, std::map<std::pair<Topic, std::uint32_t>, Part>> items;

 private:
  Sayings() {
    std::set<Bytes> seen;
    for (const Life& life : History::get().lives) {
      for (const TimedEvent& timed : life.events) {
        const auto* received = std::get_if<Received>(&timed.event);
        if (received != nullptr && seen.insert(received->message).second) add(decode<Message>(received->message));
      }
    }
  }
  void add(const Message& message) {
    by_kind[message.index()].push_back(message);
    const auto* some = std::get_if<Items>(&message);
    if (some == nullptr) return;
    for (const Part& part : some->parts) items[some->epoch].try_emplace({some->topic, part.slot}, part);
  }
};

template <std::size_t kIndex = 0>
Message blank_message(std::size_t kind) {
  if constexpr (kIndex + 1 < std::variant_size_v<Message>) {
    if (kind != kIndex) return blank_message<kIndex + 1>(kind);
  }
  return Message(std::in_place_index<kIndex>);
}

std::optional<Purpose> purpose_of(Kind kind) {
  static const std::map<Kind, Purpose> purposes{{Kind::kReport, Purpose::kReport},
                                                {Kind::kDealing, Purpose::kDealing},
                                                {Kind::kList, Purpose::kList},
                                                {Kind::kChange, Purpose::kChange},
                                                {Kind::kNonce, Purpose::kNonce},
                                                {Kind::kProposal, Purpose::kProposal},
                                                {Kind::kNotarizeVote, Purpose::kVote},
                                                {Kind::kNullifyVote, Purpose::kVote},
                                                {Kind::kFinalizeVote, Purpose::kVote},
                                                {Kind::kOpening, Purpose::kOpening},
                                                {Kind::kEndorsement, Purpose::kStatement},
                                                {Kind::kPledge, Purpose::kPledge}};
  return purposes.contains(kind) ? std::optional(purposes.at(kind)) : std::nullopt;
}

// A node sends this form only of loose lists, but takes it of any.
ShortLists short_lists_of(const Block& block) {
  constexpr std::size_t kAround = sizeof(WallTime) + sizeof(Signature);
  std::vector<Part> lists = block.body[Section::kLists];
  std::erase_if(lists, [](const Part& list) { return list.bytes.size() < kAround; });
  ShortLists message = shortened(block.header.epoch, lists);
  message.block = block.header.hash();
  for (const Part& list : lists) {
    const ByteView holding = ByteView(list.bytes).subspan(sizeof(WallTime), list.bytes.size() - kAround);
    message.holdings.emplace_back(holding.begin(), holding.end());
  }
  return message;
}

Bytes page_of(ByteView whole, std::size_t page) {
  const ByteView rest = whole.subspan(std::min(whole.size(), page * kPageBytes));
  return {rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(std::min(rest.size(), kPageBytes))};
}

}  // namespace

void Script::follow(Epoch epoch) {
  if (!history_.contexts.contains(epoch) || std::exchange(context_, &history_.context(epoch)) == context_) return;
  Random random(context_->state_hash, "block");
  make_up_block(random);
}

std::uint32_t Script::seat() const {
  return std::ranges::find(context_->keys, key_.public_key()) - context_->keys.begin();
}

Part Script::signed_part(Purpose purpose, std::uint32_t slot, const auto& value) const {
  return {slot, encode(value, key_.sign(context_->scope(purpose), encode(value)))};
}

void Script::sign_again(Topic topic, Part& part) const {
  const std::optional<Purpose> purpose = purpose_of(topic.kind);
  if (!purpose || part.bytes.size() < sizeof(Signature)) return;
  const ByteView body = ByteView(part.bytes).first(part.bytes.size() - sizeof(Signature));
  std::ranges::copy(key_.sign(context_->scope(*purpose), body).bytes, part.bytes.end() - sizeof(Signature));
}

void Script::make_up_block(Random& random, bool bloats) {
  const Context& context = *context_;
  Block block = history_.log.load<Block>(Table::kBlock, context.epoch())
                    .value_or(history_.log.load<Block>(Table::kBlock, {1}).value());
  Header& header = block.header;
  header.epoch = context.epoch();
  header.previous_block = context.state.previous_block;
  header.state = context.state_hash;
  header.relays = context.state.roster.size();
  Mutator mutator(random);
  for (std::uint64_t changes = 1 + random.below(3); changes > 0; --changes) {
    const Section section = kSections[random.below(kSections.size())];
    std::vector<Part>& parts = block.body[section];
    if (random.below(4) == 0 || parts.empty()) {
      random.below(2) == 0 ? mutator.change(header) : mutator.change(parts);
      continue;
    }
    Part& part = parts[random.below(parts.size())];
    mutator.change(part);
    sign_again(Topic::of(section), part);
  }
  for (std::uint32_t piece = 1; bloats && piece <= kBloatedPieces; ++piece) {
    block.body[Section::kLists].push_back({8 * piece, Bytes(kBloatedPartBytes)});
  }
  // Even a liar's outline has each slot once, and its reports are a tree's leaves.
  header.relays = std::min<std::uint32_t>(header.relays, 4 * kReportsInAPiece);
  for (const Section section : kSections) {
    std::vector<Part>& parts = block.body[section];
    std::erase_if(parts, [&](const Part& part) {
      return !PieceRange::number_of(section, part.slot) || (section == Section::kReports && part.slot >= header.relays);
    });
    std::ranges::stable_sort(parts, {}, &Part::slot);
    parts.erase(std::ranges::unique(parts, {}, &Part::slot).begin(), parts.end());
  }
  if (random.below(8) != 0) {
    header.report_root = report_tree(block.body, header.relays).root();
    header.other_parts = other_parts_tree(block.body).root();
  }
  pieced_.erase(block_hash_);
  block_hash_ = header.hash();
  block_ = std::make_shared<const Block>(std::move(block));
  make_up_catalogue(random);
}

// That of some honest nodes, or one that none has.
void Script::make_up_catalogue(Random& random) {
  std::vector<ChangeName> names = Catalogue(*context_, *history_.wave_directories.at(random.below(2))).names();
  if (random.below(2) == 0) Mutator(random).change(names);
  catalogue_.emplace(*context_, std::move(names));
}

PackedLists Script::packed_lists(std::size_t choice) const {
  const std::vector<Part>& lists = block_->body[Section::kLists];
  List list;
  if (!lists.empty()) objection_to([&] { list = body_of<List>(lists[choice % lists.size()].bytes); });
  const Signature signature = key_.sign(context_->scope(Purpose::kList), encode(list));
  PackedLists packed = catalogue_->packed(std::move(list));
  packed.epoch = context_->epoch();
  packed.signers = {{{seat()}, signature}};
  return packed;
}

Items Script::proposal(View view) const {
  return {
      context_->epoch(), {Kind::kProposal}, {signed_part(Purpose::kProposal, view.value, Proposal{view, block_hash_})}};
}

Items Script::vote(VoteKind kind, View view) const {
  const Vote vote{kind, view, kind == VoteKind::kNullify ? Digest{} : block_hash_};
  return {context_->epoch(), Topic::of(vote), {signed_part(Purpose::kVote, seat(), vote)}};
}

Items Script::item(std::size_t choice) const {
  const auto items = Sayings::get().items.find(context_->epoch());
  if (items == Sayings::get().items.end()) return {context_->epoch()};
  const auto& [place, part] = *std::next(items->second.begin(), static_cast<int>(choice % items->second.size()));
  return {context_->epoch(), place.first, {part}};
}

// The node undoes that with the list that it holds of this seat, which is mostly the history's.
Outline Script::toggled_by_own_list(const Outline& outline) const {
  const std::optional<Block> block = history_.log.load<Block>(Table::kBlock, context_->epoch());
  if (!block) return outline;
  const std::vector<Part>& lists = block->body[Section::kLists];
  const auto own = std::ranges::find(lists, seat(), &Part::slot);
  return toggled_by(own == lists.end() ? lists.front() : *own, outline);
}

Message Script::unasked(std::size_t kind, std::size_t choice) const {
  const auto said = Sayings::get().by_kind.find(kind);
  Message message =
      said == Sayings::get().by_kind.end() ? blank_message(kind) : said->second[choice % said->second.size()];
  const Epoch epoch = context_->epoch();
  const Outline outline = Outline::of(*block_);
  const auto bind = [&]<typename Kind>(Kind& held) {
    if constexpr (requires { held.epoch = epoch; }) held.epoch = choice % 4 == 0 ? held.epoch : epoch;
    if constexpr (requires { held.block = block_hash_; }) held.block = choice % 8 == 0 ? held.block : block_hash_;
    if constexpr (std::same_as<Kind, Items>) held = item(choice);
    if constexpr (std::same_as<Kind, Outline>) held = outline;
    if constexpr (std::same_as<Kind, ShortOutline>) held = {toggled_by_own_list(outline), {seat()}};
    if constexpr (std::same_as<Kind, TightOutline>) {
      held = {.header = outline.header, .leader = {seat()}};
      const Outline toggled = toggled_by_own_list(outline);
      for (const Section section : kSections) held.slots[section] = {toggled.slots[section]};
    }
    if constexpr (std::same_as<Kind, PackedLists>) held = packed_lists(choice);
    if constexpr (std::same_as<Kind, CatalogueNames>) held.names = catalogue_->names();
    if constexpr (std::same_as<Kind, HavePieces>) held.pieces = pieces_of(outline);
    if constexpr (std::same_as<Kind, Holdings>) held = {{{choice}}};
    if constexpr (std::same_as<Kind, BlockLists>) {
      held.frame = make_patch(encode(block_->body[Section::kLists]), {});
    }
    if constexpr (std::same_as<Kind, ShortLists>) {
      held = short_lists_of(*block_);
      if (choice % 2 == 0) held.block.reset();
    }
  };
  std::visit(bind, message);
  return message;
}

void Script::twist(Message& message, Mutator& mutator) const {
  auto* items = std::get_if<Items>(&message);
  if (items == nullptr || items->parts.empty() || mutator.one_in(4)) return mutator.change(message);
  Part& part = items->parts.front();
  const Topic topic = items->topic;
  const bool is_by_seat = topic.holds_votes() || topic.kind == Kind::kDealing || topic.kind == Kind::kList ||
                          topic.kind == Kind::kOpening || topic.kind == Kind::kEndorsement;
  if (is_by_seat) part.slot = seat();
  mutator.change(part);
  sign_again(topic, part);
}

std::shared_ptr<const Block> Script::find_block(Epoch epoch, const Digest& hash) const {
  if (hash == block_hash_) return block_;
  std::optional<Block> block = history_.log.load<Block>(Table::kBlock, epoch);
  return block && block->header.hash() == hash ? std::make_shared<const Block>(std::move(*block)) : nullptr;
}

const PiecedBlock* Script::find_pieced(Epoch epoch, const Digest& hash) const {
  if (const auto found = pieced_.find(hash); found != pieced_.end()) return &found->second;
  const std::shared_ptr<const Block> block = find_block(epoch, hash);
  return block ? &pieced_.emplace(hash, block).first->second : nullptr;
}

std::optional<Message> Script::answer(const Message& request) const {
  return std::visit(
      [this](const auto& held) -> std::optional<Message> {
        if constexpr (requires { this->answer_to(held); }) {
          return this->answer_to(held).value_or(Unavailable{held.epoch});
        } else {
          return std::nullopt;
        }
      },
      request);
}

std::optional<Message> Script::answer_to(const Want& want) const {
  const auto items = Sayings::get().items.find(want.epoch);
  if (items == Sayings::get().items.end()) return std::nullopt;
  Items reply{want.epoch, want.wanted.topic};
  for (const auto& [place, part] : items->second) {
    if (place.first == reply.topic && want.wanted.slots.has(part.slot)) reply.parts.push_back(part);
  }
  return reply;
}

std::optional<Message> Script::answer_to(const CallSeats& call) const {
  return SeatAnswer{call.epoch, {seat()}, Signed<Presence>::by(key_, context_->scope(Purpose::kLink), {call.nonce})};
}

std::optional<Message> Script::answer_to(const GetOutline& request) const {
  const std::shared_ptr<const Block> block = find_block(request.epoch, request.block);
  return block ? std::optional(Outline::of(*block)) : std::nullopt;
}

std::optional<Message> Script::answer_to(const GetPieceTags& request) const {
  const PiecedBlock* block = find_pieced(request.epoch, request.block);
  if (block == nullptr) return std::nullopt;
  return PieceTags{request.block, request.salt, block->tags(request.salt)};
}

std::optional<Message> Script::answer_to(const GetPieces& request) const {
  const PiecedBlock* block = find_pieced(request.epoch, request.block);
  if (block == nullptr) return std::nullopt;
  Pieces reply{request.block};
  for (const WantedPiece& wanted : request.pieces) {
    reply.pieces.push_back(block->piece(wanted, request.salt));
    if (encode(reply.pieces.back()).size() > kPageBytes) break;
  }
  return reply;
}

std::optional<Message> Script::answer_to(const GetHandovers& request) const {
  const Epoch recent = history_.log.load<Head>(Table::kHead).value().last_complete.value();
  if (request.epoch > recent) return std::nullopt;
  return Handovers{load_handovers(history_.network->genesis, history_.log, request.epoch, recent),
                   history_.log.load<Decision>(Table::kDecision, recent)};
}

std::optional<Message> Script::answer_to(const GetDecision& request) const {
  return history_.log.load<Decision>(Table::kDecision, request.epoch);
}

std::optional<Message> Script::answer_to(const GetSeal& request) const {
  const auto seal = history_.log.load<Seal>(Table::kSeal, request.epoch);
  if (!seal) return std::nullopt;
  return Sealed{*seal, history_.log.load<Openings>(Table::kOpenings, request.epoch).value_or(Openings{})};
}

std::optional<Message> Script::answer_to(const GetState& request) const {
  const std::optional<Bytes> state = history_.log.get({Table::kState, request.epoch});
  if (!state) return std::nullopt;
  if (request.page != GetState::kIndexAndFirstPage) {
    return StatePage{request.epoch, request.page, page_of(*state, request.page)};
  }
  return StatePage{request.epoch, 0, with_head(StateIndex::of(*state), page_of(*state, 0))};
}

std::optional<Message> Script::answer_to(const GetRestart& request) const {
  const std::optional<Bytes> proof = history_.log.get({Table::kRestart, request.epoch});
  return proof ? std::optional(RestartPage{request.epoch, request.page, page_of(*proof, request.page)}) : std::nullopt;
}

std::optional<Message> Script::answer_to(const GetHoldings& request) const {
  Holdings holdings;
  for (const auto& [epoch, context] : history_.contexts) {
    if (epoch < request.epoch) holdings.held.add(epoch);
  }
  return holdings;
}

std::optional<Message> Script::answer_to(const GetCatalogue& request) const {
  return CatalogueNames{request.epoch, catalogue_->names()};
}

}  // namespace driftway::fuzz
