#include "protocol/peers/packed_lists.h"

#include <bit>
#include <ranges>

#include "protocol/peers/piece_puzzle.h"

namespace driftway {
namespace {

constexpr Topic kPooledLists{Kind::kList};

// Adds one list for each seat that is not yet in `had`.
void unpack(const Catalogue& catalogue, const PackedLists& packed, Bitmap& had, std::vector<Part>& whole) {
  Bytes body;
  for (const auto& [seat, signature] : packed.signers) {
    if (had.has(seat.value)) continue;
    had.add(seat.value);
    if (body.empty()) body = encode(catalogue.unpacked(packed));
    Writer writer;
    writer.raw(body);
    writer.put(signature);
    whole.push_back({seat.value, writer.take()});
  }
}

}  // namespace

ListUnpacker::Sender* ListUnpacker::sender_of(LinkId link, Epoch epoch) {
  const Context& context = peers_.overlay().context();
  const Bitmap& seats = peers_.all().at(link).seats;
  if (epoch != context.epoch() || !has_tight_lists(context) || seats.empty()) return nullptr;
  return &senders_[Seat{seats.members().front()}];
}

std::vector<Part> ListUnpacker::on_packed(LinkId link, PackedLists packed) {
  Sender* sender = sender_of(link, packed.epoch);
  if (sender == nullptr) return {};
  const Context& context = peers_.overlay().context();
  require(packed.signers.size() <= context.keys.size() &&
              packed.rest.size() <= largest_list_bytes(context.genesis(), context.state.roster.size()),
          "the list is too long");
  // Each signer costs a whole list before its signature can be checked.
  std::erase_if(packed.signers, [&](const auto& each) { return !peers_.all().at(link).seats.has(each.seat.value); });
  const Catalogue* catalogue = &gossip_.list_forms().own_catalogue();
  if (catalogue->hash() != packed.catalogue) {
    catalogue = fetched_.contains(packed.catalogue) ? &fetched_.at(packed.catalogue) : nullptr;
  }
  std::vector<Part> whole;
  done_ |= pool_.held(kPooledLists);
  catalogue != nullptr ? unpack(*catalogue, packed, done_, whole) : await_catalogue(link, *sender, packed);
  return whole;
}

// If the catalogue never comes, the list is announced and fetched whole, like any item.
void ListUnpacker::await_catalogue(LinkId link, Sender& sender, const PackedLists& packed) {
  if (sender.catalogue) return;
  sender.catalogue = packed.catalogue;
  sender.waiting = packed;
  // The first senders may be colluders who do not answer.
  const std::size_t namers = std::ranges::count(std::views::values(senders_), sender.catalogue, &Sender::catalogue);
  if (std::has_single_bit(namers)) outbox_.send(link, GetCatalogue{packed.epoch});
}

void ListUnpacker::on_request(LinkId link, const GetCatalogue& request) {
  Sender* asker = sender_of(link, request.epoch);
  if (asker == nullptr || !peers_.may_serve(link) || std::exchange(asker->served_on, link) == link) return;
  const CatalogueNames reply{request.epoch, gossip_.list_forms().own_catalogue().names()};
  peers_.charge(link, outbox_.send(std::span(&link, 1), reply));
}

std::vector<Part> ListUnpacker::on_catalogue(LinkId link, const CatalogueNames& message) {
  const Sender* sender = sender_of(link, message.epoch);
  if (sender == nullptr || !sender->catalogue || fetched_.contains(*sender->catalogue)) return {};
  Catalogue sent(peers_.overlay().context(), message.names);
  if (sent.hash() != sender->catalogue) return {};  // Its sender has been restarted with another directory.
  const Catalogue& catalogue = fetched_.emplace(*sender->catalogue, std::move(sent)).first->second;
  outbox_.count("catalogues_fetched");
  std::vector<Part> whole;
  done_ |= pool_.held(kPooledLists);
  for (Sender& other : std::views::values(senders_)) {
    if (other.catalogue != catalogue.hash()) continue;
    objection_to([&] { unpack(catalogue, std::exchange(other.waiting, {}), done_, whole); });
  }
  return whole;
}

}  // namespace driftway
