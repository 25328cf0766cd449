// Any epoch's sealed table, from the network's id alone. It is for looking back, and not for choosing relays: it takes
// committees of any age, and verdicts that have expired. src/past.ts is its only caller, with an instance of its own.
#include <map>

#include "capi/core/choice.h"
#include "client/past_committees.h"

namespace driftway::capi {
namespace {

constexpr int kNeedsFile = -1;

struct NeedsFile {
  std::string path;
};

struct Past {
  NetworkId network;
  client::PastCommittees committees{network};
  std::map<std::string, std::optional<Bytes>> files;  // For one epoch's check, which starts again as each arrives.
  std::string text;
  Bytes saved;

  Bytes file_at(const std::string& path) const {
    const auto found = files.find(path);
    if (found == files.end()) throw NeedsFile{path};
    if (!found->second) throw Error("the node does not have {}", path);
    return *found->second;
  }

  client::Snapshot table_of(Epoch epoch) {
    const client::Source source = [&](const std::string& path) { return file_at(path); };
    const client::Checkpoint committee = committees.of(epoch, source);
    const auto seal = decode<Seal>(source(fmt::format("/v1/epochs/{}/seal", epoch.value)));
    require(seal.statement.epoch == epoch, "its seal is of another epoch");
    client::Snapshot snapshot{{.epoch = epoch, .closed_at = seal.statement.closed_at}, seal.statement};
    if (seal.statement.complete) {
      const client::Bundle bundle = client::bundle_at(source, fmt::format("/v1/epochs/{}/bundle", epoch.value));
      require(bundle.seal.statement == seal.statement, "its table is not the one that was sealed");
      snapshot.verdict = decode<Verdict>(bundle.unpack({}));
    }
    seal.check(network, committee.committee);
    return snapshot;
  }
};

Past past;

// A character for each row: '1' if a client who asks for the country that it claims is offered it.
std::string offers_in(const Verdict& table) {
  std::string offers(table.relays.size(), '?');
  for (std::size_t first = 0; (first = offers.find('?', first)) != offers.npos;) {
    const Country country = table.relays[first].claim.country;
    const client::Choice choice(table, {.claimed = {country}});
    for (std::size_t row = first; row < offers.size(); ++row) {
      if (table.relays[row].claim.country != country) continue;
      offers[row] = std::ranges::binary_search(choice.rows(), row) ? '1' : '0';
    }
  }
  return offers;
}

// What breaks the format or the signatures is a bad file. To withhold one is a mere failure.
int guarded(auto work) try {
  return code_of(
      [&] {
        try {
          work();
        } catch (const Invalid& cause) {
          throw client::Failure(client::Cause::kBadFile, "{}", cause.what());
        }
      },
      past.text);
} catch (const NeedsFile& needed) {
  past.text = needed.path;
  return kNeedsFile;
}

}  // namespace

extern "C" {

// The cause of a failure, the path of the file that is needed, or after a check the offers.
const char* driftway_past_text() { return past.text.c_str(); }

int driftway_past_open(const char* network, const std::uint8_t* saved, std::size_t size) {
  return guarded([&] {
    past.network = from_hex<NetworkId>(network);
    past.committees = client::PastCommittees(
        past.network, size == 0 ? std::nullopt : std::optional(client::Client::open({saved, size}).checkpoint()));
  });
}

// The latest committee that it has reached. There must be one.
int driftway_past_save(driftway_bytes* saved) {
  return guarded([&] {
    past.saved = client::Client(past.committees.latest()).saved();
    *saved = {past.saved.data(), past.saved.size()};
  });
}

void driftway_past_forget_files() { past.files.clear(); }

// `file` is null if the node lacks it.
int driftway_past_give(const char* path, const std::uint8_t* file, std::size_t size) {
  return guarded([&] { past.files[path] = file == nullptr ? std::nullopt : std::optional(Bytes(file, file + size)); });
}

// The choice has all of the table's relays, which in an incomplete epoch are none.
int driftway_past_check(std::uint32_t epoch, const driftway_choice** choice, bool* is_complete) {
  return guarded([&] {
    const auto snapshot = std::make_shared<const client::Snapshot>(past.table_of({epoch}));
    const client::Choice all(snapshot->verdict, {.breadth = client::Breadth::kAll, .least_count = 0});
    past.text = offers_in(snapshot->verdict);
    *is_complete = snapshot->statement.complete;
    *choice = new OwnedChoice(snapshot, all, snapshot->statement.closed_at);
  });
}

}  // extern "C"

}  // namespace driftway::capi
