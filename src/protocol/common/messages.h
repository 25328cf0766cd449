// All that nodes say to each other. Everything that matters is signed, so links are neither encrypted nor trusted.
#pragma once

#include "log/term.h"
#include "log/tight_set.h"
#include "protocol/common/epoch_set.h"
#include "protocol/events.h"
#include "protocol/view.h"

namespace driftway {

// Replies that could be larger are cut into pages of about this size.
inline constexpr std::size_t kPageBytes = kLargestMessageBytes / 2;
inline constexpr Budget kMessageBudget{4 << 20};  // Enough for a page of empty parts.

// The first message in each direction.
struct Hello {
  std::uint8_t format = kFormatVersion;
  NetworkId network;
  Digest challenge;
  std::uint64_t session = 0;          // Drawn when the node starts.
  std::optional<PublicKey> identity;  // The key that the sender proves when it dials.

  // A challenge begins with this, or release 0.4.0 sends no pieces and no short forms. A node closes a link that brings
  // it a message or a field that it does not know.
  static constexpr std::string_view kChallengeStart{"keys v1\0pieces", 14};
};

// Names the endpoint that was dialled, so that whoever answers there cannot pass the proof on to a third node.
struct LinkProof {
  Digest challenge;
  Endpoint dialled;
};

// From a dialler that hosts a relay, to claim the place that the overlay gives that relay.
struct Identify {
  PublicKey key;
  Epoch epoch;
  Signed<LinkProof> proof;
};

// Says which end signs, so that whoever was dialled cannot answer a third node with the dialler's proof.
struct KeyStatement {
  LinkProof link;
  bool by_dialler = false;
};
struct KeyProof {
  PublicKey key;
  Signature signature;  // Of the KeyStatement.
};

// The keys of the sender's seats, or else its identity. The dialler sends it first, and both do whenever they change.
struct ProveKeys {
  Epoch epoch;
  Endpoint dialled;
  std::vector<KeyProof> proofs;
};

// See peers/roll_call.h.
struct CallSeats {
  Epoch epoch;
  Digest nonce;
  Bitmap wanted;
  std::uint8_t steps_left = 0;
};
struct Presence {  // A LinkProof and a KeyStatement share its purpose, and no two of the three have one length.
  Digest nonce;
  Stage stage{};
  bool close_is_out_of_reach = false;
};
struct SeatAnswer {
  Epoch epoch;
  Seat seat;
  Signed<Presence> presence;
};

inline constexpr std::size_t kMostBlocksNamed = 64;

// Sent when it changes, and as a heartbeat. It is only a claim: it decides whom to ask, and never what is final.
struct Progress {
  Epoch epoch;
  Stage stage{};
  bool member = false;
  bool overlay = false;         // The sender wants reports, dealings and changes to flow over this link.
  View view;                    // Between members only.
  std::vector<Digest> blocks;   // From a member: the latest proposed blocks that it can serve.
  bool needs_dealings = false;  // Between members: invalid dealings have taken slots that others may count as valid.
  // To others, since older releases take no new field: go-betweens are needed.
  bool close_is_out_of_reach = false;  // Likewise: by the sender's clock, no epoch lasts until the logged close.
  bool catching_up = false;            // The sender has no reason to think that its epoch is the network's.
  // Between members, by the sender's wall clock. Release 0.4.0 takes no further byte, so there is one only if this is
  // set, which it never is under version 4.
  bool close_is_long_past = false;

  void write(Writer& writer) const {
    writer.put_all(epoch, stage, member, overlay, view, blocks, needs_dealings, close_is_out_of_reach, catching_up);
    if (close_is_long_past) writer.put(true);
  }
  static Progress read(Reader& reader) {
    Progress read;
    reader.get_all(read.epoch, read.stage, read.member, read.overlay, read.view, read.blocks, read.needs_dealings,
                   read.close_is_out_of_reach, read.catching_up);
    read.close_is_long_past = !reader.is_at_end();
    require(!read.close_is_long_past || reader.get<bool>(), "a flag that is not set must be left out");
    return read;
  }

  bool operator==(const Progress&) const = default;
  bool has_reached(Epoch other, Stage other_stage) const {
    return std::pair(epoch, stage) >= std::pair(other, other_stage);
  }
};

// What is gossiped within an epoch. The first five are the sections of a block.
enum class Kind : std::uint8_t {
  kReport,
  kDealing,
  kList,
  kChange,
  kNonce,
  kProposal,       // Signed<Proposal>, by view.
  kNotarizeVote,   // Signed<Vote>, by seat, in a topic for each view.
  kNullifyVote,    // Likewise.
  kFinalizeVote,   // Likewise.
  kNotarization,   // CertifiedVote, by view.
  kNullification,  // Likewise.
  kOpening,        // Signed<Opening>, by seat.
  kEndorsement,    // Signed<Digest> of the statement, by seat.
  kPledge,         // Signed<BarePledge>, by place in the electorate. Only from version 5 on.
  kLast = kPledge
};

struct BarePledge {  // For a relay whose report does not carry one. The signature's scope says all.
  void write(Writer& /*writer*/) const {}
  static BarePledge read(Reader& /*reader*/) { return {}; }
};

struct CertifiedVote {
  Vote vote;
  Certificate certificate;
};

// What gossip announces and asks for as one: a row of slots, each of which holds at most one item.
struct Topic {
  Kind kind{};
  View view;  // Zero except for votes.

  auto operator<=>(const Topic&) const = default;
  static Topic of(Section section) { return {static_cast<Kind>(section)}; }
  static Topic of(const Vote& vote) {
    return {static_cast<Kind>(static_cast<int>(Kind::kNotarizeVote) + static_cast<int>(vote.kind)), vote.view};
  }
  bool holds_votes() const { return kind >= Kind::kNotarizeVote && kind <= Kind::kFinalizeVote; }
  bool is_named_by_lists() const { return kind == Kind::kReport || kind == Kind::kChange || kind == Kind::kNonce; }
  bool is_for_everyone() const { return (kind <= Kind::kNonce && kind != Kind::kList) || kind == Kind::kPledge; }
};

struct TopicSlots {
  Topic topic;
  Bitmap slots;
};

struct Have {  // Adds to what this link has been told before.
  Epoch epoch;
  std::vector<TopicSlots> topics;

  // A few bytes can stand for a large set, so the bounds are checked before more is read.
  static Have read(Reader& reader) {
    constexpr std::size_t kMostTopics = 32;
    constexpr std::size_t kMostSlots = 3 * kMostRelays + Bitmap::kCapacity + 4 * kMostViews + kChangeSlots;
    Have have{reader.get<Epoch>()};
    const std::uint64_t count = reader.count();
    require(count <= kMostTopics, "too many topics are announced");
    for (std::size_t slots = 0; have.topics.size() < count;) {
      slots += have.topics.emplace_back(reader.get<TopicSlots>()).slots.bound();
      require(slots <= kMostSlots, "too many slots are announced");
    }
    return have;
  }
};
struct Want {
  Epoch epoch;
  TopicSlots wanted;
};
struct Items {
  Epoch epoch;
  Topic topic;
  std::vector<Part> parts;
};

struct GetDecision {
  Epoch epoch;
};

// A block is sent as an outline, and then as the pieces that the receiver cannot make of what it holds.
struct GetOutline {
  Epoch epoch;
  Digest block;
  std::uint8_t unused = 0;
};
struct Outline {
  Header header;
  BySection<Bitmap> slots;
  std::uint8_t unused = 0;

  static Outline of(const Block& block) {
    Outline outline{block.header};
    for (const Section section : kSections) outline.slots[section] = slots_of(block.body[section]);
    return outline;
  }
};
// A leader's, to the members. Its set of reports grows with each missing one, so only the difference from the
// leader's own list is sent.
struct ShortOutline {
  Outline outline;
  Seat leader;
};

// What an outline and the receiver's own parts do not make is sent in pieces. See pieces.h.
struct GetPieceTags {
  Epoch epoch;
  Digest block;
  std::uint64_t salt = 0;
};
struct PieceTags {
  Digest block;
  std::uint64_t salt = 0;
  std::vector<std::uint32_t> tags;  // One for each of the block's pieces.
};
struct WantedPiece {
  std::uint32_t number = 0;
  std::vector<std::uint16_t> tags;  // Of the asker's parts, from the piece's first slot on. 0 stands for none.
};
struct GetPieces {
  Epoch epoch;
  Digest block;
  std::uint64_t salt = 0;
  std::vector<WantedPiece> pieces;
  bool only_if_small = false;  // It is not the asker's turn, so it wants only what fits kSmallBytes.

  static constexpr std::size_t kSmallBytes = 1400;
  static constexpr std::size_t kMostPieces = 128;
};
struct Piece {
  std::uint32_t number = 0;
  Bitmap as_held;            // The parts that the asker has, counted from the piece's first slot,
  std::vector<Part> parts;   // and the others.
  std::vector<Digest> path;  // Up to the header's root. Empty if the sender has none.
};
struct Pieces {  // As many as the sender has, and as fit a page.
  Digest block;
  std::vector<Piece> pieces;
};
struct HavePieces {  // From a node that is fetching the block.
  Digest block;
  Bitmap pieces;
};

// Members mostly hold the same, so their lists differ only in the time and the signature. All the bytes between those
// are a list's *holding*, and these name it by its hash: see short_lists.h.
struct ShortLists {
  struct Short {
    Seat seat;
    WallTime time;
    Digest holding;
    Signature signature;
  };

  Epoch epoch;
  std::vector<Short> lists;
  std::optional<Digest> block;  // Of a block's lists, ahead of its outline. Then each holding comes too.
  std::vector<Bytes> holdings;

  static constexpr std::size_t kMostExpandedBytes = 8 << 20;
};

struct GetSeal {
  Epoch epoch;
  bool with_openings = true;
};
struct Sealed {
  Seal seal;
  Openings openings;
};

// For a node that is far behind.
struct GetHandovers {
  Epoch epoch;  // The first of the last term whose committee the asker knows.
};
struct Handovers {
  std::vector<Handover> handovers;
  std::optional<Decision> recent;  // Once the handovers reach its committee.
};
struct GetState {
  Epoch epoch;
  std::uint32_t page = 0;

  static constexpr std::uint32_t kIndexAndFirstPage = UINT32_MAX;  // It comes as page 0, after the StateIndex.
};
struct StatePage {  // One that is shorter than kPageBytes is the last.
  Epoch epoch;
  std::uint32_t page = 0;
  Bytes bytes;

  // Added to `page` if `bytes` is a zstd frame. Only states that release 0.4.0 cannot read are sent so.
  static constexpr std::uint32_t kPacked = 1U << 31;
};

struct GetHoldings {
  Epoch epoch;  // The asker's open one.
};

// Follows Holdings: all the endpoints at which that one disk is found, and the shares that
// it takes itself to have. It may drop whatever else it holds.
struct Listening {
  struct Share {  // See sync/keepers.h.
    std::uint64_t seed = 0;
    std::uint32_t lots = 0;
  };

  std::vector<Endpoint> endpoints;
  std::vector<Share> shares;
};

// Release 0.4.0 lacks the messages from here to HaveTable. They are sent only about version 5, or in answer.

// Two endorsers of one record swap what they have: the first says what that is, and each then sends what the other
// lacks.
struct Endorsements {
  struct One {
    std::uint32_t place = 0;  // In the electorate.
    Signature signature;
  };

  Epoch epoch;
  Digest record;
  Bitmap held;
  std::vector<One> signatures;
  std::uint8_t replies_left = 0;

  static constexpr std::size_t kMostAtOnce = 512;
};

struct Restarted {  // To a peer that is behind: the restarts that lie ahead of it, in order.
  struct Name {
    Epoch base;
    Epoch first;
  };

  std::vector<Name> names;

  static constexpr std::size_t kMostNames = 256;
};
struct GetRestart {
  Epoch epoch;  // Its first.
  std::uint32_t page = 0;
};
struct RestartPage {  // Of a RestartProof. One that is shorter than kPageBytes is the last.
  Epoch epoch;
  std::uint32_t page = 0;
  Bytes bytes;
};

// From whoever proposes a restart. The answer is only a claim: a false one can spoil a record, but not make one valid.
struct GetStance {
  Epoch epoch;  // Any.
};
struct Stance {
  Epoch epoch;  // The open one.
  Stage stage{};
  Epoch floor;
  Bitmap speakers;  // The places in that epoch's electorate for which the node can endorse.
  bool has_listed = false;
};

// See epoch/table_flood.h, which also sends a client::RefreshFile.
struct HaveTable {
  Epoch epoch;
};

// From here to BlockLists, they are sent only about version 6. See peers/catalogue.h.

// One node's lists, which are alike but for their signatures.
struct PackedLists {
  struct Signer {
    Seat seat;
    Signature signature;
  };

  Epoch epoch;
  Bytes rest;  // The List without the names that the catalogue has. Few bytes can name many, so it is read late.
  Digest catalogue;
  TightSet places;  // Of those names.
  std::vector<Signer> signers;
};
struct GetCatalogue {
  Epoch epoch;
};
struct CatalogueNames {
  Epoch epoch;
  std::vector<ChangeName> names;
};
struct TightOutline {  // A ShortOutline in about half the bytes, which its leader pays for each member.
  Header header;
  BySection<TightSet> slots;
  Seat leader;
};
struct BlockLists {  // Ahead of a block's outline, for a node that has no lists.
  Digest block;
  Bytes frame;  // Of zstd.
};

// The answer to any Get: ask elsewhere.
struct Unavailable {
  Epoch epoch;
};

// Keeps the number of a kind that only old releases send. It is skipped, so that they can link until they are upgraded.
template <int kNumber>
struct Retired {
  Bytes unread;

  void write(Writer& writer) const { writer.raw(unread); }
  static Retired read(Reader& reader) {
    Retired retired;
    while (!reader.is_at_end()) retired.unread.push_back(reader.raw(1).front());
    return retired;
  }
};

using Message =
    std::variant<Hello, Identify, Progress, Have, Want, Items, GetDecision, Decision, GetOutline, Outline, Retired<10>,
                 Retired<11>, GetSeal, Sealed, GetHandovers, Handovers, GetState, StatePage, Unavailable, GetHoldings,
                 Holdings, Retired<21>, ProveKeys, CallSeats, SeatAnswer, Listening, Retired<26>, Retired<27>,
                 GetPieceTags, PieceTags, GetPieces, Pieces, HavePieces, ShortLists, ShortOutline, Endorsements,
                 Restarted, GetRestart, RestartPage, GetStance, Stance, client::RefreshFile, HaveTable, PackedLists,
                 GetCatalogue, CatalogueNames, BlockLists, TightOutline>;

}  // namespace driftway
