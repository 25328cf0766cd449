// The rival rule's schedule and vote, in floating point. RULE names the header that decides whom to believe.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <vector>

namespace {
constexpr int kSectors = 16;
constexpr int kDebug = 12;
constexpr float kPi = 3.14159265F;
using Floats = std::vector<float>;
using Ints = std::vector<int>;
using BySector = std::array<float, kSectors>;
struct Point {
  float lat, lon;
};

std::map<std::string, float> tuning;
float tuned(const char* name, float usual) {
  auto it = tuning.find(name);
  return it == tuning.end() ? usual : it->second;
}
float ramp(float x, float zero, float one) { return std::clamp((x - zero) / (one - zero), 0.F, 1.F); }
float scaled(float ms) { return std::log(std::max(ms, 0.F) + 3); }

constexpr std::array<float, 17> kKm{0,    20,   80,   180,  320,  500,   720,   1000, 1450,
                                    2100, 3000, 4200, 6200, 8000, 10000, 15000, 20100};
constexpr std::array<float, 17> kFastest{0.3,  0.4,  1.5,  2.9,  5.3,  8.2, 12,  16.2, 23.1,
                                         31.3, 38.7, 57.2, 73.6, 98.2, 139, 168, 200};
constexpr std::array<float, 17> kTypical{1.1,  1.5,  3.7,  7.5, 10.2, 14.9, 19.8, 26.2, 34.9,
                                         47.2, 68.3, 94.1, 101, 141,  192,  254,  280};
struct Curve {
  Floats ms, log;
  explicit Curve(const std::array<float, 17>& knots) {
    for (int km = 0, k = 0; km < 20100; ++km) {
      if (km > kKm[k + 1]) ++k;
      ms.push_back(std::lerp(knots[k], knots[k + 1], ramp(km, kKm[k], kKm[k + 1])));
      log.push_back(scaled(ms.back()));
    }
  }
};
const Curve fastest(kFastest), typical(kTypical);

struct Unit {
  float x, y, z;
};
Unit unit(Point p) {
  float a = p.lat * kPi / 180, o = p.lon * kPi / 180;
  return {std::cos(a) * std::cos(o), std::cos(a) * std::sin(o), std::sin(a)};
}
int distance_km(Unit a, Unit b) {
  float x = a.x - b.x, y = a.y - b.y, z = a.z - b.z;
  return int(12742 * std::asin(std::min(1.F, std::sqrt(x * x + y * y + z * z) / 2)));
}
int sector(Point from, Point to) {
  float a = from.lat * kPi / 180, b = to.lat * kPi / 180, o = (to.lon - from.lon) * kPi / 180;
  float bearing =
      std::atan2(std::sin(o) * std::cos(b), std::cos(a) * std::sin(b) - std::sin(a) * std::cos(b) * std::cos(o));
  return int((bearing + kPi) / (2 * kPi) * kSectors) % kSectors;
}

struct Edge {  // what one witness says of one subject
  int witness, town, km;
  float ms;
  bool stranger;
  std::array<uint8_t, kSectors> weight, proof;
};
struct Tally {
  BySector proof{}, all{};
  float support(float doubt) const {
    float s = 1;
    for (int k = 0; k < kSectors; ++k) s = std::min(s, proof[k] / (all[k] + doubt));
    return s;
  }
  float refutation(float doubt) const {
    float s = 0;
    for (int k = 0; k < kSectors; ++k) s = std::max(s, (all[k] - proof[k]) / (all[k] + doubt));
    return s;
  }
};
struct Memory {
  Point claim{999, 999};
  bool standing = false;
  int streak = 0;
  Tally votes;
};

struct Audit {
  std::vector<Point> places;
  std::vector<Memory> memory;
  int n = 0, sites = 0;
  Ints site, country, town;
  std::vector<uint16_t> km, place_km;
  std::vector<std::array<int, kSectors>> rivals;
  std::vector<std::vector<Edge>> edges;
  int apart(int a, int b) const { return km[size_t(a) * sites + b]; }

  void enrol(int count, const Point* claims, const int* countries) {
    n = count;
    country.assign(countries, countries + n);
    bool founding = memory.empty(), changed = false;
    memory.resize(n);
    for (int i = 0; i < n; ++i)
      if (memory[i].claim.lat != claims[i].lat || memory[i].claim.lon != claims[i].lon) {
        memory[i] = {claims[i], founding, 0, {}};
        changed = true;
      }
    if (!changed) return;
    std::map<std::pair<float, float>, int> index;
    std::vector<Point> at;
    site.resize(n);
    for (int i = 0; i < n; ++i) {
      auto [it, fresh] = index.try_emplace({claims[i].lat, claims[i].lon}, at.size());
      if (fresh) at.push_back(claims[i]);
      site[i] = it->second;
    }
    sites = at.size();
    std::vector<Unit> u, pu;
    for (auto p : at) u.push_back(unit(p));
    for (auto p : places) pu.push_back(unit(p));
    km.clear();
    place_km.clear();
    town.assign(sites, 0);
    rivals.assign(sites, {});
    for (int a = 0; a < sites; ++a) {
      for (auto b : u) km.push_back(distance_km(u[a], b));
      std::array<int, kSectors> best;
      best.fill(99999);
      rivals[a].fill(-1);
      int nearest = 99999, any = 0;
      for (size_t p = 0; p < pu.size(); ++p) {
        int d = distance_km(u[a], pu[p]);
        place_km.push_back(d);
        if (d < nearest) {
          nearest = d;
          town[a] = p;
        }
        if (d <= 1000) continue;
        int k = sector(at[a], places[p]);
        if (d < best[k]) {
          best[k] = d;
          rivals[a][k] = any = p;
        }
      }
      for (int& p : rivals[a])
        if (p < 0) p = any;
    }
  }

  Floats around(const Floats& mass, int radius) const {
    Floats by_site(sites), sum(sites);
    for (int i = 0; i < n; ++i) by_site[site[i]] += mass[i];
    for (int a = 0; a < sites; ++a)
      for (int b = 0; b < sites; ++b) sum[a] += apart(a, b) <= radius ? by_site[b] : 0;
    return sum;
  }

  int schedule(uint64_t beacon, int* pairs) {
    std::mt19937_64 rng(beacon);
    const std::array<int, 7> ring_km{100, 300, 600, 1200, 2500, 5000, 99999};
    const std::array<int, 7> picks{
        int(tuned("p0", 10)), int(tuned("p1", 9)), int(tuned("p2", 7)), int(tuned("p3", 5)), 3, 2, 0};
    Floats standing(n);
    std::vector<Ints> at(sites);
    Ints all;
    for (int i = 0; i < n; ++i)
      if (memory[i].standing) {
        standing[i] = 1;
        at[site[i]].push_back(i);
        all.push_back(i);
      }
    Floats odds = around(standing, 100);
    for (float& o : odds) o = std::pow(std::max(o, 1.F), -tuned("draw_discount", 0.9));
    struct Ring {
      Ints sites;
      Floats sum;
      int size = 0;
    };
    std::vector<std::array<Ring, 7>> rings(sites);
    for (int a = 0; a < sites; ++a)
      for (int b = 0; b < sites; ++b)
        if (!at[b].empty()) {
          Ring& r = rings[a][std::ranges::upper_bound(ring_km, apart(a, b)) - ring_km.begin()];
          r.sites.push_back(b);
          r.sum.push_back((r.sum.empty() ? 0 : r.sum.back()) + odds[b] * at[b].size());
          r.size += at[b].size();
        }
    edges.assign(n, {});
    std::vector<Ints> met(n);
    Ints picked(n), order(n);
    int count = 0;
    auto link = [&](int a, int b, bool stranger) {
      if (a == b || picked[b] >= 115 || std::ranges::count(met[a], b)) return false;
      ++picked[b];
      met[a].push_back(b);
      met[b].push_back(a);
      edges[a].push_back({b, town[site[b]], apart(site[a], site[b]), 5000, stranger, {}, {}});
      edges[b].push_back({a, town[site[a]], apart(site[a], site[b]), 5000, stranger, {}, {}});
      pairs[2 * count] = a;
      pairs[2 * count++ + 1] = b;
      return true;
    };
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, rng);
    for (int a : order)
      for (int k = 0; k < 5; ++k) link(a, all[rng() % all.size()], true);
    Ints wanted(n);
    for (int r = 0; r < 7; ++r)
      for (int a : order) {
        const Ring& ring = rings[site[a]][r];
        wanted[a] += picks[r];
        for (int tries = std::min(3 * wanted[a], 3 * ring.size); tries > 0 && wanted[a] > 0; --tries) {
          float x = float(rng() >> 40) / (1 << 24) * ring.sum.back();
          const Ints& pool = at[ring.sites[std::ranges::lower_bound(ring.sum, x) - ring.sum.begin()]];
          wanted[a] -= link(a, pool[rng() % pool.size()], false);
        }
      }
    return count;
  }

  Floats line_ms;
  void weigh(int rows, const int* from, const int* to, const float* ms) {
    std::vector<bool> spoke(n);
    line_ms.assign(n, tuned("line", 8));
    for (int r = 0; r < rows; ++r) {
      spoke[from[r]] = true;
      for (Edge& e : edges[to[r]])
        if (e.witness == from[r]) {
          e.ms = ms[r];
          break;
        }
    }
    for (int i = 0; i < n; ++i) {
      std::erase_if(edges[i], [&](const Edge& e) { return !spoke[e.witness]; });
    }
    // A witness's line is its own least excess, as it reported it.
    for (int i = 0; i < n; ++i)
      for (const Edge& e : edges[i])
        line_ms[e.witness] = std::clamp(e.ms - fastest.ms[e.km] - 0.5F, 0.F, line_ms[e.witness]);
    const float gap_full = tuned("gap", 1.2), width = tuned("ramp", 0.1), lift = tuned("lift", 0),
                power = tuned("power", 2);
    for (int i = 0; i < n; ++i)
      for (Edge& e : edges[i]) {
        float t = scaled(e.ms - line_ms[e.witness]);
        for (int k = 0; k < kSectors; ++k) {
          float floor = fastest.log[place_km[size_t(site[e.witness]) * places.size() + rivals[site[i]][k]]],
                gap = floor - typical.log[e.km];
          float w = ramp(gap, 0, gap_full);
          if (power == 2) w *= w;
          e.weight[k] = 255 * w;
          e.proof[k] = 255 * w * std::clamp(0.5F + (floor + lift - t) / std::max(gap * width, 0.1F), 0.F, 1.F);
        }
      }
  }

  // A proof from a guilty witness counts against: only an accomplice is that near to a liar.
  std::vector<Tally> tally(const Floats& trust, const Floats* guilt = nullptr) const {
    std::vector<Tally> out(n);
    Floats in_town(places.size());
    const bool one_a_town = tuned("one_a_town", 0);
    const float least = tuned("town_floor", 1);
    for (int i = 0; i < n; ++i) {
      for (const Edge& e : edges[i]) in_town[e.town] += trust[e.witness] + (guilt ? (*guilt)[e.witness] : 0);
      Tally t;
      for (const Edge& e : edges[i]) {
        float crowd = std::max(in_town[e.town], least), share = 1 / (255 * (one_a_town ? crowd : std::sqrt(crowd)));
        float v = trust[e.witness] * share, g = guilt ? (*guilt)[e.witness] * share : 0;
        for (int k = 0; k < kSectors; ++k) {
          t.all[k] += v * e.weight[k] + g * e.proof[k];
          t.proof[k] += v * e.proof[k];
        }
      }
      for (const Edge& e : edges[i]) in_town[e.town] = 0;
      out[i] = t;
    }
    return out;
  }
#include RULE
};
}  // namespace

extern "C" {
void tune(const char* name, float value) { tuning[name] = value; }
void untune() { tuning.clear(); }
Audit* open_audit(int count, const Point* places) {
  auto* a = new Audit;
  a->places.assign(places, places + count);
  return a;
}
void close_audit(Audit* a) { delete a; }
int schedule(Audit* a, int n, const Point* claims, const int* countries, uint64_t beacon, int* pairs) {
  a->enrol(n, claims, countries);
  return a->schedule(beacon, pairs);
}
void judge(Audit* a, int rows, const int* from, const int* to, const float* ms, float* out) {
  a->weigh(rows, from, to, ms);
  a->judge(out);
}
}
