// Submitting a report, and asking what became of it. `saved` and `refused` come only from a final block in the store.
// If a restart skipped the epoch, the report is `skipped` once the node has asked its peers for such a block, and for
// as long as none has turned up.
#include "api/route.h"
#include "http/json.h"

namespace driftway {
namespace {

constexpr std::size_t kMostReceiptBooks = 3;

struct Enquiry {
  Epoch epoch;
  RelayIndex relay;
  Digest hash;
  std::optional<Epoch> skipped_by;

  HttpResponse answer(std::string_view state, Json receipt, HttpStatus status) const {
    return json_response({{"state", state},
                          {"epoch", epoch},
                          {"relay", relay},
                          {"hash", hash},
                          {"receipt", std::move(receipt)},
                          {"skipped_by", or_null(skipped_by)}},
                         status);
  }
};

const ReceiptBook* receipt_book(const Call& call, Epoch epoch) {
  auto& books = call.caches.receipt_books;
  if (const auto found = books.find(epoch); found != books.end()) return &found->second;
  std::optional<ReceiptBook> opened = ReceiptBook::open(call.sources.archive, epoch);
  if (!opened) return nullptr;
  if (books.size() == kMostReceiptBooks) books.erase(books.begin());
  return &books.emplace(epoch, std::move(*opened)).first->second;
}

HttpResponse fate(const ReceiptBook& book, const Enquiry& report) {
  try {
    const Receipt receipt = book.receipt(report.relay);
    return report.answer(receipt.fate_of(report.hash) == Fate::kSaved ? "saved" : "refused", to_hex(encode(receipt)),
                         HttpStatus::kOk);
  } catch (const Invalid& cause) {
    throw HttpError(HttpStatus::kBadRequest, "relay", "{}", cause.what());
  }
}

// Another node may have sealed a final block, given receipts and died. This one must not contradict those.
std::optional<std::string_view> fate_in_a_gap(const Call& call, const Enquiry& report) {
  const Archive& archive = call.sources.archive;
  if (const auto block = archive.load<Block>(Table::kBlock, report.epoch)) {
    const Part* held = find_part(block->body[Section::kReports], report.relay.value);
    return held != nullptr && part_hash(held->bytes) == report.hash ? "saved" : "refused";
  }
  if (archive.get({Table::kDecision, report.epoch}) || archive.get({Table::kSeal, report.epoch})) return std::nullopt;
  const bool has_asked = call.view.epoch >= report.skipped_by.value() &&
                         std::ranges::count(call.view.restart.unsought_orphans, report.epoch) == 0;
  if (has_asked || !call.gaps().may_be_orphan(report.epoch)) return "skipped";
  throw HttpError(HttpStatus::kUnavailable, "epoch", "this node has yet to ask its peers whether epoch {} was decided",
                  report.epoch.value);
}

HttpResponse fate_so_far(const Call& call, Enquiry report, bool is_open) {
  const Epoch epoch = report.epoch;
  const ReceiptBook* book = receipt_book(call, epoch);
  report.skipped_by = call.skipped_by(epoch);
  if (book != nullptr) return fate(*book, report);
  if (report.skipped_by) {
    if (const auto state = fate_in_a_gap(call, report)) return report.answer(*state, nullptr, HttpStatus::kOk);
  } else if (is_open) {
    return report.answer("pending", nullptr, HttpStatus::kAccepted);
  }
  // A sender that took a 404 for the last word would never get its proof.
  if (epoch < call.view.epoch && epoch >= call.gaps().back_from(call.view.epoch, call.view.recent_epochs)) {
    throw HttpError(HttpStatus::kUnavailable, "epoch", "this node is still fetching the block of epoch {}",
                    epoch.value);
  }
  throw_missing(call.view, epoch, "block");
}

HttpResponse submit(const Call& call) {
  const ByteView bytes = bytes_of(call.request.body);
  Enquiry report{.hash = part_hash(bytes)};
  try {
    const auto sent = body_of<Report>(bytes);
    report.epoch = sent.epoch;
    report.relay = sent.relay;
  } catch (const Invalid& cause) {
    throw HttpError(HttpStatus::kBadRequest, "body", "it is not an encoded, signed report: {}", cause.what());
  }

  const std::optional<Admission> admission = call.sources.submit({bytes.begin(), bytes.end()});
  if (!admission) throw HttpError(HttpStatus::kUnavailable, "node", "this node is too busy: send the report again");
  if (admission->kind == Admission::Kind::kNotYet) {
    throw HttpError(HttpStatus::kUnavailable, "epoch", "this node has not reached epoch {}", report.epoch.value);
  }
  if (admission->kind == Admission::Kind::kInvalid)
    throw HttpError(HttpStatus::kBadRequest, "body", "{}", admission->cause);
  // The store shows a seal a moment before the protocol hears that it is synced.
  return fate_so_far(call, report, admission->kind == Admission::Kind::kPending);
}

HttpResponse ask(const Call& call) {
  Enquiry report{call.epoch(), {call.number("relay")}};
  try {
    report.hash = from_hex<Digest>(call.text("hash"));
  } catch (const Invalid& cause) {
    throw HttpError(HttpStatus::kBadRequest, "hash", "{}", cause.what());
  }
  return fate_so_far(call, report, report.epoch == call.view.epoch);
}

}  // namespace

void add_report_routes(Routes& routes) {
  routes.push_back({"POST", "/v1/reports", Audience::kLocal, submit});
  routes.push_back({"GET", "/v1/epochs/{epoch}/reports/{relay}", Audience::kLocal, ask, {"hash"}});
}

}  // namespace driftway
