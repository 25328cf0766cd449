// A C library that plays a lesson through the rule's own schedule, proof and inputs. frames.py reads what it writes.
#include <cmath>

#include "base/parallel.h"
#include "lab/train/lessons.h"
#include "lab/wide/luck.h"
#include "lab/world/scenario.h"
#include "log/report.h"
#include "rule/panels.h"
#include "rule/rule6.h"

namespace driftway::train {
namespace {

constexpr std::size_t kMostRelays = 9216;
constexpr std::size_t kChunk = 16;  // Each relay's pairs are padded to whole chunks.
constexpr std::size_t kMostChunks = 6 * kMostRelays;

struct FramePair {
  rule6::PairCode code{};
  std::int16_t partner = -1;
  std::uint8_t mirror = 0;    // The same pair's place among the partner's.
  std::uint8_t floor = 0xff;  // The least delay that colluders could give it, or this if they have no say in it.
};

struct FrameRelay {
  std::array<std::int8_t, rule6::kFacts> facts;
  std::uint8_t label;
  bool colludes;
  std::int32_t town;
  std::int32_t country;
  std::int32_t first_chunk;
  std::int32_t earlier_row;  // In the last frame, or -1 if it is new.
  std::int32_t lie_km;
  std::int32_t line_us;
  std::int32_t opinion;  // The first output of the network in integers, if the course has weights.
};

// One epoch.
struct Frame {
  std::int32_t relay_count;
  std::int32_t chunk_count;
  std::array<FrameRelay, kMostRelays> relays;
  std::array<std::int32_t, kMostChunks> owners;
  std::array<FramePair, kMostChunks * kChunk> pairs;
};

class Course {
 public:
  Course(std::uint64_t seed, const Syllabus& syllabus, ByteView weights)
      : seed_(seed), lesson_(lesson_of(seed, syllabus)), name_(lesson_->name()) {
    Dice study{seed, 8};
    unasked_ = study.chance(0.04) ? study.between(0.05, 0.45) : 0;
    unmeasured_ = study.chance(0.03) ? study.between(0.05, 0.45) : 0;
    starved_ = study.chance(0.15) ? study.between(0.2, 0.7) : 0;
    late_ms_ = study.chance(0.3) ? 0 : study.between(0.3, 4);
    heirs_ = !study.chance(0.35) ? 0 : study.chance(0.6) ? 1 : study.uniform();
    if (!weights.empty()) weights_ = rule6::Weights::from_file(weights);
  }

  const std::string& name() const { return name_; }

  // Skips incomplete epochs, as the rule does.
  bool next(Frame& frame) {
    while (epoch_++ < lesson_->epochs()) {
      enrol(lesson_->advance());
      const rule6::Draw draw = rule6::draw(subjects_, hash_of("lesson beacon", seed_, epoch_));
      Measurements reports = lesson_->measure(draw.schedule);
      if (starved_ > 0) starve_the_honest(draw.schedule, reports);
      static const auto kRounded = map_indices(1 << 16, [](std::uint16_t units) { return in_one_byte({units}); });
      for (RoundTrip& time : reports) time = kRounded[time.units];
      leave_out_some(draw.schedule, reports);
      if (!rule6::is_complete(draw.schedule, reports, subjects_)) continue;
      write(rule6::Evidence(model_, subjects_, draw, reports), frame);
      return true;
    }
    return false;
  }

 private:
  struct Member {
    wide::Truth truth;
    rule6::Standing standing;
    std::int32_t row = -1;
  };

  void enrol(std::span<const wide::Truth> cast) {
    members_.resize(cast.size());
    subjects_.clear();
    listed_.clear();
    for (std::size_t relay = 0; relay < cast.size(); ++relay) {
      const wide::Truth& truth = cast[relay];
      Member& member = members_[relay];
      if (!member.truth.listed || member.truth.generation != truth.generation || member.truth.claim != truth.claim)
        member = {.standing = truth.founder ? standing_at_launch(relay, truth) : rule6::Standing{}};
      member.truth = truth;
      if (!truth.listed) continue;
      const bool is_asked = !Dice{seed_, 9, relay}.chance(unasked_);
      if (!is_asked) member.truth.label = wide::Label::kUncounted;
      subjects_.push_back({truth.claim, families_of(relay, truth), member.standing, is_asked});
      listed_.push_back(&member);
    }
  }

  // Some worlds begin old. Their witnesses are no founders, and have the anchors that generations of proofs leave: no
  // tighter than their town's, nor than their own line allows. A liar among them moved before any pair remembers.
  rule6::Standing standing_at_launch(std::size_t relay, const wide::Truth& truth) const {
    constexpr double kSlowestProvedMs = 13;
    rule6::Standing standing = rule6::Standing::of_founder(truth.claim.position);
    wide::Draws own{seed_, 13, relay};
    if (!own.chance(heirs_)) return standing;
    if (truth.line_ms > kSlowestProvedMs) return {};
    const Position place = truth.claim.position;
    wide::Draws town{seed_, 14, static_cast<std::uint16_t>(place.latitude_tenths / 10),
                     static_cast<std::uint16_t>(place.longitude_tenths / 10)};
    const double radius_km = std::max(town.log_between(25, town.chance(0.7) ? 150 : 700) * own.between(1, 1.3),
                                      truth.line_ms * kFibreKmPerMs);
    standing.founder = false;
    standing.record.anchor = rule6::Anchor{place, static_cast<std::uint16_t>(radius_km)};
    standing.record.tenure = static_cast<std::uint16_t>(own.from_to(100, rule6::Record::kLongestTenure));
    return standing;
  }

  // A study may lack all times of some relays, and of some pairs.
  void leave_out_some(const Schedule& schedule, Measurements& reports) const {
    if (unasked_ == 0 && unmeasured_ == 0) return;
    for (std::uint32_t row = 0; row < subjects_.size(); ++row) {
      for (std::uint32_t entry = schedule.first[row]; entry < schedule.first[row + 1]; ++entry) {
        const std::uint32_t partner = schedule.partners[entry].value;
        if (!subjects_[row].is_expected || !subjects_[partner].is_expected ||
            Dice{seed_, 10, std::min(row, partner), std::max(row, partner)}.chance(unmeasured_))
          reports[entry] = {};
      }
    }
  }

  // Overloaded nodes leave many partners unasked, and answer late. Colluders have time for all.
  void starve_the_honest(const Schedule& schedule, Measurements& reports) const {
    for (std::uint32_t row = 0; row < subjects_.size(); ++row) {
      const bool colludes = listed_[row]->truth.colludes;
      const double skips = colludes ? 0 : starved_ * Dice{seed_, 11, epoch_, row}.between(0.7, 1.3);
      for (std::uint32_t entry = schedule.first[row]; entry < schedule.first[row + 1]; ++entry) {
        Dice pair{seed_, 12, epoch_, entry};
        const bool is_late = !colludes || !listed_[schedule.partners[entry].value]->truth.colludes;
        if (pair.chance(skips)) reports[entry] = {};
        if (is_late && reports[entry].answered())
          reports[entry] =
              round_trip_of(static_cast<double>(reports[entry].time().count()) / 1000 + pair.exponential(late_ms_));
      }
    }
  }

  // In a third of the lessons some relays have IPv6, and some of those nothing else. Liars may all choose that.
  Families families_of(std::size_t relay, const wide::Truth& truth) const {
    Dice lesson{seed_, 6};
    if (!lesson.chance(1.0 / 3)) return kIpv4;
    const double with_ipv6 = lesson.between(0.1, 1);
    const double without_ipv4 = lesson.chance(0.4) ? 0 : lesson.between(0, lesson.chance(0.6) ? 0.15 : 0.7);
    const bool liars_hide = lesson.chance(0.4);
    if (truth.colludes && liars_hide) return truth.label == wide::Label::kFalse ? kIpv6 : kIpv4 | kIpv6;
    Dice own{seed_, 7, relay};
    if (!own.chance(with_ipv6)) return kIpv4;
    return own.chance(without_ipv4) ? kIpv6 : kIpv4 | kIpv6;
  }

  void write(const rule6::Evidence& evidence, Frame& frame) {
    const Schedule& schedule = evidence.draw.schedule;
    const rule6::Proof proof(evidence);
    const std::vector<rule6::Record> records = proof.next_records();
    const rule6::Inputs inputs = inputs_of(evidence, proof, records);
    const std::vector<rule6::Standing> standings = aged_standings(evidence);
    const std::vector<rule6::Opinion> opinions =
        weights_ ? opinions_of(*weights_, subjects_, schedule, inputs) : std::vector<rule6::Opinion>(evidence.size());
    const Measurements floors = lesson_->floors(schedule);
    std::vector<std::uint8_t> met(evidence.size());
    frame.relay_count = static_cast<std::int32_t>(evidence.size());
    frame.chunk_count = 0;
    for (std::uint32_t row = 0; row < evidence.size(); ++row) {
      Member& member = *listed_[row];
      frame.relays.at(row) = {inputs.facts[row],
                              std::to_underlying(member.truth.label),
                              member.truth.colludes,
                              static_cast<std::int32_t>(inputs.groups[row][0]),
                              static_cast<std::int32_t>(inputs.groups[row][1]),
                              frame.chunk_count,
                              std::exchange(member.row, row),
                              static_cast<std::int32_t>(member.truth.lie_km),
                              static_cast<std::int32_t>(1000 * member.truth.line_ms),
                              opinions[row][0]};
      std::size_t place = frame.chunk_count * kChunk;
      for (std::uint32_t entry = schedule.first[row]; const rule6::Timing timing : evidence.timings_of(row)) {
        FramePair& pair = frame.pairs.at(place++);
        pair = {inputs.pairs[entry], static_cast<std::int16_t>(timing.partner), met[timing.partner]++};
        if (floors[entry].answered())
          pair.floor = timing_code(evidence.curve, timing.km, floors[entry]) % rule6::PairCode::kDelays;
        if (member.truth.colludes && listed_[timing.partner]->truth.colludes) pair.floor = 0;
        ++entry;
      }
      while (place % kChunk != 0) frame.pairs.at(place++) = {};
      while (frame.chunk_count * kChunk < place) frame.owners.at(frame.chunk_count++) = static_cast<std::int32_t>(row);
      member.standing = standings[row];
      member.standing.record = records[row];
      if (!evidence.bar(row)) member.standing.repute.memory = memory_with(subjects_[row].standing, opinions[row]);
    }
  }

  std::uint64_t seed_;
  std::unique_ptr<Lesson> lesson_;
  std::string name_;
  std::unique_ptr<const rule6::Weights> weights_;
  LatencyModel model_ = LatencyModel::built_in();
  double unasked_ = 0;  // Shares of the relays and of the pairs.
  double unmeasured_ = 0;
  double starved_ = 0;  // The share of its partners that an honest relay leaves unasked.
  double late_ms_ = 0;
  double heirs_ = 0;  // The share of the first witnesses that are no founders.
  std::uint32_t epoch_ = 0;
  std::vector<Member> members_;
  std::vector<Member*> listed_;
  std::vector<rule6::Subject> subjects_;
};

// No exception may cross into Python.
template <typename Work>
std::invoke_result_t<Work> reported(const Work& work) try {
  return work();
} catch (const std::exception& error) {
  fmt::print(stderr, "frames: {}\n", error.what());
  return {};
}

}  // namespace

extern "C" {

std::size_t frame_size() { return sizeof(Frame); }

// Empty paths give no mesh, and so only drawn routes. The result is never freed.
void* read_syllabus(const char* hosts, const char* rtts, std::uint32_t most_relays) {
  return reported([&] { return new Syllabus{MeshFiles{hosts, rtts}.read(), most_relays}; });
}

void* begin_course(std::uint64_t seed, const void* syllabus, const std::uint8_t* weights, std::size_t size) {
  return reported([&] { return new Course(seed, *static_cast<const Syllabus*>(syllabus), {weights, size}); });
}

const char* course_name(const void* course) { return static_cast<const Course*>(course)->name().c_str(); }

bool next_frame(void* course, void* frame) {
  return reported([&] { return static_cast<Course*>(course)->next(*static_cast<Frame*>(frame)); });
}

void end_course(void* course) { delete static_cast<Course*>(course); }

}  // extern "C"

}  // namespace driftway::train
