// Bytes on their way in from a socket or a disk: frames, stored values, probes and HTTP requests.
#include <boost/algorithm/string/replace.hpp>

#include "api/route.h"
#include "history/indexing.h"
#include "http/server/request_reader.h"
#include "net/framing.h"
#include "probe/prober.h"
#include "store/stored_value.h"
#include "tests/fuzz/history.h"
#include "tests/fuzz/target.h"
#include "tests/probe/plans.h"

namespace driftway::fuzz {
namespace {

// However the stream is cut, the messages and what is left over add up to it.
void run_frames(ByteView input) {
  const std::size_t piece = 1 + take_head<std::uint8_t>(input);
  FrameReader reader;
  Writer again;
  for (std::size_t at = 0; at < input.size(); at += piece) {
    reader.append(input.subspan(at, std::min(piece, input.size() - at)));
    while (const std::optional<Bytes> message = reader.next()) {
      again.raw(frame_header(message->size()));
      again.raw(*message);
    }
  }
  expect(std::ranges::equal(again.take(), input.first(input.size() - reader.held_bytes())), "bytes were lost");
}

std::vector<Bytes> frame_seeds() { return {encode(std::uint8_t{2}, 1U, 'a', 0U, 4U, 7U)}; }

constexpr Key kStoredKey{Table::kBlock};

// The input is a stored value less its checksum, which is mended so that the decompressor is reached.
void run_stored_value(ByteView input) {
  const auto form = take_head<std::uint8_t>(input);
  const Digest checksum = hash_of("stored", kStoredKey, form, hash_bytes("stored payload", input));
  unpack_value(kStoredKey, with_head(checksum, with_head(form, input)));
}

std::vector<Bytes> stored_value_seeds() {
  std::vector<Bytes> seeds;
  Block block;
  block.body[Section::kReports].assign(8, {0, encode(Signed<Report>{{.round_trips = std::vector<RoundTrip>(80)}})});
  for (const Bytes& value : {Bytes(10, 7), Bytes(5000, 7), encode(block)}) {
    const Bytes packed = pack_value(kStoredKey, value);
    seeds.emplace_back(packed.begin() + sizeof(Digest), packed.end());
  }
  return seeds;
}

struct ProbeSite {
  ProbePlan plan = plan_for({0}, {1, 2}, SteadyTime{Seconds{1}}, Seconds{10},
                            [](std::uint32_t /*relay*/) { return Endpoint{Ipv4{{127, 0, 0, 1}}, 7001}; });
  std::vector<ProbePair> pairs = pairs_of(plan, std::array{key_of(0)});
};

struct Arriving {
  std::uint16_t after_ms = 0;
  bool forged = false;
  Bytes packet;
};

// Returns the questions that the prober asked meanwhile.
std::vector<Probe> run_probes(ByteView input) {
  static const ProbeSite site;
  FineTime now = site.plan.starts;
  ProbeCounts counts;
  Prober prober(site.plan, site.pairs, {}, now, {}, counts);
  std::vector<Probe> questions;
  while (!input.empty()) {
    auto [after_ms, forged, packet] = take_head<Arriving>(input);
    now += Milliseconds{after_ms};
    while (const auto question = prober.next_question(now)) questions.push_back(peek(question->bytes).value());
    if (const std::optional<Probe> probe = peek(packet); probe && forged) {
      const bool is_first = std::max(probe->asker, probe->answerer) == site.pairs[0].remote;
      std::ranges::copy(seal(*probe, *site.pairs[is_first ? 0 : 1].key), packet.begin());
    }
    prober.expect(packet);
    const std::optional<OutgoingProbe> answer = prober.receive(packet, kIpv4, now);
    expect(!answer || answer->bytes.size() <= packet.size(), "an answer is larger than its question");
  }
  prober.asker().take_results(now + Seconds{60});
  return questions;
}

std::vector<Bytes> probe_seeds() {
  const auto arriving = [](std::uint16_t after_ms, const Probe& probe) {
    const ProbeBytes bytes = seal(probe, {});
    return encode(Arriving{after_ms, true, {bytes.begin(), bytes.end()}});
  };
  Bytes input;
  for (std::uint8_t nonce = 0; run_probes(input).empty(); ++nonce) {
    std::ranges::copy(arriving(200, {.epoch = {7}, .asker = {1}, .nonce = {{nonce}}}), std::back_inserter(input));
  }
  Probe answer = run_probes(input).front();
  answer.kind = Probe::kAnswer;
  std::ranges::copy(arriving(5, answer), std::back_inserter(input));
  return std::vector(1, input);
}

// A refusal ends them, as an empty one.
std::vector<std::string> requests_in(std::string_view stream, std::size_t piece) {
  HttpLimits limits;
  limits.header_bytes = 200;
  limits.body_bytes = 100;
  RequestReader reader(limits);
  std::vector<std::string> requests;
  try {
    for (std::size_t at = 0; at < stream.size(); at += piece) {
      reader.add(stream.substr(at, piece));
      while (const std::optional<HttpRequest> request = reader.next(at + piece >= stream.size())) {
        expect(request->body.size() <= limits.body_bytes && request->target.size() <= limits.header_bytes,
               "a request is over its limits");
        requests.push_back(fmt::format("{} {} {} {}", request->method, request->target, request->host, request->body));
      }
      reader.take_continue();
    }
  } catch (const HttpError&) {
    requests.emplace_back();
  }
  return requests;
}

void run_http_stream(ByteView input) {
  const std::size_t piece = 1 + take_head<std::uint8_t>(input);
  const std::vector<std::string> requests = requests_in(text_of(input), piece);
  expect(requests == requests_in(text_of(input), input.size()), "the requests depend on how the stream is cut");
  require(!requests.empty() && !requests.back().empty(), "it was refused");
}

std::vector<Bytes> http_stream_seeds() {
  constexpr std::string_view kStream =
      "GET /v1/genesis HTTP/1.1\r\nHost: a\r\nIf-None-Match: \"b\"\r\n\r\n"
      "POST /v1/reports HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\nabc"
      "POST /v1/reports HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nab\r\n0\r\nA: b\r\n\r\n"
      "POST /v1/reports HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
      "HEAD / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n";
  return {with_head(std::uint8_t{0}, bytes_of(kStream)), with_head(std::uint8_t{6}, bytes_of(kStream))};
}

class StillClock final : public Clock {
 public:
  Now now() const override { return History::get().lives.back().events.back().now; }
};

// The input is the method, the target, If-None-Match and the body, each on a line but the last.
void run_http(ByteView input) {
  const History& history = History::get();
  const Audience audience = take_head<bool>(input) ? Audience::kLocal : Audience::kPublic;
  std::string_view rest = text_of(input);
  const auto line = [&] {
    const std::string_view taken = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), taken.size() + 1));
    return std::string(taken);
  };
  const HttpRequest request{line(), line(), line(), std::string(rest)};

  const auto head = history.log.load<Head>(Table::kHead).value();
  auto view = std::make_shared<const NodeView>(
      NodeView{.epoch = head.epoch, .last_complete = head.last_complete, .caught_up = true});
  const auto submit = [&](const Bytes& report) {
    return Admission{body_of<Report>(report).epoch < head.epoch ? Admission::Kind::kSealed : Admission::Kind::kPending};
  };
  const StillClock clock;
  static const auto kIndex = [&] {
    auto index = std::make_shared<history::Index>();
    update_index(*index, history.network, history.log, head.epoch);
    return index;
  }();
  ApiSources sources{history.network, history.log, clock, [&] { return view; }, submit};
  sources.history = kIndex;
  const HttpResponse response = Api(sources, audience).answer(request);
  // A header with a line break is such a fault.
  expect(response.body != nullptr && response.status != HttpStatus::kInternalError, "a request caused a fault");
  if (response.status >= HttpStatus::kBadRequest) throw Invalid("{} was refused: {}", request.target, *response.body);
}

std::vector<Bytes> http_seeds() {
  const Part report = History::get().log.load<Block>(Table::kBlock, {3}).value().body[Section::kReports].at(0);
  const std::string& id = History::get().network->genesis.founders.at(0).id();
  const std::map<std::string_view, std::string> values{
      {"from", "1"},         {"to", "3"},     {"relay", id},  {"hash", to_hex(part_hash(report.bytes))},
      {"country", "DE"},     {"lat", "50.1"}, {"lon", "8.7"}, {"status", "verified"},
      {"basis", "own-town"}, {"ping", ""}};
  const std::string restarted_at = std::to_string(Gaps::of(History::get().log).newest_start().value);
  std::vector<Bytes> seeds;
  for (const Route& route : all_routes()) {
    if (route.path == "/v1/endorsements") continue;  // Its body has a target of its own.
    for (const char* epoch : {std::string_view(route.path).contains("{step}") ? "held" : "3", "latest"}) {
      std::string path = route.path;
      for (const auto& [name, value] : {std::pair("{epoch}", epoch),
                                        {"{first}", restarted_at.c_str()},
                                        {"{relay}", "0"},
                                        {"{file}", "icon.svg"},
                                        {"{step}", "1"}}) {
        boost::replace_all(path, name, value);
      }
      path += '?';
      for (const std::string_view name : route.query)
        path += fmt::format("{}={}&", name, values.contains(name) ? values.at(name) : "1");
      const std::string text =
          fmt::format("{}\n{}\n\"tag\"\n{}", route.method, path, route.method == "GET" ? "" : text_of(report.bytes));
      seeds.push_back(with_head(true, bytes_of(text)));
    }
  }
  return seeds;
}

}  // namespace

void add_wire_targets(Targets& targets) {
  targets.push_back({"frames", frame_seeds, run_frames});
  targets.push_back({"stored_value", stored_value_seeds, run_stored_value});
  targets.push_back({"probes", probe_seeds, run_probes});
  targets.push_back({"http_stream", http_stream_seeds, run_http_stream});
  targets.push_back({"http", http_seeds, run_http});
}

}  // namespace driftway::fuzz
